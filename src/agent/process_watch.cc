#include "agent/process_watch.h"

#include <string>
#include <utility>

#include "model/packed_regions.h"

namespace laggard::tree {
namespace {

using namespace std::chrono_literals;

// A sample costs a few microseconds for each thread.
constexpr net::Time kSamplePause = 50ms;
constexpr net::Time kListingPause = 1s;
// Every process waits a little for its core. Less than both of these is no interval.
constexpr net::Time kLeastLoss = 2ms;
constexpr int kMostTimePerLoss = 20;
// A loss this long may be the start of a spell, whose end only close looks can place. The system's
// own housekeeping takes less.
constexpr net::Time kNotableLoss = 60ms;
constexpr net::Time kCloseWatch = 2s;
// Enough for the steps of a few blocks. In a long outage the oldest go.
constexpr size_t kMostIntervals = 512;

bool is_interval(net::Time lost, net::Time length) {
  return lost >= kLeastLoss && lost * kMostTimePerLoss >= length;
}

}  // namespace

void ProcessWatch::look(const RingStatus& status, net::Time now) {
  if (ended_) return;
  if (std::exchange(steps_, status.steps) != status.steps) stepped_at_ = now;
  ended_ = status.state != ProcessState::kRunning;
  if (ended_) return close_interval(status.steps, now);
  if (status.pid == 0 || (counts_ && now - sampled_at_ < kSamplePause)) return;

  const bool lists = !counts_ || now - listed_at_ >= kListingPause;
  if (!counts_) {
    counts_.emplace(proc_ / std::to_string(status.pid));
    open_step_ = status.steps;
    opened_at_ = sampled_at_ = now;
  }
  if (lists) listed_at_ = now;
  const SchedulerCounts::Sample sample = counts_->read(lists);
  // A stop shows only after a whole interval without running, so the one in which it ends counts.
  const net::Time stopped = sample.stopped || stopped_ ? now - sampled_at_ : net::Time{};
  if (is_interval(sample.off_core + stopped, now - sampled_at_)) {
    if (losses_.size() == kMostIntervals) losses_.pop_front();
    losses_.push_back({sampled_at_, now, sample.off_core, stopped});
  }
  if (sample.off_core + stopped >= kNotableLoss) calm_at_ = now + kCloseWatch;
  stopped_for_ += stopped;
  off_core_ += sample.off_core;
  stopped_ = sample.stopped;
  sampled_at_ = now;
  close_interval(status.steps, now);
}

void ProcessWatch::follow(const Schedule& schedule, net::Time clock_ahead, net::Time now) {
  const auto step_at = [&](net::Time time) {
    return schedule.steps_at({0, (time + clock_ahead).count()});
  };
  intervals_.clear();
  off_core_ = stopped_for_ = {};
  told_through_ = 0;
  open_step_ = schedule.first_step;
  for (const Loss& loss : losses_) {
    if (!schedule.by_clock() || (loss.to + clock_ahead).count() <= schedule.begin.ns) continue;
    if (step_at(loss.from) > open_step_) close_interval(step_at(loss.from), loss.from);
    if (off_core_ + stopped_for_ == net::Time{}) opened_at_ = loss.from;
    off_core_ += loss.off_core;
    stopped_for_ += loss.stopped;
    close_interval(step_at(loss.to), loss.to);
  }
  close_interval(step_at(now), now);
}

void ProcessWatch::close_interval(uint64_t end_step, net::Time now) {
  if (end_step < open_step_) open_step_ = end_step;
  if (end_step == open_step_) return;
  if (is_interval(off_core_ + stopped_for_, now - opened_at_)) {
    if (intervals_.size() == kMostIntervals) intervals_.pop_front();
    wire::Observation::Interval& interval = intervals_.emplace_back();
    interval.set_first_step(open_step_);
    interval.set_steps(end_step - open_step_);
    interval.set_off_core_us(off_core_ / 1us);
    interval.set_stopped_us(stopped_for_ / 1us);
  }
  open_step_ = end_step;
  opened_at_ = now;
  off_core_ = stopped_for_ = {};
}

std::optional<wire::Observation> ProcessWatch::news(const RingStatus& status, uint64_t released,
                                                    bool leaf_is_current, net::Time now) {
  std::erase_if(intervals_, [&](const auto& interval) {
    return interval.first_step() + interval.steps() <= released;
  });
  if (!leaf_is_current) told_through_ = 0;
  const bool new_interval = !intervals_.empty() && intervals_.back().first_step() >= told_through_;
  if (leaf_is_current && !new_interval && ended_ == told_ended_ && !is_stale_) {
    return std::nullopt;
  }

  wire::Observation observation;
  observation.set_group(std::string(status.group));
  observation.set_executable(std::string(status.executable));
  observation.set_threads(counts_ ? counts_->busy_threads() : 0);
  observation.set_stopped(stopped_);
  // A handle makes no call that its ring notes, but it has moved on whenever it ends a step.
  net::Time stay(std::max<int64_t>(status.open_for_ns, 0));
  if (status.pid == 0 && status.open_region < 0 && steps_ > 0)
    stay = std::min(stay, now - stepped_at_);
  observation.set_open_for_ms(stay / 1ms);
  if (status.open_region >= 0) {
    const std::vector<Region> table = unpack_regions(status.regions);
    if (std::cmp_less(status.open_region, table.size())) {
      observation.set_open_region(table[status.open_region].name);
      observation.set_in_wait(table[status.open_region].kind == RegionKind::kWait);
    }
  }
  for (const wire::Observation::Interval& interval : intervals_) {
    if (interval.first_step() >= told_through_) *observation.add_intervals() = interval;
  }
  told_through_ = open_step_;
  told_ended_ = ended_;
  is_stale_ = false;
  return observation;
}

void add_calls(const std::vector<RegionCalls>& calls, wire::Observation& observation) {
  for (const RegionCalls& region : calls) {
    observation.add_calls(region.count);
    observation.add_shortest_call_ns(region.shortest_ns);
  }
}

}  // namespace laggard::tree
