#include "agent/scheduler_counts.h"

#include <sched.h>
#include <sys/stat.h>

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
  if (all_threads && !knows_all_threads()) find_threads();
  const int64_t least_ns = least_busy_ns();
  Sample sample;
  for (auto& [folder, thread] : threads_) {
    if (!all_threads && thread.times.running_ns < least_ns) continue;
    const std::optional<ThreadTimes> now = thread.file.read();
    thread.gone = !now;
    if (!now) continue;
    if (now->running_ns >= least_ns) {
      const std::chrono::nanoseconds waited(now->runnable_ns - thread.times.runnable_ns);
      sample.off_core = std::max(sample.off_core, waited);
      sample.awake =
          std::max(sample.awake,
                   waited + std::chrono::nanoseconds(now->running_ns - thread.times.running_ns));
    }
    thread.times = *now;
  }
  if (all_threads) cores_ = busy_threads() > 1 ? count_cores() : 0;
  return sample;
}

// Zero if that is not known. Threads may each be bound to a core of their own.
uint32_t SchedulerCounts::count_cores() const {
  const int64_t least_ns = least_busy_ns();
  cpu_set_t all{};
  for (const auto& [folder, thread] : threads_) {
    if (thread.times.running_ns <= least_ns) continue;
    cpu_set_t own;
    if (sched_getaffinity(std::stoi(folder.filename()), sizeof own, &own) != 0) return 0;
    CPU_OR(&all, &all, &own);
  }
  return CPU_COUNT(&all);
}

// A folder has two links, and one more for each folder in it. That is quicker to ask than a list.
bool SchedulerCounts::knows_all_threads() const {
  struct stat tasks {};
  return stat((folder_ / "task").c_str(), &tasks) == 0 && tasks.st_nlink == threads_.size() + 2 &&
         std::ranges::none_of(threads_, [](const auto& entry) { return entry.second.gone; });
}

void SchedulerCounts::find_threads() {
  std::map<std::filesystem::path, Thread> found;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(folder_ / "task", gone), end; !gone && task != end;
       task.increment(gone)) {
    found.insert(threads_.extract(task->path()));
    found.try_emplace(task->path(), Thread{ThreadTimesFile(task->path())});
  }
  if (!found.empty()) threads_ = std::move(found);
}

int64_t SchedulerCounts::least_busy_ns() const {
  int64_t most_ns = 0;
  for (const auto& [folder, thread] : threads_)
    most_ns = std::max(most_ns, thread.times.running_ns);
  return most_ns / kBusyRatio;
}

uint32_t SchedulerCounts::busy_threads() const {
  const int64_t least_ns = least_busy_ns();
  return std::ranges::count_if(
      threads_, [&](const auto& entry) { return entry.second.times.running_ns > least_ns; });
}

// The state follows the command's name, which is in brackets and may hold any character.
bool SchedulerCounts::is_stopped() const {
  std::string text;
  std::getline(std::ifstream(folder_ / "stat"), text, '\0');
  const size_t bracket = text.rfind(") ");
  return bracket != std::string::npos && (text[bracket + 2] == 'T' || text[bracket + 2] == 't');
}

// The file begins with the lines "rchar: N" and "wchar: N".
uint64_t SchedulerCounts::bytes_moved() const {
  std::string name;
  uint64_t read = 0, written = 0;
  std::ifstream(folder_ / "io") >> name >> read >> name >> written;
  return read + written;
}

}  // namespace laggard::tree
