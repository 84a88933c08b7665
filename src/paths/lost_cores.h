// Finds the pauses of a spin in which the thread only queued for a core. The process cannot tell
// those from a task amid the spin without a system call, so it books them as work. The kernel's
// record of its switches decides. Without one, as many pauses are undecided as its queueing could
// explain. Interrupts, and time that a virtual machine's host has taken, show in no record, so as
// many as those could explain are undecided too. One thread at a time.
#pragma once

#include <span>

#include "paths/sampler.h"
#include "paths/visit_log.h"
#include "recorder/thread_times.h"

namespace laggard::paths {

// For Purpose::call.
bool is_poll(uint8_t call);

class LostCores {
 public:
  // The last two are the agent's numbers for the process and the thread that records.
  LostCores(const PathFile& file, int pid, int thread);

  // Has the kernel record the thread's switches from now on, if it both spins and queues. Call this
  // first in each look, since the agent's own work may take the core.
  void look(int64_t now_ns);
  // Since the look before.
  bool has_polled() const { return has_polled_; }
  // Those of the pauses since the look before that held no work, or may have held none.
  std::vector<Pause> find(std::vector<Pause> pauses);

  // Totals over the meters of polls.
  struct Polling {
    int64_t polls = 0;
    double ns = 0;
  };
  // The most time that a thread can have lost in those ways.
  struct Losses {
    int64_t queued_ns = 0;
    int64_t stolen_ns = 0;
    int64_t interrupted_ns = 0;  // Short pauses that take longer in all are mostly tasks.
  };
  // The same, given the switches around them in order. It takes from `losses` what it has explained
  // by them.
  static std::vector<Pause> find(std::vector<Pause> pauses,
                                 std::span<const Sampler::Switch> switches, Losses& losses);

 private:
  void take_switches();

  const PathFile& file_;
  const int thread_;
  ThreadTimesFile times_;
  Polling polling_;  // As of the last look.
  bool has_polled_ = false;
  // As of the last reading of the scheduler's count.
  int64_t read_at_ns_ = file_.opened_ns;
  ThreadTimes counts_{file_.ran_before_ns, file_.queued_before_ns};
  Losses losses_{.queued_ns = INT64_MAX};  // Since the look before.
  int64_t counted_sleep_until_ns_ = 0;
  std::optional<std::unique_ptr<Sampler>> sampler_;  // It holds null if the kernel has refused.
  // They may lie in a pause that has not ended. The first stands for all before.
  std::vector<Sampler::Switch> switches_{{INT64_MIN, Sampler::State::kUnknown}};
};

}  // namespace laggard::paths
