// For a process that is idle, and that its parent ends with SIGTERM in the ordinary course.
#include <csignal>

#include "laggard/tool.h"

namespace {

// The signal is held back until this returns.
void finish_and_die(int number) {
  laggard_finish();
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

void laggard_finish_if_terminated(int is_wanted) {
  struct sigaction present {};
  sigaction(SIGTERM, nullptr, &present);
  if (present.sa_handler == (is_wanted != 0 ? SIG_DFL : finish_and_die))
    std::signal(SIGTERM, is_wanted != 0 ? finish_and_die : SIG_DFL);
}
