#include "outermost_call.h"

#include <unwind.h>

#include <utility>

namespace laggard::mpi {

[[gnu::tls_model("initial-exec")]] constinit thread_local OutermostCall outermost;

// Other threads are not timed. The agent looks whether they wait while the recording one sleeps.
void begin_call(const Call& call) {
  if (timer != nullptr) return timer->enter(call);
  paths::PathFile* file = path_file;
  if (file != nullptr && !std::exchange(outermost.is_counted, true)) ++file->other_threads_in_calls;
}

void end_call(bool polled_in_vain) {
  if (timer != nullptr) return timer->leave(polled_in_vain);
  paths::PathFile* file = path_file;
  if (file != nullptr && std::exchange(outermost.is_counted, false)) {
    --file->other_threads_in_calls;
    file->other_thread_polls.store(polled_in_vain, std::memory_order_relaxed);
  }
}

extern "C" [[gnu::used]] _Unwind_Reason_Code laggard_on_unwind(int /*version*/,
                                                               _Unwind_Action actions) {
  if ((actions & _UA_CLEANUP_PHASE) != 0) {
    outermost.frame = nullptr;
    end_call(/*polled_in_vain=*/false);
  }
  return _URC_CONTINUE_UNWIND;
}

}  // namespace laggard::mpi
