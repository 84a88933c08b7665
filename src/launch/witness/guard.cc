#include "launch/witness/guard.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "recorder/library/process.h"

namespace laggard::launch {
namespace {

// By then `laggard run` has passed on a SIGCONT, unless the command had one before it was stopped.
constexpr useconds_t kRelayedMicroseconds = 500'000;

void wait_for(int number) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, number);
  sigwaitinfo(&one, nullptr);
}

void continue_unless_stopped_again(pid_t command, pid_t sentinel) {
  usleep(kRelayedMicroseconds);
  const std::optional<ProcStat> commands = read_proc_stat(command),
                                sentinels = read_proc_stat(sentinel);
  if (commands && commands->is_stopped() && sentinels && !sentinels->is_stopped())
    killpg(command, SIGCONT);
}

}  // namespace

void guard(pid_t command) {
  const pid_t parent = getppid();
  prctl(PR_SET_PDEATHSIG, SIGCHLD);
  int line[2] = {};
  const pid_t sentinel = pipe(line) == 0 ? fork() : -1;
  if (sentinel < 0) return;
  if (sentinel == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close(line[1]);
    char nothing = 0;
    _exit(static_cast<int>(read(line[0], &nothing, 1)));
  }
  // From another session, it does not keep the group from being orphaned.
  setsid();
  int status = 0;
  for (bool has_stopped_it = false; getppid() == parent;) {
    if (waitpid(sentinel, &status, WNOHANG | WUNTRACED | WCONTINUED) <= 0) {
      wait_for(SIGCHLD);
    } else if (WIFSTOPPED(status)) {
      has_stopped_it = killpg(command, SIGSTOP) == 0;
    } else if (WIFCONTINUED(status) && has_stopped_it) {
      has_stopped_it = false;
      continue_unless_stopped_again(command, sentinel);
    }
  }
  // If only `laggard run` was killed, the sentinel lives to leave by itself.
  close(line[1]);
  if (!WIFSIGNALED(status)) {
    kill(sentinel, SIGCONT);
    waitpid(sentinel, &status, 0);
  }
  if (WIFSIGNALED(status)) killpg(command, SIGKILL);
}

}  // namespace laggard::launch
