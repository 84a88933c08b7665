// Finds the pauses of a spin in which the thread only queued for a core. The process cannot tell
// those from a task amid the spin without a system call, so it books them as work. One thread at a
// time.
#pragma once

#include <span>

#include "paths/sampler.h"
#include "paths/visit_log.h"
#include "recorder/thread_times.h"

namespace laggard::paths {

class LostCores {
 public:
  // The last two are the agent's numbers for the process and the thread that records.
  LostCores(const PathFile& file, int pid, int thread);

  // Has the kernel record the thread's switches from now on, if it both spins and queues. Call this
  // first in each look, since the agent's own work may take the core.
  void watch_if_needed(int64_t now_ns);
  bool is_watching() const { return sampler_ && *sampler_ != nullptr; }
  // Those of the pauses since the last call that held no work. It must be watching.
  std::vector<Pause> find(std::vector<Pause> pauses);

  // The same, given the switches around them in order. Pure.
  static std::vector<Pause> find(std::vector<Pause> pauses,
                                 std::span<const Sampler::Switch> switches);

 private:
  const PathFile& file_;
  const int thread_;
  ThreadTimesFile times_;
  // As of the last look, and the last at which it spun.
  int64_t polls_ = 0;
  int64_t spun_at_ns_ = file_.opened_ns;
  int64_t queued_ns_ = file_.queued_before_ns;
  std::optional<std::unique_ptr<Sampler>> sampler_;  // It holds null if the kernel has refused.
  std::vector<Sampler::Switch> switches_;            // They may lie in a pause that has not ended.
};

}  // namespace laggard::paths
