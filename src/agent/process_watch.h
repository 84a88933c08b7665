// Watches one process for the agent: what it is, where it is, and in which steps it could not run.
// Losing it loses no value, so it is kept nowhere. One thread at a time.
#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "agent/scheduler_counts.h"
#include "net/node.h"
#include "recorder/ring.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

class ProcessWatch {
 public:
  explicit ProcessWatch(std::filesystem::path proc = "/proc") : proc_(std::move(proc)) {}
  ProcessWatch(ProcessWatch&&) = default;
  ProcessWatch& operator=(ProcessWatch&&) = default;

  // Call it with each fresh status. The scheduler's counts are cumulative, so they are read only if
  // `reads_counts`, or to see a stop end.
  void look(const RingStatus& status, bool reads_counts, net::Time now);
  // Says where the process is, and adds an observation if there is news or `in_full`. Unless
  // `leaf_is_current`, that has every interval from step `released` on.
  void describe(const RingStatus& status, uint64_t released, bool leaf_is_current, bool in_full,
                net::Time now, wire::Rows::Batch& batch);
  // Whether the leaf lacks partners that the process has stated. They must come before their rows.
  bool owes_partners(Ring& ring, bool leaf_is_current);
  // Adds what the ring has counted to an observation that describe() has made.
  void add_calls(Ring& ring, net::Time now, wire::Observation& observation);
  // Whether its counts should be read now: it lost time of late, or is unusually quiet.
  bool is_suspect(const RingStatus& status) const;
  // As the last reading of its counts showed.
  bool has_lost_time() const { return has_lost_time_; }
  bool is_stopped() const { return stopped_ && !ended_; }
  // The latest time at which its last step may have ended.
  net::Time stepped_at() const { return stepped_at_; }
  // The steps are now cut by `schedule`. The run's clock is `clock_ahead` of the times given here.
  void follow(const Schedule& schedule, net::Time clock_ahead, net::Time now);

 private:
  struct Loss {
    net::Time from, to, off_core, stopped;
  };

  // The agent has not looked for `absence`.
  void sample(const RingStatus& status, net::Time absence, net::Time now);
  net::Time suspension(const SchedulerCounts::Sample& sample, net::Time length,
                       net::Time absence) const;
  void watch_files(const RingStatus& status, net::Time now);
  bool is_unusually_quiet(const RingStatus& status) const;
  bool finds_stop(const SchedulerCounts::Sample& sample, const RingStatus& status,
                  net::Time length);
  void note_loss(const Loss& loss, uint64_t end_step);
  uint64_t tick_at(net::Time time) const {
    return schedule_.steps_at({0, (time + clock_ahead_).count()});
  }
  void close_interval(uint64_t end_step, net::Time now);

  std::filesystem::path proc_;
  std::optional<SchedulerCounts> counts_;
  net::Time looked_at_{};
  net::Time sampled_at_{};
  net::Time listed_at_{};
  net::Time first_seen_at_{};
  // The most that it was found to sleep between two samples, and to make no call, with no stop.
  double usual_sleep_share_ = 0;
  net::Time usual_silence_{};
  double running_share_ = 0;  // Between the last two samples.
  Schedule schedule_;
  net::Time clock_ahead_{};
  bool stopped_ = false;
  bool has_lost_time_ = false;
  bool ended_ = false;
  // While it makes no call for seconds: when that was first seen, and the bytes it had moved by
  // then.
  std::optional<std::pair<net::Time, uint64_t>> fell_silent_;
  bool moves_bytes_ = false;
  uint64_t steps_ = 0;
  uint64_t steps_before_ = 0;  // At the look before.
  net::Time stepped_at_{};

  // The time lost since `open_step_` began, which belongs to steps that have not all ended.
  uint64_t open_step_ = 0;
  net::Time opened_at_{};
  net::Time off_core_{};
  net::Time stopped_for_{};

  std::deque<Loss>
      losses_;  // The latest, by the clock, from which ticks get their intervals later.
  std::deque<wire::Observation::Interval> intervals_;
  uint64_t told_through_ = 0;  // The leaf has been sent the intervals that start below this step.
  bool told_ended_ = false;
  bool told_final_names_ = true;
  net::Time told_traffic_at_{};
  uint64_t told_partners_ = 0;
};

}  // namespace laggard::tree
