#include "tree/schedule/steps_or_ticks.h"

#include <algorithm>
#include <chrono>

#include "model/limits.h"
#include "model/schedule.h"

namespace laggard::tree {
namespace {

using namespace std::chrono_literals;
using Count = wire::Pace::Count;
using Seconds = std::chrono::duration<double>;

// Processes that wait for each other are never more than a step or two apart. Lesser leads in time
// are those of programs that only pretend to work.
constexpr uint64_t kLeastLead = 3;
constexpr Seconds kLeastLeadTime = 100ms;
// A lead counts if it is one in so many of the steps in which it arose.
constexpr uint64_t kStepsForEachOfLead = 10;
// So does one of a whole block and this long, however slowly it grows.
constexpr Seconds kFarLead = 60s;
// Ranks whose steps part may still end with equal counts, so saving waits this long to see.
constexpr Seconds kWatchLead = 5s;
// A rank that ends no sooner than this before the others has not finished early.
constexpr Seconds kEndTogether = 1s;
// Nothing is saved while a rank is at its last work, and the rings must keep room for an outage.
constexpr uint64_t kMostLeadOverLastWork = 1024;
// Steps may get so much quicker by chance between the times of two counts.
constexpr double kSpeedUpThatIsChance = 1.5;
// The way back to steps takes so long a time of steady ones, and twice that after each return.
constexpr Seconds kSteadyBeforeReturn = 3s;
constexpr uint32_t kMostDoublings = 12;
// Its ring's room for ticks would hold so long a time of steps. Otherwise they would be merged
// again before the ticks so far are saved.
constexpr Seconds kLeastRingTime = 1s;

Seconds seconds(int64_t ns) { return std::chrono::nanoseconds(ns); }

uint64_t lead_of(const Count& most, const Count& fewest) {
  return most.steps() - std::min(most.steps(), fewest.steps());
}

// Whether `most` is ahead by more than steps of that length explain in the time between the counts.
bool is_ahead(const Count& most, const Count& fewest, Seconds step, uint64_t unsettled) {
  const uint64_t lead = lead_of(most, fewest);
  // A host that first heard the run's clock from a late message is wrong about it for a while.
  const Seconds later = seconds(most.at_ns() - fewest.at_ns() +
                                std::max<int64_t>(fewest.born_ns() - most.born_ns(), 0));
  // The other may have been just about to end a step.
  return lead >= kLeastLead && lead * kStepsForEachOfLead >= unsettled &&
         lead * seconds(most.usual_step_ns()) >= kLeastLeadTime &&
         (lead - 1) * step > kSpeedUpThatIsChance * later;
}

// What one long step has cost `fewest`, and not `most`.
int64_t stall_ns(const Count& most, const Count& fewest) {
  return std::max<int64_t>(fewest.longest_step_ns() - most.longest_step_ns(), 0);
}

bool differ_in_pace(const Count& one, const Count& other) {
  const auto [shorter_ns, longer_ns] = std::minmax({one.usual_step_ns(), other.usual_step_ns()});
  return longer_ns - shorter_ns >= longer_ns / static_cast<int64_t>(kStepsForEachOfLead);
}

Seconds quickest_step(const Count& count) {
  return seconds(count.quickest_step_ns() > 0
                     ? std::min(count.quickest_step_ns(), count.usual_step_ns())
                     : count.usual_step_ns());
}

// The lead arose during its last work, and the others went on. They may be quicker without it.
// One that goes on making calls is rather a server, unless it was like the others.
bool had_kept_up(const Count& most, const Count& fewest, uint64_t unsettled) {
  const bool is_alike =
      most.program() == fewest.program() && fewest.usual_step_ns() < 2 * most.usual_step_ns();
  if (fewest.usual_step_ns() == 0 || (fewest.is_off_steps() && !is_alike)) return false;
  Count before_last_work = fewest;
  before_last_work.set_at_ns(fewest.at_ns() - stall_ns(most, fewest));
  return !differ_in_pace(most, fewest) ||
         !is_ahead(most, before_last_work, quickest_step(most), unsettled);
}

// Processes with equal steps also drift apart, if they never wait for each other. Then the clock
// would show them all as busy, and only their steps tell the slow ones. One that only does more
// than the other, as the first rank often does, is no other component.
bool are_coupled(const wire::Pace& pace, const Count& fewest) {
  const Count& most = pace.most();
  return !pace.never_waits() || most.program() != fewest.program() ||
         ((most.entered() & ~fewest.entered()) != 0 && (fewest.entered() & ~most.entered()) != 0);
}

// Others of the same program have ended steps, so these ranks probably will.
bool are_in_slow_first_step(const wire::Pace& pace, const Count& fewest) {
  return pace.only_slow_starts() && pace.most().steps() > 0 &&
         pace.most().program() == fewest.program();
}

// Saving cannot wait for so long that the rings fill.
Verdict after_watch(Seconds apart_for, const wire::Progress& progress, uint64_t unsettled) {
  const bool can_wait = apart_for < kWatchLead && unsettled <= progress.ring_rows() / 2;
  return can_wait ? Verdict::kUndecided : Verdict::kTicks;
}

// A rank that has ended with fewer steps either had longer ones, or finished early. The time that
// the others go on for may yet show the latter.
Verdict judge_ended(const wire::Progress& progress, uint64_t unsettled, bool run_is_over) {
  const wire::Pace& pace = progress.pace();
  const Count &most = pace.most(), &fewest = pace.fewest_ended();
  // One that was killed might have gone on to the same count.
  const bool count_tells =
      !fewest.broke_off() ||
      (fewest.is_off_steps() ? !are_in_slow_first_step(pace, fewest) : are_coupled(pace, fewest));
  if (!pace.has_fewest_ended() || !count_tells || lead_of(most, fewest) > unsettled ||
      !is_ahead(most, fewest, quickest_step(most), unsettled))
    return Verdict::kSteps;
  const bool left_early = had_kept_up(most, fewest, unsettled) &&
                          (!run_is_over || seconds(most.at_ns() - fewest.at_ns()) >= kEndTogether);
  const Verdict verdict =
      run_is_over ? Verdict::kTicks
                  : after_watch(seconds(pace.sent_ns() - fewest.at_ns()), progress, unsettled);
  return verdict == Verdict::kTicks && left_early ? Verdict::kSteps : verdict;
}

Verdict judge_running(const wire::Progress& progress, uint64_t unsettled, bool run_is_over) {
  const wire::Pace& pace = progress.pace();
  const Count &most = pace.most(), &fewest = pace.fewest_running();
  const Seconds step = seconds(most.usual_step_ns()), other_step = seconds(fewest.usual_step_ns());
  if (!pace.has_fewest_running() || !is_ahead(most, fewest, step, unsettled))
    return Verdict::kSteps;
  if (run_is_over) return fewest.is_off_steps() ? Verdict::kTicks : Verdict::kSteps;
  const uint64_t lead = lead_of(most, fewest);
  if (lead > progress.ring_rows() / 2) return Verdict::kTicks;
  // A lead does not grow while the leader hangs, or has ended.
  const bool leader_goes_on =
      seconds(pace.sent_ns() - most.at_ns()) < std::max(kWatchLead, 2 * step);
  if (are_in_slow_first_step(pace, fewest)) return Verdict::kSteps;
  if (fewest.is_off_steps()) {
    // Or until it counts as stepless.
    if (lead <= kMostLeadOverLastWork && had_kept_up(most, fewest, unsettled))
      return Verdict::kSteps;
    const Verdict verdict = after_watch((lead - kLeastLead) * step, progress, unsettled);
    return verdict == Verdict::kTicks || leader_goes_on ? verdict : Verdict::kSteps;
  }

  // One that is slow in a single step is what steps are for.
  const Seconds stall = seconds(stall_ns(most, fewest));
  const double unexplained = static_cast<double>(lead - kLeastLead) - stall / step;
  if (!are_coupled(pace, fewest) || unexplained < 0 || other_step <= step) return Verdict::kSteps;
  if (unexplained >= kBlockSteps && unexplained * step >= kFarLead) return Verdict::kTicks;
  if (!differ_in_pace(most, fewest) || !leader_goes_on) return Verdict::kSteps;
  const double gain_a_step = 1 - step / other_step;
  return after_watch(unexplained / gain_a_step * step, progress, unsettled);
}

}  // namespace

Verdict judge_steps(const wire::Progress& progress, uint64_t settled_steps, bool run_is_over) {
  const wire::Pace& pace = progress.pace();
  if (pace.lasts_too_fast()) return Verdict::kTicks;
  const uint64_t unsettled = pace.most().steps() - std::min(pace.most().steps(), settled_steps);
  const Verdict verdict = std::max(judge_ended(progress, unsettled, run_is_over),
                                   judge_running(progress, unsettled, run_is_over));
  // A rank that still runs gets no tail, so only ticks can save its time since its last step.
  const bool leaves_time_without_steps =
      run_is_over && progress.silent() == 0 && pace.fewest_running().is_overdue();
  const bool has_no_steps =
      (pace.stepless() && (run_is_over || !are_in_slow_first_step(pace, pace.fewest_running()))) ||
      (run_is_over && pace.most().steps() == 0) || leaves_time_without_steps;
  return verdict != Verdict::kTicks && has_no_steps && pace.has_regions()
             ? Verdict::kTicksAfterMarkedSteps
             : verdict;
}

bool are_steps_common_again(const wire::Progress& progress, uint32_t returns) {
  const wire::Pace& pace = progress.pace();
  const Count &most = pace.most(), &fewest = pace.fewest_running();
  const Seconds step = seconds(most.usual_step_ns());
  if (pace.wants_clock() || !pace.has_fewest_running() ||
      seconds(pace.steady_for_ns()) <
          kSteadyBeforeReturn * (1 << std::min(returns, kMostDoublings)) ||
      step * progress.ring_rows() < kLeastRingTime)
    return false;
  // The leader's count may be the newer one. Counts that only pass each other are not common.
  const Seconds later = seconds(std::max<int64_t>(most.at_ns() - fewest.at_ns(), 0));
  return static_cast<double>(lead_of(most, fewest)) <= 1 + 2 * later / step &&
         !differ_in_pace(most, fewest);
}

}  // namespace laggard::tree
