#include "outermost_call.h"

#include <unwind.h>

#include <algorithm>
#include <utility>

#include "address.h"
#include "bytes_sent.h"
#include "timing_code.h"

namespace laggard::mpi {

[[gnu::tls_model("initial-exec")]] constinit thread_local OutermostCall outermost;

// The wrapper's frame, with its return address, lies in the few words between the two.
bool is_nested_in_spin(uint64_t callers_sp) {
  constexpr uint64_t kMostFrameBytes = 512;
  const paths::Registers& poll = timer->spin().caller();
  if (callers_sp >= poll.sp || !timer->stack().holds(poll.sp)) return callers_sp < poll.sp;
  const uint64_t lowest = std::max(callers_sp, poll.sp - kMostFrameBytes);
  for (uint64_t word = poll.sp - sizeof word; word >= lowest; word -= sizeof word) {
    if (*pointer_at<const volatile uint64_t>(word) == poll.pc) return true;
  }
  return false;
}

namespace {

[[gnu::noinline]] void begin_on_other_thread(const Call& call) {
  if (const OwnPathFile* file = path_file) outermost.other_thread.enter(*file, call);
}

[[gnu::noinline]] void end_on_other_thread(bool polled_in_vain) {
  if (const OwnPathFile* file = path_file) outermost.other_thread.leave(*file, polled_in_vain);
}

}  // namespace

LAGGARD_TIMES void begin_call(const Call& call) {
  timer != nullptr ? timer->enter(call) : begin_on_other_thread(call);
  if (counts_bytes) book_bytes();
}

LAGGARD_TIMES void end_call(bool polled_in_vain) {
  timer != nullptr ? timer->leave(polled_in_vain) : end_on_other_thread(polled_in_vain);
}

void give_up_call() {
  outermost.frame = nullptr;
  end_call(/*polled_in_vain=*/false);
}

LAGGARD_TIMES void before_step() {
  if (timer != nullptr) timer->before_step({CALLER_WORDS()});
  note_step();
  if (counts_bytes) book_bytes();
}

bool begin_nap(paths::Nap nap, uint64_t pc) {
  if (outermost.frame != nullptr || is_in_spin()) return false;
  if (timer != nullptr) return timer->begin_nap(nap, pc);
  const OwnPathFile* file = path_file;
  return file != nullptr && outermost.other_thread.begin_nap(*file, nap, pc);
}

void end_nap(bool has_slept) {
  if (timer != nullptr) return timer->end_nap(has_slept);
  if (const OwnPathFile* file = path_file) outermost.other_thread.end_nap(*file, has_slept);
}

extern "C" [[gnu::used]] _Unwind_Reason_Code laggard_on_unwind(int /*version*/,
                                                               _Unwind_Action actions) {
  if ((actions & _UA_CLEANUP_PHASE) != 0) give_up_call();
  return _URC_CONTINUE_UNWIND;
}

}  // namespace laggard::mpi
