// Lets the user's command get each signal once, as if `laggard run` were not in front of it.
//
// The command stays in the process group that it would have had, so a pipeline, a terminal and
// SIGKILL to the group all work as ever. But a signal does not say whether it was sent to this
// process alone, or to the command too. So a witness in the group tells which signals it has had,
// and only the others are passed on. Main thread only.
#pragma once

#include <sys/signalfd.h>

#include <chrono>
#include <deque>
#include <optional>
#include <vector>

#include "launch/process/process.h"
#include "launch/process/signals.h"
#include "launch/process/witness.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

class SignalRelay {
 public:
  // From now on signals wait for tend(). Children start with what this process had before.
  explicit SignalRelay(std::filesystem::path witness_program);

  // `command` has just been started with `words`, and must outlive this.
  void attach(Process& command, const Arguments& words);
  // What to sleep on, and for how long at most, before the next tend().
  std::vector<int> descriptors() const;
  std::optional<std::chrono::nanoseconds> patience() const;
  // Passes signals on, and stops while the command is stopped. Returns the signals that this
  // process has had since the last call, but for the command's own.
  std::vector<int> tend();
  // The command has ended.
  void detach();
  // If Ctrl-C, or SIGINT to a script's group, has killed the command, this process dies of it too.
  // Only then does a shell leave the loop or the script that it is in.
  void share_interruption(const Ending& ending) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Signal {
    signalfd_siginfo info;
    Clock::time_point until;  // So long it waits for a witness to have it too.
  };

  bool is_commands_own(const signalfd_siginfo& signal);
  void settle();
  void keep_guard();
  void pass_on(const signalfd_siginfo& signal, bool to_group);
  bool command_has_terminal() const;
  bool command_has_left() const;
  void lend_terminal() const;
  void take_terminal_back() const;
  void stop_with_command();

  const Descriptor signals_;
  const Descriptor terminal_;
  Process* command_ = nullptr;
  const std::filesystem::path witness_program_;
  std::optional<Witness> in_group_;
  // If the command leaves the group, this one tells the group's signals from those for everyone.
  std::optional<Witness> outside_;
  std::optional<Process> guard_;  // It then also passes on the two that cannot be caught.
  std::deque<Signal> held_;       // Its own, until it is known whether the command had them.
  pid_t waker_ = 0;
  Clock::time_point attached_at_;
  bool is_asked_to_stop_ = false;
  bool is_interrupted_ = false;
  bool has_unwitnessed_sigterm_ = false;  // It came before the witnesses had started.
};

}  // namespace laggard::launch
