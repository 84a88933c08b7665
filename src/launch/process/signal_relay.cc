#include "launch/process/signal_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "model/error.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

// A batch system signals the processes of a job one by one, within so long.
constexpr auto kSenderReachesAll = 100ms;
// What the witness has had may yet come for so long, since waiting for that holds nothing up.
constexpr auto kSlowSenderReachesAll = 5s;
constexpr auto kWitnessAnswers = 1000ms;
// A command that takes a group of its own does so at its start, and nothing tells of it.
constexpr auto kFirstLookAtGroup = 20ms;

bool is_job_control_stop(int number) {
  return number == SIGTSTP || number == SIGTTIN || number == SIGTTOU;
}

std::optional<signalfd_siginfo> next_signal(int descriptor) {
  signalfd_siginfo signal = {};
  if (read(descriptor, &signal, sizeof signal) != sizeof signal) return std::nullopt;
  return signal;
}

// `pkill laggard` must miss the witness, and `pkill -f` hit it just when it hits the command.
void name_witness_after(const Arguments& words) {
  prctl(PR_SET_NAME, "witness");
  const auto joined = [](const Arguments& parts) {
    std::string text;
    for (const std::string& part : parts) text += part + '\0';
    return text;
  };
  std::string title = joined(join({"witness", "of"}, words));
  title.resize(joined(own_command_line()).size());
  std::memcpy(program_invocation_name, title.data(), title.size() - 1);
}

// It sends each signal down `line`. A question gets signal 0, after all that came before it.
void bear_witness(int line) {
  const int signals = queue_all_signals();
  std::array<pollfd, 2> sources = {{{signals, POLLIN, 0}, {line, POLLIN, 0}}};
  for (char question = 0;;) {
    if (poll(sources.data(), sources.size(), -1) < 0) continue;
    const bool is_asked = sources[1].revents != 0;
    if (is_asked && read(line, &question, 1) != 1) return;
    while (const auto signal = next_signal(signals)) send(line, &*signal, sizeof *signal, 0);
    const signalfd_siginfo answer = {};
    if (is_asked) send(line, &answer, sizeof answer, 0);
  }
}

}  // namespace

SignalRelay::SignalRelay()
    : signals_(queue_all_signals()), terminal_(open("/dev/tty", O_RDWR | O_NONBLOCK | O_CLOEXEC)) {}

void SignalRelay::attach(Process& command, const Arguments& words) {
  command_ = &command;
  words_ = words;
  attached_at_ = Clock::now();
  keep_witness();
}

void SignalRelay::detach() {
  take_terminal_back();
  command_ = nullptr;
  witness_.reset();
  witness_line_.reset();
  held_.clear();
  witnessed_.clear();
}

void SignalRelay::keep_witness() {
  if (witness_ && !witness_->poll()) return;
  witness_.reset();
  witness_line_.reset();
  std::array<int, 2> ends = {};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  witness_line_.emplace(ends[0]);
  const Descriptor its_end(ends[1]);
  try {
    witness_.emplace(Process::fork_deaf(
        [this] {
          name_witness_after(words_);
          bear_witness(STDOUT_FILENO);
        },
        its_end.get()));
  } catch (const Error&) {  // The host is out of processes, perhaps only for now.
    witness_line_.reset();
  }
}

std::vector<int> SignalRelay::descriptors() const {
  return {signals_.get(), witness_line_ ? witness_line_->get() : -1};
}

std::optional<std::chrono::nanoseconds> SignalRelay::patience() const {
  if (!held_.empty() || !witnessed_.empty() || !signals_.is_open()) return kSenderReachesAll / 4;
  if (command_ == nullptr || !terminal_.is_open() || command_has_left()) return std::nullopt;
  return Clock::now() - attached_at_ + kFirstLookAtGroup;
}

std::vector<int> SignalRelay::tend() {
  const Clock::time_point now = Clock::now();
  std::vector<int> numbers;
  while (const auto signal = next_signal(signals_.get())) {
    const int number = static_cast<int>(signal->ssi_signo);
    // These are about its own children, pipes and files.
    if ((number == SIGCHLD && signal->ssi_code > 0) || std::cmp_equal(signal->ssi_pid, getpid()))
      continue;
    numbers.push_back(number);
    is_interrupted_at_terminal_ |= number == SIGINT && signal->ssi_code == SI_KERNEL;
    if (is_job_control_stop(number) || number == SIGCONT) is_asked_to_stop_ = number != SIGCONT;
    if (command_ != nullptr) held_.push_back({*signal, now + kSenderReachesAll});
  }
  if (command_ == nullptr) return numbers;
  settle();
  if (held_.empty())
    std::erase_if(witnessed_, [&](const Signal& seen) { return seen.until < now; });
  keep_witness();
  if (held_.empty()) stop_with_command();
  lend_terminal();
  return numbers;
}

bool SignalRelay::hear_witness() {
  bool has_answered = false;
  signalfd_siginfo signal = {};
  while (witness_line_ &&
         recv(witness_line_->get(), &signal, sizeof signal, MSG_DONTWAIT) == sizeof signal) {
    has_answered |= signal.ssi_signo == 0;
    if (signal.ssi_signo != 0) witnessed_.push_back({signal, Clock::now() + kSlowSenderReachesAll});
  }
  return has_answered;
}

// On a busy host it may not have run yet. One that does not answer is replaced.
void SignalRelay::question_witness() {
  if (!witness_) return;
  const Clock::time_point deadline = Clock::now() + kWitnessAnswers;
  send(witness_line_->get(), "?", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  for (bool is_late = false; !is_late && !witness_->poll();) {
    is_late = Clock::now() >= deadline;
    pollfd line = {witness_line_->get(), POLLIN, 0};
    poll(&line, 1, kSenderReachesAll.count());
    if (hear_witness()) return;
  }
  witness_.reset();
  witness_line_.reset();
}

// Real-time signals are counted. Others that come together are one, as they would be for the
// command: GNU timeout sends its own first to its child, and then to the group.
bool SignalRelay::was_witnessed(const signalfd_siginfo& signal) {
  bool was_seen = false;
  for (auto seen = witnessed_.begin(); seen != witnessed_.end(); ++seen) {
    if (seen->info.ssi_signo != signal.ssi_signo || seen->info.ssi_pid != signal.ssi_pid) continue;
    if (std::cmp_greater_equal(signal.ssi_signo, SIGRTMIN)) {
      witnessed_.erase(seen);
      return true;
    }
    seen->until = std::min(seen->until, Clock::now() + kSenderReachesAll);
    was_seen = true;
  }
  return was_seen;
}

void SignalRelay::settle() {
  hear_witness();
  for (; !held_.empty(); held_.pop_front()) {
    const auto& [signal, until] = held_.front();
    bool was_for_all = was_witnessed(signal);
    if (!was_for_all) {
      if (Clock::now() < until) return;
      question_witness();
      // A hang-up may go to the session's leader alone.
      const bool is_typed = signal.ssi_code == SI_KERNEL && signal.ssi_signo != SIGHUP;
      was_for_all = was_witnessed(signal) || (!witness_ && is_typed);
    }
    if (!was_for_all || command_has_left()) pass_on(signal, was_for_all);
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
  return command_ != nullptr && getpgrp() == getpid() && getpgid(command_->id()) == command_->id();
}

// Unless the rest of a pipeline may need it. Whatever has read it too early has been stopped.
void SignalRelay::lend_terminal() const {
  if (!terminal_.is_open() || !command_has_left() || tcgetpgrp(terminal_.get()) != getpgrp() ||
      isatty(STDOUT_FILENO) + isatty(STDIN_FILENO) < 2) {
    return;
  }
  if (tcsetpgrp(terminal_.get(), command_->id()) == 0) killpg(command_->id(), SIGCONT);
}

void SignalRelay::take_terminal_back() const {
  if (terminal_.is_open() && tcgetpgrp(terminal_.get()) == command_->id())
    tcsetpgrp(terminal_.get(), getpgrp());
}

// So that a shell sees its job stop. Not if the command alone was stopped, as by a debugger, which
// would also continue it alone.
void SignalRelay::stop_with_command() {
  const auto stopped_by = [&] {
    siginfo_t child = {};
    waitid(P_PID, command_->id(), &child, WSTOPPED | WNOHANG | WNOWAIT);
    return child.si_pid != 0 ? child.si_status : 0;
  };
  const int cause = stopped_by();
  const bool has_terminal = terminal_.is_open() && tcgetpgrp(terminal_.get()) == command_->id();
  if (cause == 0 || !(is_asked_to_stop_ || (has_terminal && cause == SIGTSTP))) return;
  sigset_t pending;
  sigpending(&pending);
  if (sigismember(&pending, SIGCONT) == 1) return;
  // It is raised before the last look, since a SIGCONT that comes after that undoes it.
  const int number = is_job_control_stop(cause) ? cause : SIGTSTP;
  raise(number);
  if (stopped_by() != 0) suffer_pending(number);
  is_asked_to_stop_ = false;
}

void SignalRelay::share_interruption(const Ending& ending) const {
  if (ending.signal != SIGINT || !is_interrupted_at_terminal_) return;
  raise(SIGINT);
  suffer_pending(SIGINT);
}

}  // namespace laggard::launch
