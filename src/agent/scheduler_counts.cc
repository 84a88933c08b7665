#include "agent/scheduler_counts.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>

namespace laggard::tree {
namespace {

// A thread that has run for less than the busiest over this, such as MPI's own, holds no core.
constexpr int64_t kBusyRatio = 10;

}  // namespace

SchedulerCounts::Sample SchedulerCounts::read(bool all_threads) {
  if (all_threads) find_threads();
  const int64_t least_ns = least_busy_ns();
  Sample sample;
  bool ran = false;
  for (auto& [folder, thread] : threads_) {
    if (!all_threads && thread.running_ns < least_ns) continue;
    const std::optional<ThreadTimes> now = read_thread_times(folder);
    if (!now) continue;
    ran |= now->running_ns > thread.running_ns;
    if (!first_ && now->running_ns >= least_ns) {
      const std::chrono::nanoseconds waited(now->runnable_ns - thread.runnable_ns);
      sample.off_core = std::max(sample.off_core, waited);
    }
    thread = *now;
  }
  first_ = false;
  sample.stopped = !ran && is_stopped();
  return sample;
}

void SchedulerCounts::find_threads() {
  std::map<std::filesystem::path, ThreadTimes> found;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(folder_ / "task", gone), end; !gone && task != end;
       task.increment(gone)) {
    found[task->path()] = threads_[task->path()];
  }
  if (!found.empty()) threads_ = std::move(found);
}

int64_t SchedulerCounts::least_busy_ns() const {
  int64_t most_ns = 0;
  for (const auto& [folder, thread] : threads_) most_ns = std::max(most_ns, thread.running_ns);
  return most_ns / kBusyRatio;
}

uint32_t SchedulerCounts::busy_threads() const {
  const int64_t least_ns = least_busy_ns();
  return std::ranges::count_if(
      threads_, [&](const auto& entry) { return entry.second.running_ns > least_ns; });
}

// The state follows the command's name, which is in brackets and may hold any character.
bool SchedulerCounts::is_stopped() const {
  std::string text;
  std::getline(std::ifstream(folder_ / "stat"), text, '\0');
  const size_t bracket = text.rfind(") ");
  return bracket != std::string::npos && (text[bracket + 2] == 'T' || text[bracket + 2] == 't');
}

}  // namespace laggard::tree
