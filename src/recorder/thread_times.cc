#include "recorder/thread_times.h"

#include <fstream>

namespace laggard {

// The file is not kept open, since a host may have more threads than an agent may have descriptors.
std::optional<ThreadTimes> read_thread_times(const std::filesystem::path& folder) {
  ThreadTimes times;
  std::ifstream file(folder / "schedstat");
  file >> times.running_ns >> times.runnable_ns >> times.slices;
  return file && times.slices > 0 ? std::optional(times) : std::nullopt;
}

}  // namespace laggard
