#include "launch/process/signal_relay.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <thread>
#include <utility>

#include "launch/site/site.h"
#include "model/error.h"
#include "recorder/library/process.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

// A command that takes a group of its own does so at its start, and nothing tells of it.
constexpr auto kFirstLookAtGroup = 20ms;
// A batch system's daemon may lose its core between two processes. A second signal would make
// mpirun abort without a checkpoint, which is worse than a late one.
constexpr auto kBusySenderReachesAll = 1000ms;
constexpr auto kLookAtStoppedCommand = 500ms;

bool is_job_control_stop(int number) {
  return number == SIGTSTP || number == SIGTTIN || number == SIGTTOU;
}

std::optional<signalfd_siginfo> next_signal(int descriptor) {
  signalfd_siginfo signal = {};
  if (read(descriptor, &signal, sizeof signal) != sizeof signal) return std::nullopt;
  return signal;
}

bool is_pending(int number) {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, number) == 1;
}

// For a process that is about to stop, in case somebody continues or kills the command alone.
void wake_parent_with(pid_t command) {
  for (;;) {
    std::this_thread::sleep_for(kLookAtStoppedCommand);
    if (const auto status = read_proc_stat(command); status && !status->is_stopped())
      kill(getppid(), SIGCONT);
  }
}

}  // namespace

SignalRelay::SignalRelay(std::filesystem::path witness_program)
    : signals_(queue_all_signals()),
      terminal_(open("/dev/tty", O_RDWR | O_NONBLOCK | O_CLOEXEC)),
      witness_program_(std::move(witness_program)) {}

void SignalRelay::attach(Process& command, const Arguments& words) {
  command_ = &command;
  attached_at_ = Clock::now();
  outside_.emplace(witness_program_, words, Witness::Place::kOutside);
  in_group_.emplace(witness_program_, words, Witness::Place::kInGroup);
  has_unwitnessed_sigterm_ = is_pending(SIGTERM);
}

void SignalRelay::detach() {
  if (command_has_terminal()) {
    tcsetpgrp(terminal_.get(), getpgrp());
    is_interrupted_ |= command_->wait().signal == SIGINT;
  }
  command_ = nullptr;
  in_group_.reset();
  outside_.reset();
  guard_.reset();
  held_.clear();
}

std::vector<int> SignalRelay::descriptors() const {
  return {signals_.get(), in_group_ ? in_group_->descriptor() : -1,
          outside_ ? outside_->descriptor() : -1};
}

std::optional<std::chrono::nanoseconds> SignalRelay::patience() const {
  const bool holds_any = !held_.empty() || (in_group_ && in_group_->holds_any()) ||
                         (outside_ && outside_->holds_any());
  if (holds_any || !signals_.is_open()) return kSenderReachesAll / 4;
  if (command_ == nullptr || getpgrp() != getpid() || guard_) return std::nullopt;
  return Clock::now() - attached_at_ + kFirstLookAtGroup;
}

std::vector<int> SignalRelay::tend() {
  const Clock::time_point now = Clock::now();
  std::vector<int> numbers;
  while (const auto signal = next_signal(signals_.get())) {
    const int number = static_cast<int>(signal->ssi_signo);
    // These are about its own children, pipes and files.
    if ((number == SIGCHLD && signal->ssi_code > 0) || std::cmp_equal(signal->ssi_pid, getpid()) ||
        (waker_ != 0 && std::cmp_equal(signal->ssi_pid, waker_)))
      continue;
    if (command_ == nullptr || number != SIGTERM || !is_commands_own(*signal))
      numbers.push_back(number);
    is_interrupted_ |= number == SIGINT && (signal->ssi_code == SI_KERNEL || getpgrp() != getpid());
    if (is_job_control_stop(number) || number == SIGCONT) {
      is_asked_to_stop_ = number != SIGCONT;
      // The kernel drops the other kind if that still waits, and may have done so for the witness.
      std::erase_if(held_, [&](const Signal& held) {
        const int earlier = static_cast<int>(held.info.ssi_signo);
        return is_asked_to_stop_ ? earlier == SIGCONT : is_job_control_stop(earlier);
      });
    }
    if (command_ != nullptr)
      held_.push_back(
          {*signal, now + (in_batch_job() ? kBusySenderReachesAll : kSenderReachesAll)});
  }
  if (command_ == nullptr) return numbers;
  settle();
  const Clock::time_point settled_until = held_.empty() ? now : Clock::time_point::min();
  in_group_->tend(settled_until);
  if (outside_) outside_->tend(settled_until);
  if (held_.empty()) stop_with_command();
  keep_guard();
  lend_terminal();
  return numbers;
}

// A script may end its own helpers with `kill 0`, and go on. If it does so in a subshell, that may
// be gone by now, which no batch system's daemon is. Then only the witness's word makes it an
// outsider's, since taking it for the job's end would cost every later launch.
bool SignalRelay::is_commands_own(const signalfd_siginfo& signal) {
  const bool is_unwitnessed = std::exchange(has_unwitnessed_sigterm_, false);
  auto sender = static_cast<pid_t>(signal.ssi_pid);
  while (sender > 1 && sender != command_->id()) {
    const std::optional<ProcStat> status = read_proc_stat(sender);
    if (!status) {
      return kill(sender, 0) != 0 && errno == ESRCH &&
             (is_unwitnessed || !in_group_->denies(SIGTERM));
    }
    sender = status->parent;
  }
  return sender == command_->id();
}

void SignalRelay::keep_guard() {
  if (guard_ || !command_has_left()) return;
  const Arguments words = {"guard", std::to_string(command_->id())};
  try {
    guard_.emplace(Process::fork_deaf([&] { execute(witness_program_.native(), words); }, -1));
  } catch (const Error&) {  // The host is out of processes, perhaps only for now.
    return;
  }
}

void SignalRelay::settle() {
  for (; !held_.empty(); held_.pop_front()) {
    const auto& [signal, until] = held_.front();
    // A hang-up may go to the session's leader alone.
    const bool is_typed =
        signal.ssi_code == SI_KERNEL && signal.ssi_signo != SIGHUP && signal.ssi_signo != SIGCONT;
    const bool has_left = getpgid(command_->id()) != getpgrp();
    if (!has_left && in_group_->has_told_of(signal)) continue;
    if (Clock::now() < until && !is_typed) return;
    const bool was_for_group = in_group_->has_had(signal) || (is_typed && !in_group_->is_there());
    // Even if the group's signals are none of the command's, this one may also have been for it:
    // GNU timeout signals its child and then its group.
    const bool is_for_its_group = was_for_group && command_has_left();
    if (!was_for_group ||
        (has_left && (is_for_its_group || !is_typed) && !outside_->has_had(signal)))
      pass_on(signal, is_for_its_group);
  }
}

void SignalRelay::pass_on(const signalfd_siginfo& signal, bool to_group) {
  const int number = static_cast<int>(signal.ssi_signo);
  if (std::cmp_equal(signal.ssi_pid, command_->id()) || command_->poll()) return;
  if (number == SIGCONT) lend_terminal();
  if (to_group) {
    killpg(command_->id(), number);
  } else if (signal.ssi_code == SI_QUEUE) {
    sigval value = {};
    std::memcpy(&value, &signal.ssi_ptr, sizeof value);
    sigqueue(command_->id(), number, value);
  } else {
    command_->signal(number);
  }
}

// As GNU timeout does. In this process's place it would have led the group, and so stayed in it.
bool SignalRelay::command_has_left() const {
  return outside_ && getpgrp() == getpid() && getpgid(command_->id()) == command_->id();
}

// Unless the rest of a pipeline may need it. Whatever has read it too early has been stopped.
void SignalRelay::lend_terminal() const {
  if (!terminal_.is_open() || !command_has_left() || tcgetpgrp(terminal_.get()) != getpgrp() ||
      isatty(STDOUT_FILENO) + isatty(STDIN_FILENO) < 2) {
    return;
  }
  if (tcsetpgrp(terminal_.get(), command_->id()) == 0) killpg(command_->id(), SIGCONT);
}

bool SignalRelay::command_has_terminal() const {
  return terminal_.is_open() && tcgetpgrp(terminal_.get()) == command_->id();
}

// So that a shell sees its job stop. Not if the command alone was stopped, as by a debugger.
void SignalRelay::stop_with_command() {
  const auto stopped_by = [&] {
    siginfo_t child = {};
    waitid(P_PID, command_->id(), &child, WSTOPPED | WNOHANG | WNOWAIT);
    return child.si_pid != 0 ? child.si_status : 0;
  };
  const int cause = stopped_by();
  if (cause == 0 || !(is_asked_to_stop_ || (command_has_terminal() && cause == SIGTSTP))) return;
  if (is_pending(SIGCONT)) return;
  // It is raised before the last look, since a SIGCONT that comes after that undoes it.
  const int number = is_job_control_stop(cause) ? cause : SIGTSTP;
  try {
    const Process waker = Process::fork_deaf([this] { wake_parent_with(command_->id()); }, -1);
    waker_ = waker.id();
    raise(number);
    if (stopped_by() != 0) suffer_pending(number);
    is_asked_to_stop_ = false;
  } catch (const Error&) {  // The host is out of processes, perhaps only for now.
    return;
  }
}

void SignalRelay::share_interruption(const Ending& ending) const {
  if (ending.signal != SIGINT || !is_interrupted_) return;
  raise(SIGINT);
  suffer_pending(SIGINT);
}

}  // namespace laggard::launch
