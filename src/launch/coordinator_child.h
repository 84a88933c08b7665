// Keeps a coordinator running, and passes on its messages. They go through this process, so that a
// coordinator that is stuck cannot keep the user's own pipes open. A second child, the standby,
// sleeps until this process dies and then does the same in its place. Main thread only.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "launch/coordinator_process.h"
#include "launch/process/lifeline.h"

namespace laggard::launch {

class CoordinatorChild {
 public:
  using Coordinate = std::function<void(const JobSoFar&)>;

  // `notes` is the file for LaunchNotes.
  CoordinatorChild(Coordinate coordinate, JobSoFar job, std::filesystem::path notes);
  CoordinatorChild(const CoordinatorChild&) = delete;
  CoordinatorChild& operator=(const CoordinatorChild&) = delete;
  // The coordinator goes on if it has not finished.
  ~CoordinatorChild();

  // For a child of `laggard run` whose standard output is the file of notes. The first returns once
  // that process has been dead for a moment, and the second once the job is over.
  static void outlive(pid_t parent);
  static void keep_in_parents_place(const Coordinate& coordinate, const JobSoFar& job);

  // Passes on its next messages. Any of `others` that can be read cuts the wait short.
  void listen(std::optional<std::chrono::nanoseconds> patience, std::vector<int> others = {});
  void terminate();
  void note_application_end();

  bool done() const { return done_; }
  // And there will be no other.
  bool is_lost() const { return messages_ < 0 && !start_at_ && !done_; }

 private:
  using Clock = std::chrono::steady_clock;

  void start();
  void plan_restart();
  void keep_standby();

  const Coordinate coordinate_;
  JobSoFar job_;
  const std::filesystem::path notes_;
  const Lifeline lifeline_;
  std::optional<Process> process_;
  std::optional<Process> standby_;
  int messages_ = -1;  // While it lives.
  Clock::time_point started_at_;
  std::optional<Clock::time_point> start_at_;
  int quick_deaths_ = 0;
  bool application_ended_ = false;
  bool done_ = false;
};

}  // namespace laggard::launch
