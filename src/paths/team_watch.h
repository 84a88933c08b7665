// Finds out why the threads for which a main thread sleeps do not all run. Only those that wait for
// work are idle. Others are blocked in a task, or queue for a core. One thread at a time.
#pragma once

#include <filesystem>
#include <map>
#include <span>

#include "recorder/thread_times.h"

namespace laggard::paths {

class TeamWatch {
 public:
  // Takes their folders in /proc, and the addresses among which Python's lock lies, if there is
  // one. False if none of them runs, and some are blocked.
  bool peek(std::span<const std::filesystem::path> tasks, std::pair<uint64_t, uint64_t> lock);

  // Whether more were lately blocked than idle.
  bool is_blocked() const { return blocked_ > idle_; }
  // Whether they have lately had too few cores.
  bool is_crowded() const;

 private:
  size_t next_ = 0;
  std::map<std::filesystem::path, ThreadTimes> times_;
  // Sums that fade.
  double idle_ = 0;
  double blocked_ = 0;
  double running_ns_ = 0;
  double queued_ns_ = 0;
};

}  // namespace laggard::paths
