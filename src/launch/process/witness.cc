#include "launch/process/witness.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "model/error.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// What it has had may yet come to this process for so long, since waiting holds nothing up.
constexpr auto kSlowSenderReachesAll = 5s;
constexpr auto kAnswers = 1s;

}  // namespace

Witness::Witness(std::filesystem::path program, Arguments command, Place place)
    : program_(std::move(program)), command_(std::move(command)), place_(place) {
  start();
}

void Witness::start() {
  std::array<int, 2> ends = {};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  line_.emplace(ends[0]);
  const Descriptor its_end(ends[1]);
  const auto bear_witness = [this, words = join({"witness", "of"}, command_)] {
    if (place_ == Place::kOutside) setpgid(0, 0);
    execute(program_.native(), words);
  };
  try {
    process_.emplace(Process::fork_deaf(bear_witness, its_end.get()));
  } catch (const Error&) {  // The host is out of processes, perhaps only for now.
    stop();
  }
}

void Witness::stop() {
  cannot_run_ = process_ && process_->poll() && process_->poll()->signal == 0;
  process_.reset();
  line_.reset();
}

void Witness::tend(Clock::time_point now) {
  hear();
  std::erase_if(seen_, [&](const Seen& seen) { return seen.until < now; });
  if (process_ && process_->poll()) stop();
  if (!process_ && !cannot_run_) start();
}

bool Witness::hear() {
  bool has_answered = false;
  signalfd_siginfo signal = {};
  while (line_ && recv(line_->get(), &signal, sizeof signal, MSG_DONTWAIT) == sizeof signal) {
    has_answered |= signal.ssi_signo == 0;
    if (signal.ssi_signo != 0) seen_.push_back({signal, Clock::now() + kSlowSenderReachesAll});
  }
  return has_answered;
}

// Real-time signals are counted. Others that come together are one, as they would be for the
// command: GNU timeout sends its own first to its child, and then to the group.
bool Witness::has_told_of(const signalfd_siginfo& signal) {
  hear();
  bool was_seen = false;
  for (auto seen = seen_.begin(); seen != seen_.end(); ++seen) {
    if (seen->signal.ssi_signo != signal.ssi_signo || seen->signal.ssi_pid != signal.ssi_pid)
      continue;
    if (std::cmp_greater_equal(signal.ssi_signo, SIGRTMIN)) {
      seen_.erase(seen);
      return true;
    }
    seen->until = std::min(seen->until, Clock::now() + kSenderReachesAll);
    was_seen = true;
  }
  return was_seen;
}

bool Witness::has_had(const signalfd_siginfo& signal) {
  ask();
  return has_told_of(signal);
}

// Signals that wait for it together are one, with the first one's sender.
bool Witness::denies(uint32_t number) {
  const auto is_such = [&](const Seen& seen) { return seen.signal.ssi_signo == number; };
  return ask() && std::ranges::none_of(seen_, is_such);
}

// One that does not answer is replaced.
bool Witness::ask() {
  if (!process_) return false;
  const Clock::time_point deadline = Clock::now() + kAnswers;
  send(line_->get(), "?", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  for (bool is_late = false; !is_late && !process_->poll();) {
    is_late = Clock::now() >= deadline;
    pollfd line = {line_->get(), POLLIN, 0};
    poll(&line, 1, kSenderReachesAll.count());
    if (hear()) return true;
  }
  stop();
  return false;
}

}  // namespace laggard::launch
