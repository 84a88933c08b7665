// Keeps an encoder that crashes on some rows from killing its aggregator again and again. A mark in
// shared memory tells the next process in the same place that the last one died while coding. That
// one rehearses each task in a child, and leaves undone those that crash it. To the root they are
// like any that fail, so they end as a gap. So do tasks that never end, or that the kernel kills
// for their memory. A death from outside costs one block's rehearsal, and never a step. Any thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string_view>

namespace laggard::tree {

class CrashGuard {
 public:
  static constexpr std::chrono::minutes kLongestTask{1};
  static constexpr const char* kVmstat = "/proc/vmstat";

  // `place` is the same for an aggregator and its successors on this host, and for no other.
  // A task that takes `longest` of a core is taken never to end, and kills its process.
  explicit CrashGuard(std::string_view place, std::chrono::milliseconds longest = kLongestTask,
                      std::filesystem::path vmstat = kVmstat);

  // For a process whose parent knows of the deaths before it, so that it needs no mark. A task that
  // never ends gets SIGXCPU.
  static CrashGuard without_mark(bool follows_a_crash) { return {NoMark{}, follows_a_crash}; }

  // Does `work`, unless that would crash. `next_step` is the first that the run has yet to settle.
  void perform(const std::function<void()>& work, uint64_t next_step);

 private:
  struct NoMark {};
  CrashGuard(NoMark, bool follows_a_crash);

  bool is_wary_of(uint64_t next_step);
  bool crashes(const std::function<void()>& work);
  void count_tasks(int change);

  const std::filesystem::path mark_;
  const std::chrono::milliseconds longest_;
  const std::filesystem::path vmstat_;
  // A child must not inherit a lock that another task holds, so it is made between tasks.
  std::shared_mutex working_;
  std::mutex mutex_;  // For the rest.
  int tasks_ = 0;
  // Tasks are rehearsed while the run is below this step. Empty until the first after a death.
  std::optional<uint64_t> wary_below_;
};

}  // namespace laggard::tree
