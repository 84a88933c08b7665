// What the kernel's scheduler has counted for one thread. One thread at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "recorder/library/descriptor.h"

namespace laggard {

// Totals since the thread began: see the kernel's sched-stats document.
struct ThreadTimes {
  int64_t running_ns = 0;
  int64_t runnable_ns = 0;  // Waiting for a core.
  int64_t slices = 0;
};

class ThreadTimesFile {
 public:
  // `folder` is the thread's own, such as /proc/1234/task/1235.
  explicit ThreadTimesFile(const std::filesystem::path& folder) : path_(folder / "schedstat") {}

  // Empty if the thread has gone, or the kernel keeps no counts.
  std::optional<ThreadTimes> read();

 private:
  std::string path_;
  std::unique_ptr<Descriptor> kept_;
};

}  // namespace laggard
