#include "agent/process_watch.h"

#include <algorithm>
#include <cmath>
#include <string>
#include <utility>

#include "tree/timing.h"

namespace laggard::tree {
namespace {

constexpr net::Time kLongestPauseOfTraffic = 10min;
// A sample costs a few microseconds for each thread, and a list of them several times as much.
constexpr net::Time kSamplePause = 50ms;
constexpr net::Time kLongestListingPause = 60s;
// Every process waits a little for its core. Less than both of these is no interval.
constexpr net::Time kLeastLoss = 2ms;
constexpr int kMostTimePerLoss = 40;
// A process may be stopped if it sleeps, or makes no call, for this much longer than it has before.
constexpr double kUnusualSleepShare = 0.02;
constexpr net::Time kUnusualSilence = 20ms;
// What is usual fades by this factor each second, so that a long sleep hides no later stop.
constexpr double kFading = 0.99;
// An agent looks on every beat. After this long without, it has itself stood still.
constexpr net::Time kLeastAbsence = 3 * kBeat;
// Enough for the steps of a few blocks. In a long outage the oldest go.
constexpr size_t kMostIntervals = 512;
// More than the lines that a hung process may go on printing in some seconds.
constexpr uint64_t kBytesOfAFile = 64 << 10;

bool is_interval(net::Time lost, net::Time length) {
  return lost >= kLeastLoss && lost * kMostTimePerLoss >= std::min(length, 2 * kBeat);
}

}  // namespace

void ProcessWatch::look(const RingStatus& status, bool reads_counts, net::Time now) {
  if (ended_) return;
  steps_before_ = std::exchange(steps_, status.steps);
  if (steps_before_ != steps_) {
    stepped_at_ =
        status.pid == 0 ? now : std::max(stepped_at_, now - net::Time(status.open_for_ns));
  }
  ended_ = status.state != ProcessState::kRunning;
  if (ended_) return close_interval(status.steps, now);
  if (status.pid == 0) return;
  const net::Time absence = now - std::exchange(looked_at_, now);
  if (!counts_) {
    counts_.emplace(proc_ / std::to_string(status.pid));
    counts_->read(true);
    open_step_ = status.steps;
    first_seen_at_ = listed_at_ = opened_at_ = sampled_at_ = now;
  } else if ((reads_counts || stopped_ || absence >= kLeastAbsence) &&
             now - sampled_at_ >= kSamplePause) {
    sample(status, absence, now);
    watch_files(status, now);
  }
}

// That tells a checkpoint from a hang, even in a region where the program never wrote one before.
void ProcessWatch::watch_files(const RingStatus& status, net::Time now) {
  const net::Time silence(status.open_for_ns);
  if (fell_silent_ && now - silence > fell_silent_->first) fell_silent_.reset();
  moves_bytes_ = fell_silent_ &&
                 (moves_bytes_ || counts_->bytes_moved() >= fell_silent_->second + kBytesOfAFile);
  if (!fell_silent_ && silence >= kBeat) fell_silent_ = {now, counts_->bytes_moved()};
}

bool ProcessWatch::is_suspect(const RingStatus& status) const {
  return has_lost_time_ || is_unusually_quiet(status);
}

bool ProcessWatch::is_unusually_quiet(const RingStatus& status) const {
  return net::Time(status.open_for_ns) > std::min(usual_silence_ * 5 / 4 + kUnusualSilence, kBeat);
}

// Threads mostly start early, so they are listed ever more rarely.
void ProcessWatch::sample(const RingStatus& status, net::Time absence, net::Time now) {
  const bool lists =
      now - listed_at_ >= std::min(listed_at_ - first_seen_at_, kLongestListingPause);
  if (lists) listed_at_ = now;
  const SchedulerCounts::Sample sample = counts_->read(lists);
  const net::Time from = std::exchange(sampled_at_, now), silence(status.open_for_ns);
  const net::Time asleep = std::max(now - from - sample.awake, net::Time{});
  has_lost_time_ = is_interval(sample.off_core, now - from);
  const bool was_stopped = stopped_;
  stopped_ = finds_stop(sample, status, now - from);
  const net::Time suspended = suspension(sample, now - from, absence);
  running_share_ =
      1.0 * (sample.awake - sample.off_core) / std::max(now - from - suspended, kSamplePause);
  if (was_stopped || (!stopped_ && suspended == 0s)) {
    return note_loss({from, now, sample.off_core, was_stopped ? asleep : 0s}, status.steps);
  }
  // A new stop began after the last call, and has been spent asleep.
  const net::Time began = now - (!stopped_      ? suspended
                                 : silence > 0s ? std::min(silence, asleep)
                                                : asleep);
  // One that is over lies among the steps that have ended since the last look.
  const uint64_t first_step = stopped_ ? status.steps : steps_before_;
  note_loss({from, began, sample.off_core, {}},
            schedule_.by_clock() ? std::min(tick_at(began), status.steps) : first_step);
  note_loss({began, now, {}, now - began}, status.steps);
}

// A scheduler suspends a job together with its agent, which then sees no process in that state. But
// a process that fell still just when the agent did, and for just as long, was stopped with it.
// All queue for their cores as they go on, so only the time on a core is held against the usual.
net::Time ProcessWatch::suspension(const SchedulerCounts::Sample& sample, net::Time length,
                                   net::Time absence) const {
  const net::Time running = sample.awake - sample.off_core, edges = length - absence + 2 * kBeat;
  if (absence < kLeastAbsence || running >= running_share_ * edges || sample.off_core >= edges)
    return 0s;
  return std::min({length - std::chrono::round<net::Time>(running / running_share_),
                   length - sample.awake, absence});
}

// A process's state costs several times as much to read as its counts, so only a suspect's is.
bool ProcessWatch::finds_stop(const SchedulerCounts::Sample& sample, const RingStatus& status,
                              net::Time length) {
  const double sleep_share = 1 - 1.0 * sample.awake / length;
  const bool may_be_stopped =
      sample.awake == 0s || sleep_share > usual_sleep_share_ + kUnusualSleepShare ||
      (length - sample.awake > kUnusualSilence && is_unusually_quiet(status));
  if ((stopped_ || may_be_stopped) && counts_->is_stopped()) return true;
  if (stopped_) return false;
  const double fading = std::pow(kFading, length / 1.0s);
  usual_sleep_share_ = std::max(sleep_share, usual_sleep_share_ * fading);
  // One that is longer than a step, or than a beat, is a wait for something amiss.
  const net::Time step(status.pace.lengths.usual_ns), silence(status.open_for_ns);
  usual_silence_ = std::chrono::round<net::Time>(usual_silence_ * fading);
  if (silence < (step > 0s ? std::min(step, kBeat) : kBeat))
    usual_silence_ = std::max(usual_silence_, silence);
  return false;
}

void ProcessWatch::note_loss(const Loss& loss, uint64_t end_step) {
  if (is_interval(loss.off_core + loss.stopped, loss.to - loss.from)) {
    if (losses_.size() == kMostIntervals) losses_.pop_front();
    losses_.push_back(loss);
  }
  stopped_for_ += loss.stopped;
  off_core_ += loss.off_core;
  close_interval(end_step, loss.to);
}

void ProcessWatch::follow(const Schedule& schedule, net::Time clock_ahead, net::Time now) {
  schedule_ = schedule;
  clock_ahead_ = clock_ahead;
  intervals_.clear();
  off_core_ = stopped_for_ = {};
  told_through_ = 0;
  open_step_ = schedule.first_step;
  for (const Loss& loss : losses_) {
    if (!schedule.by_clock() || (loss.to + clock_ahead).count() <= schedule.begin.ns) continue;
    if (tick_at(loss.from) > open_step_) close_interval(tick_at(loss.from), loss.from);
    if (off_core_ + stopped_for_ == net::Time{}) opened_at_ = loss.from;
    off_core_ += loss.off_core;
    stopped_for_ += loss.stopped;
    close_interval(tick_at(loss.to), loss.to);
  }
  close_interval(tick_at(now), now);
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

void ProcessWatch::describe(const RingStatus& status, uint64_t released, bool leaf_is_current,
                            bool in_full, net::Time now, wire::Rows::Batch& batch) {
  // A handle makes no call that its ring notes, but it has moved on whenever it ends a step.
  net::Time stay(std::max<int64_t>(status.open_for_ns, 0));
  if (status.pid == 0 && status.open_region < 0 && steps_ > 0)
    stay = std::min(stay, now - stepped_at_);
  batch.set_open_for_ms(stay / 1ms);
  if (status.open_region >= 0) batch.set_open_region(status.open_region);
  batch.set_stopped(stopped_);
  batch.set_moves_bytes(moves_bytes_);

  std::erase_if(intervals_, [&](const auto& interval) {
    return interval.first_step() + interval.steps() <= released;
  });
  if (!leaf_is_current) told_through_ = 0;
  const bool new_interval = !intervals_.empty() && intervals_.back().first_step() >= told_through_;
  const bool has_new_end =
      ended_ != told_ended_ || (ended_ && status.has_final_names != told_final_names_);
  if (leaf_is_current && !new_interval && !has_new_end && !in_full) return;
  wire::Observation& observation = *batch.mutable_observation();
  observation.set_group(std::string(status.group));
  observation.set_executable(std::string(status.executable));
  observation.set_origin(status.origin);
  observation.set_threads(counts_ ? counts_->busy_threads() : 0);
  observation.set_cores(counts_ ? counts_->scarce_cores() : 0);
  for (const wire::Observation::Interval& interval : intervals_) {
    if (interval.first_step() >= told_through_) *observation.add_intervals() = interval;
  }
  told_through_ = open_step_;
  told_ended_ = ended_;
  told_final_names_ = status.has_final_names;
}

bool ProcessWatch::owes_partners(Ring& ring, bool leaf_is_current) {
  if (!leaf_is_current) told_partners_ = 0;
  return ring.partners_stamp() != told_partners_;
}

// The list of call sites is long, and the trace stores a running process's ever more rarely.
void ProcessWatch::add_calls(Ring& ring, net::Time now, wire::Observation& observation) {
  for (const RegionCalls& region : ring.calls()) {
    observation.add_calls(region.count);
    observation.add_shortest_call_ns(region.shortest_ns);
  }
  const uint64_t stamp = ring.partners_stamp();
  if (std::exchange(told_partners_, stamp) == stamp && !ended_ &&
      now - told_traffic_at_ < std::min((now - first_seen_at_) / 4, kLongestPauseOfTraffic))
    return;
  observation.set_traffic(ring.traffic());
  told_traffic_at_ = now;
}

}  // namespace laggard::tree
