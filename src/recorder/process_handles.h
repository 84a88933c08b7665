// Tells which of a host's processes have ended, and when, without waking while they run: see
// pidfd_open(2). Times are on this process's CLOCK_MONOTONIC. One thread at a time.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "recorder/library/descriptor.h"

namespace laggard {

class ProcessHandles {
 public:
  ProcessHandles();
  ~ProcessHandles();

  // Its place, unless the kernel gives no handle or this process cannot spare one.
  std::optional<size_t> add(int64_t pid);
  // When it was last known to run, which is just now unless it has ended. One system call answers
  // for all.
  std::optional<int64_t> alive_ns(size_t place, int64_t now_ns);

  // Has a sleeping thread note when that process ends.
  void time_end(size_t place);
  // When one that has ended was last alive. Zero unless that thread saw it end.
  int64_t last_moment_ns(size_t place) const;
  // As waitpid gave it to the parent. Empty until then, and before Linux 6.15.
  std::optional<int> wait_status(size_t place) const;
  // Sleeps until `has_told` holds, but for less than a second in all.
  void await_other_watcher(const std::function<bool()>& has_told);

 private:
  class EndTimer;

  std::optional<Descriptor> ends_;
  std::deque<Descriptor> handles_;
  std::vector<int64_t> missed_since_ns_;  // When each that has ended was last found alive, or -1.
  int64_t asked_ns_ = 0;
  int naps_ = 0;
  std::unique_ptr<EndTimer> timer_;
};

}  // namespace laggard
