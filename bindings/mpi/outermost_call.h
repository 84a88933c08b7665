// MPI and other tools call MPI's entry points too, as the Fortran bindings do. Only the outermost
// call counts, and that may never return: an error handler can throw, or jump away. Any thread.
#pragma once

#include "other_thread.h"
#include "session.h"

// The caller's registers. On x86-64 and AArch64 a frame pointer points to the caller's.
#define CALLER_SP() reinterpret_cast<uint64_t>(__builtin_dwarf_cfa())
#define CALLER_WORDS()                                                  \
  reinterpret_cast<uint64_t>(__builtin_return_address(0)), CALLER_SP(), \
      *static_cast<const uint64_t*>(__builtin_frame_address(0))

namespace laggard::mpi {

struct OutermostCall {
  const uint64_t* frame = nullptr;  // The wrapper's record: a frame pointer and a return address.
  uint64_t return_address = 0;
  OtherThread other_thread;  // Unless this is the recording one.
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local OutermostCall outermost;

// The polls of a spin are outermost calls too, but have no time to say so.
inline bool is_in_spin() { return timer != nullptr && timer->spin().is_in_poll(); }
bool is_nested_in_spin(uint64_t callers_sp);

// Nothing tells of a jump that is not the C library's. But the program's next calls write over the
// frame that it has left.
inline bool is_nested(uint64_t callers_sp) {
  if (is_in_spin()) [[unlikely]]
    return is_nested_in_spin(callers_sp);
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
// Ends the call that this thread is in, if any, which will never return.
void give_up_call();

// See CallTimer.
void before_step();
bool begin_nap(paths::Nap nap, uint64_t pc);
void end_nap(bool has_slept);

}  // namespace laggard::mpi
