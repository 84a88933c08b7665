#include "agent/scheduler_counts.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>
#include <utility>

namespace laggard::tree {
namespace {

// A thread that has run for less than the busiest over this, such as MPI's own, holds no core.
constexpr int64_t kBusyRatio = 10;

// Empty if the process or thread has gone. Files are not kept open, since a host may have more
// threads than an agent may have descriptors.
std::string start_of(const std::filesystem::path& file) {
  std::array<char, 128> bytes;
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return {};
  const ssize_t count = ::read(descriptor, bytes.data(), bytes.size());
  close(descriptor);
  return {bytes.data(), static_cast<size_t>(std::max<ssize_t>(count, 0))};
}

}  // namespace

SchedulerCounts::Sample SchedulerCounts::read(bool all_threads) {
  if (all_threads) find_threads();
  const int64_t least_ns = least_busy_ns();
  Sample sample;
  bool ran = false;
  for (auto& [file, thread] : threads_) {
    if (!all_threads && thread.ran_ns < least_ns) continue;
    const std::string text = start_of(file);
    const char* end = text.data() + text.size();
    Thread now;
    const char* space = std::from_chars(text.data(), end, now.ran_ns).ptr;
    if (space == end || std::from_chars(space + 1, end, now.waited_ns).ec != std::errc{}) continue;
    ran |= now.ran_ns > thread.ran_ns;
    if (!first_ && now.ran_ns >= least_ns) {
      sample.off_core =
          std::max(sample.off_core, std::chrono::nanoseconds(now.waited_ns - thread.waited_ns));
    }
    thread = now;
  }
  first_ = false;
  sample.stopped = !ran && is_stopped();
  return sample;
}

void SchedulerCounts::find_threads() {
  std::map<std::filesystem::path, Thread> found;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(folder_ / "task", gone), end; !gone && task != end;
       task.increment(gone)) {
    std::filesystem::path file = task->path() / "schedstat";
    found[file] = threads_[file];
  }
  if (!found.empty()) threads_ = std::move(found);
}

int64_t SchedulerCounts::least_busy_ns() const {
  int64_t most_ns = 0;
  for (const auto& [file, thread] : threads_) most_ns = std::max(most_ns, thread.ran_ns);
  return most_ns / kBusyRatio;
}

uint32_t SchedulerCounts::busy_threads() const {
  const int64_t least_ns = least_busy_ns();
  return std::ranges::count_if(threads_,
                               [&](const auto& entry) { return entry.second.ran_ns > least_ns; });
}

// The state follows the command's name, which is in brackets and may hold any character.
bool SchedulerCounts::is_stopped() const {
  const std::string text = start_of(folder_ / "stat");
  const size_t bracket = text.rfind(") ");
  return bracket != std::string::npos && (text[bracket + 2] == 'T' || text[bracket + 2] == 't');
}

}  // namespace laggard::tree
