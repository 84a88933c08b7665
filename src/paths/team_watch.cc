#include "paths/team_watch.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cinttypes>
#include <utility>

#include "paths/note.h"

namespace laggard::paths {
namespace {

constexpr size_t kMostPeekedAt = 4;
constexpr size_t kMostRemembered = 1024;
constexpr double kKept = 0.97;
// Of the time for which they ran.
constexpr double kMostQueueing = 0.25;

enum class State : uint8_t { kGone, kRunning, kIdle, kBlocked };

// A thread waits for work in a futex. See proc_pid_syscall(5).
State state_in(const std::string& call, std::pair<uint64_t, uint64_t> lock) {
  if (call.empty()) return State::kGone;
  if (call.starts_with("running")) return State::kRunning;
  int number = 0;
  uint64_t address = 0;
  std::sscanf(call.c_str(), "%d %" SCNx64, &number, &address);
  const bool is_lock = address >= lock.first && address < lock.second;
  return number == SYS_futex && !is_lock ? State::kIdle : State::kBlocked;
}

}  // namespace

bool TeamWatch::peek(std::span<const std::filesystem::path> tasks,
                     std::pair<uint64_t, uint64_t> lock) {
  if (times_.size() > kMostRemembered) times_.clear();
  for (double* sum : {&idle_, &blocked_, &running_ns_, &queued_ns_}) *sum *= kKept;
  std::map<State, int> seen;
  for (size_t turn = 0; turn < std::min(tasks.size(), kMostPeekedAt); ++turn) {
    const std::filesystem::path& task = tasks[next_++ % tasks.size()];
    ++seen[state_in(read_note(task / "syscall"), lock)];
    if (const std::optional<ThreadTimes> times = ThreadTimesFile(task).read()) {
      const ThreadTimes before = std::exchange(times_[task], *times);
      running_ns_ += static_cast<double>(times->running_ns - before.running_ns);
      queued_ns_ += static_cast<double>(times->runnable_ns - before.runnable_ns);
    }
  }
  idle_ += seen[State::kIdle];
  blocked_ += seen[State::kBlocked];
  return seen[State::kRunning] > 0 || seen[State::kBlocked] == 0;
}

bool TeamWatch::is_crowded() const { return queued_ns_ > kMostQueueing * running_ns_; }

}  // namespace laggard::paths
