// MPI and other tools call MPI's entry points too, as the Fortran bindings do. Only the outermost
// call counts, and that may never return: an error handler can throw, or jump away. Any thread.
#pragma once

#include "session.h"

namespace laggard::mpi {

struct OutermostCall {
  const uint64_t* frame = nullptr;  // The wrapper's record: a frame pointer and a return address.
  uint64_t return_address = 0;
  bool is_counted = false;  // Among the calls of other threads than the recording one.
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local OutermostCall outermost;

// Nothing tells of a longjmp. But the program's next calls write over the frame that it has left.
inline bool is_nested(uint64_t callers_sp) {
  const auto frame = reinterpret_cast<uint64_t>(outermost.frame);
  if (callers_sp > frame) [[likely]]
    return false;
  return timer == nullptr || !timer->stack().holds(frame) ||
         outermost.frame[1] == outermost.return_address;
}

// The directive has an exception call laggard_on_unwind as it passes. A destructor would do the
// same, but bring the C++ run-time library into the program.
template <typename Forward>
[[gnu::always_inline]] inline int as_outermost(Forward forward) {
  asm(".cfi_personality 0x1b, laggard_on_unwind");
  outermost.frame = static_cast<const uint64_t*>(__builtin_frame_address(0));
  outermost.return_address = outermost.frame[1];
  const int result = forward();
  outermost.frame = nullptr;
  return result;
}

// Either may come without the other.
void begin_call(const Call& call);
void end_call(bool polled_in_vain);

}  // namespace laggard::mpi
