// What the kernel's scheduler has counted for one thread. Any thread may call it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace laggard {

// Totals since the thread began: see the kernel's sched-stats document.
struct ThreadTimes {
  int64_t running_ns = 0;
  int64_t runnable_ns = 0;  // Waiting for a core.
  int64_t slices = 0;
};

// `folder` is the thread's own, such as /proc/1234/task/1235. Empty if the thread has gone, or the
// kernel keeps no counts.
std::optional<ThreadTimes> read_thread_times(const std::filesystem::path& folder);

}  // namespace laggard
