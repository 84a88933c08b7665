#include "launch/last_will.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "launch/descriptors.h"
#include "launch/signals.h"
#include "model/error.h"

namespace laggard::launch {
namespace {

[[noreturn]] void act_when_closed(int lifeline, const std::function<void()>& act) {
  block_all_signals();
  setsid();
  dup2(lifeline, STDIN_FILENO);
  close_descriptors_from(STDIN_FILENO + 1);
  char nothing = 0;
  try {
    if (read(STDIN_FILENO, &nothing, 1) == 0) act();
  } catch (const std::exception&) {  // There is nobody left to tell.
    _exit(1);
  }
  _exit(0);
}

}  // namespace

LastWill::LastWill(const std::function<void()>& act) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) == 0) executor_ = fork();
  if (executor_ < 0) throw Error("cannot start a process: {}", std::strerror(errno));
  if (executor_ == 0) act_when_closed(ends[0], act);
  close(ends[0]);
  lifeline_ = ends[1];
}

LastWill::~LastWill() {
  kill(executor_, SIGKILL);
  waitpid(executor_, nullptr, 0);
  close(lifeline_);
}

}  // namespace laggard::launch
