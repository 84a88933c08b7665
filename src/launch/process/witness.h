// A child that does nothing but get signals, and so shows whom else a signal was sent to. It bears
// the name of the user's command, so that `pkill -f` hits both or neither. Main thread only.
#pragma once

#include <sys/signalfd.h>

#include <chrono>
#include <deque>
#include <filesystem>
#include <optional>

#include "launch/process/process.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

// A batch system signals the processes of a job one by one, within so long.
inline constexpr std::chrono::milliseconds kSenderReachesAll(100);

class Witness {
 public:
  enum class Place { kInGroup, kOutside };

  // All signals must be blocked, as long as it lives.
  Witness(std::filesystem::path program, Arguments command, Place place);

  bool is_there() const { return process_.has_value(); }
  // It can be read when there is news. Negative if it is not there.
  int descriptor() const { return line_ ? line_->get() : -1; }
  bool holds_any() const { return !seen_.empty(); }

  // Whether it has told of the same signal from the same sender.
  bool has_told_of(const signalfd_siginfo& signal);
  // The same once it has had time to, which it may not have had on a busy host.
  bool has_had(const signalfd_siginfo& signal);
  // Whether it says in time that it has had none of that number, from any sender.
  bool denies(uint32_t number);
  // Forgets the signals whose twins did not come by `now`, and starts it again if it has died.
  void tend(std::chrono::steady_clock::time_point now);

 private:
  struct Seen {
    signalfd_siginfo signal;
    std::chrono::steady_clock::time_point until;
  };

  void start();
  void stop();
  bool ask();   // Returns whether it has answered in time.
  bool hear();  // Returns whether it has answered a question.

  const std::filesystem::path program_;
  const Arguments command_;
  const Place place_;
  std::optional<Process> process_;
  std::optional<Descriptor> line_;
  std::deque<Seen> seen_;
  bool cannot_run_ = false;
};

}  // namespace laggard::launch
