// What the kernel's scheduler says of one process's threads, from /proc. One thread at a time.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>

#include "recorder/thread_times.h"

namespace laggard::tree {

class SchedulerCounts {
 public:
  struct Sample {
    // Since the sample before: the longest that any thread was ready to run, and had no core.
    std::chrono::nanoseconds off_core{};
    std::chrono::nanoseconds awake{};  // The longest that any ran or was ready to.
  };

  // `folder` is the process's own, such as /proc/1234.
  explicit SchedulerCounts(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Reads only the busy threads unless `all_threads`, which also finds new ones.
  Sample read(bool all_threads);
  // Those that have run for a fair share of what the busiest has. Zero if none could be read.
  uint32_t busy_threads() const;
  // The cores on which the busy threads may run, if they are fewer than those. Otherwise zero.
  uint32_t scarce_cores() const { return cores_ < busy_threads() ? cores_ : 0; }
  bool is_stopped() const;
  // All that the process has read and written so far. Zero if that cannot be read.
  uint64_t bytes_moved() const;

 private:
  struct Thread {
    ThreadTimesFile file;
    ThreadTimes times{};
    bool gone = false;
  };

  bool knows_all_threads() const;
  void find_threads();
  int64_t least_busy_ns() const;
  uint32_t count_cores() const;

  std::filesystem::path folder_;
  std::map<std::filesystem::path, Thread> threads_;  // By each one's folder.
  uint32_t cores_ = 0;                               // As of the last reading of all threads.
};

}  // namespace laggard::tree
