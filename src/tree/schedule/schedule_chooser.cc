#include "tree/schedule/schedule_chooser.h"

#include <algorithm>
#include <utility>

#include "model/limits.h"
#include "tree/schedule/pace.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using Count = wire::Pace::Count;

// Processes that wait for each other are never more than a step or two apart. Lesser leads in time
// are those of programs that only pretend to work.
constexpr uint64_t kLeastLead = 3;
constexpr net::Time kLeastLeadTime = 100ms;
// A lead counts if it is one in so many of the steps in which it arose.
constexpr uint64_t kStepsForEachOfLead = 10;
// So does one of a whole block and this long, however slowly it grows.
constexpr net::Time kFarLead = 60s;
// How long saving waits to see whether a lead grows, and over how long its growth is measured.
constexpr net::Time kWatchLead = 5s;
constexpr net::Time kLeadMemory = 10min;

// Shorter steps cost more to trace than 1% of the run, if they last.
constexpr net::Time kShortestLastingStep = 500us;
constexpr net::Time kWatchRate = 4s;
// A host's first word may be from before its processes' first step.
constexpr net::Time kWatchStepless = 1s;

// The way back asks for more, and for twice as long each time, so that a run cannot flap.
constexpr net::Time kShortestStepToReturnTo = 2ms;
constexpr net::Time kWatchCommonSteps = 3s;
constexpr int kMostDoublings = 12;
constexpr int kMostHurries = 4;

// From its start. A run of 32,768 ranks then has the usual ticks, and never sends its rows again
// for longer ones.
constexpr int64_t kMostRowsASecond = 30'000;
// A row takes about 3 µs from a core of its agent and its leaf, and a block 10 ms besides. So ticks
// grow until a run makes only this many rows a second, or they are of the usual length,
constexpr int64_t kQuietRowsASecond = 200;
// but a short run still gets this many of them.
constexpr int64_t kTicksOfAge = 32;
// Ticks that an outage has lengthened get shorter again only by this many levels or more.
constexpr uint32_t kLevelsToShorten = 2;

// Whether `most` is ahead of `fewest` by more than the later time of its count explains.
bool is_ahead(const Count& most, const Count& fewest, uint64_t unsettled) {
  const uint64_t lead = most.steps() - std::min(most.steps(), fewest.steps());
  const double lead_ns = static_cast<double>(lead) * static_cast<double>(most.usual_step_ns());
  // A host that first heard the run's clock from a late message is wrong about it for a while.
  const int64_t later_ns =
      most.at_ns() - fewest.at_ns() + std::max<int64_t>(fewest.born_ns() - most.born_ns(), 0);
  constexpr double kSpeedUpThatIsChance = 1.5;
  // The other may have been just about to end a step.
  const double sure_lead_ns = lead_ns - static_cast<double>(most.usual_step_ns());
  return lead >= kLeastLead && lead * kStepsForEachOfLead >= unsettled &&
         lead_ns >= kLeastLeadTime / 1ns &&
         sure_lead_ns > kSpeedUpThatIsChance * static_cast<double>(later_ns);
}

// One that only does more than the other, as the first rank often does, is no other component.
bool are_other_components(const Count& one, const Count& other) {
  return one.program() != other.program() ||
         ((one.entered() & ~other.entered()) != 0 && (other.entered() & ~one.entered()) != 0);
}

// Whether a growing lead means other steps, and not just a slower process.
bool are_coupled(const wire::Pace& pace, const Count& fewest) {
  return !pace.never_waits() || are_other_components(pace.most(), fewest);
}

bool has_left_steps(const wire::Pace& pace, const Count& fewest) {
  return fewest.steps() == 0 || pace.long_tail();
}

// Whether an unusually long step may have cost it half of those steps.
bool one_step_explains(uint64_t lost_steps, const Count& most, const Count& fewest) {
  const auto longest_ns = static_cast<double>(fewest.longest_step_ns());
  return fewest.usual_step_ns() > 0 &&
         2 * longest_ns > 3 * static_cast<double>(fewest.usual_step_ns()) &&
         2 * longest_ns >=
             static_cast<double>(lost_steps) * static_cast<double>(most.usual_step_ns());
}

// Saving cannot wait for so long that the rings fill.
bool is_watching(net::Time since, const ScheduleChooser::Situation& at, uint64_t unsettled) {
  return at.now - since < kWatchLead && unsettled <= at.progress.ring_rows() / 2;
}

bool have_all_reached(uint64_t steps, const wire::Progress& progress) {
  const wire::Pace& pace = progress.pace();
  return progress.silent() == 0 &&
         (!pace.has_fewest_running() || pace.fewest_running().steps() >= steps) &&
         (!pace.has_fewest_ended() || pace.fewest_ended().steps() >= steps);
}

// The mean from one count to a later one that is higher.
net::Time step_between(const Count& from, const Count& to) {
  return net::Time(to.at_ns() - from.at_ns()) / static_cast<int64_t>(to.steps() - from.steps());
}

}  // namespace

ScheduleChooser::Advice ScheduleChooser::advise(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (!pace.keeps_steps() && !pace.has_most()) return {};
  const Advice advice = pace.keeps_steps()    ? insist_on_steps(schedule, at)
                        : schedule.by_clock() ? advise_on_clock(schedule, at)
                                              : advise_on_steps(schedule, at);
  if (advice.change) {
    if (advice.change->tick_level != schedule.tick_level) asked_for_shorter_ = false;
    turns_to_clock_ = false;
    after_end_.reset();
    rate_since_.reset();
    common_since_.reset();
    apart_since_ = ended_apart_since_ = stepless_since_ = slow_tail_since_ = std::nullopt;
    look_ = Look::kFirst;
    quickest_step_ = net::Time::max();
    hurries_ = 0;
  }
  return advice;
}

// A process that has no ticks may be heard only after the run has turned to them. None can have
// been saved without it, so the change is taken back, unless some have been given up.
ScheduleChooser::Advice ScheduleChooser::insist_on_steps(const Schedule& schedule,
                                                         const Situation& at) {
  if (!schedule.by_clock()) return {};
  if (!at.saved_schedule.by_clock()) return {at.saved_schedule};
  const Mark begin = schedule.mark_of(at.settled);
  const uint64_t steps = std::max(at.progress.pace().most().steps(), begin.own_steps) + 1;
  return {Schedule{.kind = Schedule::Kind::kBackToSteps,
                   .first_step = at.settled,
                   .begin = begin,
                   .first_end = {steps, 0},
                   .tick_level = schedule.tick_level}};
}

// Only the rings know where the settled steps end, and say so once they have freed them.
ScheduleChooser::Advice ScheduleChooser::turn_to_clock(const Schedule& schedule,
                                                       const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  turns_to_clock_ = true;
  if (pace.has_released() && pace.released() < at.settled)
    return {.change = {}, .save_below = at.settled, .will_change = true};
  return {clock_from(schedule, at, pace.tick_level())};
}

// A change makes the leaves ask for all rows again, so it waits for silent ranks where it can.
ScheduleChooser::Advice ScheduleChooser::advise_on_steps(const Schedule& schedule,
                                                         const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (turns_to_clock_ || pace.wants_clock() || pace.too_fast()) return turn_to_clock(schedule, at);
  if (at.progress.silent() > 0 && !at.gives_up_on_rows) return {};

  const uint64_t settled_steps = schedule.mark_of(at.settled).own_steps;
  const uint64_t unsettled = pace.most().steps() - std::min(pace.most().steps(), settled_steps);
  bool wait = false;
  const bool saves_tail =
      pace.takes_tail_away() && !at.run_is_over && pace.leaving_rows_end() <= at.settled;
  if (saves_tail || steps_stay_too_fast(at) || one_has_ended_apart(at, unsettled, wait) ||
      steps_have_parted(at, unsettled, wait))
    return turn_to_clock(schedule, at);
  // Ticks that came later would find that agent gone.
  const bool saves_lead =
      pace.off_steps() && !pace.cannot_resend() && !at.run_is_over &&
      pace.leaving_rows_end() >
          std::max(at.settled, schedule.steps_at({pace.fewest_running().steps(), 0}));
  if (!steps_have_ceased(at) && !saves_lead) return {{}, wait ? at.settled : UINT64_MAX};
  // The steps that all have marked stay steps.
  const Count& fewest = pace.has_fewest_running() ? pace.fewest_running() : pace.most();
  const uint64_t marked = schedule.steps_at(
      {std::min(fewest.steps(), has_tail(pace) ? pace.steps_before_tail() : UINT64_MAX), 0});
  return marked > at.settled ? Advice{{}, marked, true, true} : turn_to_clock(schedule, at);
}

bool ScheduleChooser::steps_stay_too_fast(const Situation& at) {
  const Count& most = at.progress.pace().most();
  if (rate_since_ && net::Time(most.at_ns() - rate_since_->most.at_ns()) < kWatchRate) return false;
  const std::optional<Sample> before = std::exchange(rate_since_, Sample{at.now, most});
  return before && most.steps() > before->most.steps() &&
         step_between(before->most, most) < kShortestLastingStep;
}

// The time that the others go on for may yet show that a rank with fewer steps just finished early.
bool ScheduleChooser::one_has_ended_apart(const Situation& at, uint64_t unsettled, bool& wait) {
  const wire::Pace& pace = at.progress.pace();
  const Count& fewest = pace.fewest_ended();
  // One that was killed might have gone on to the same count.
  const bool count_tells =
      !fewest.died() || are_coupled(pace, fewest) || has_left_steps(pace, fewest);
  // One long step makes the usual one long for a while, so the leader's earlier and later steps
  // count too.
  Count most = pace.most();
  if (most.usual_step_ns() > 0) {
    quickest_step_ = std::min(quickest_step_, net::Time(most.usual_step_ns()));
    most.set_usual_step_ns(quickest_step_.count());
  }
  if (after_end_ && after_end_->fewest != fewest.steps()) after_end_.reset();
  if (!after_end_ && pace.has_fewest_ended()) after_end_ = {at.now, most, fewest.steps()};
  if (after_end_ && most.steps() > after_end_->most.steps()) {
    const net::Time measured = step_between(after_end_->most, most);
    most.set_usual_step_ns(std::min(most.usual_step_ns(), measured.count()));
  }
  if (!pace.has_fewest_ended() || !count_tells || fewest.steps() + unsettled < most.steps() ||
      !is_ahead(most, fewest, unsettled)) {
    ended_apart_since_.reset();
    return false;
  }
  if (!ended_apart_since_) ended_apart_since_ = at.now;
  wait = !at.run_is_over && is_watching(*ended_apart_since_, at, unsettled);
  return !wait;
}

// Processes with equal steps also drift apart, if they never wait for each other. Then the clock
// would show them all as busy, and only their steps tell the slow ones.
bool ScheduleChooser::steps_have_parted(const Situation& at, uint64_t unsettled, bool& wait) {
  const wire::Pace& pace = at.progress.pace();
  const Count& most = pace.most();
  const Count& fewest = pace.fewest_running();
  const bool runs_apart = pace.has_fewest_running() && is_ahead(most, fewest, unsettled);
  if (at.run_is_over) return runs_apart && has_left_steps(pace, fewest);
  if (!runs_apart) {
    apart_since_.reset();
    look_ = Look::kFirst;
    return false;
  }
  if (look_ == Look::kAwaitsStep && fewest.steps() > apart_sample_.fewest) {
    look_ = Look::kSecond;
    apart_since_.reset();
  }
  if (!apart_since_ || at.now - apart_sample_.at > kLeadMemory) {
    apart_sample_ = {at.now, most, fewest.steps()};
  }
  if (!apart_since_) apart_since_ = at.now;

  if (is_watching(*apart_since_, at, unsettled)) {
    wait = true;
    return false;
  }
  if (most.steps() - fewest.steps() > at.progress.ring_rows() / 2) return true;

  const uint64_t gained = most.steps() - std::min(most.steps(), apart_sample_.most.steps());
  const uint64_t followed = fewest.steps() - std::min(fewest.steps(), apart_sample_.fewest);
  const uint64_t lead = most.steps() - fewest.steps();
  const bool is_far = lead >= kBlockSteps && net::Time(most.usual_step_ns()) >= kFarLead / lead;
  const bool lead_grows = gained >= followed + kLeastLead &&
                          (is_far || (gained - followed) * kStepsForEachOfLead >= gained);
  if (!lead_grows && !is_far && followed >= kLeastLead * kStepsForEachOfLead) look_ = Look::kFirst;
  if (!lead_grows || has_left_steps(pace, fewest)) return lead_grows;
  // One that stands still after some steps is slow in one of them, which is what steps are for.
  if (followed == 0 || !are_coupled(pace, fewest)) return false;
  if (look_ == Look::kSecond || !one_step_explains(gained - followed, most, fewest)) return true;
  look_ = Look::kAwaitsStep;
  apart_since_ = at.now;
  apart_sample_ = {at.now, most, fewest.steps()};
  wait = true;
  return false;
}

bool ScheduleChooser::steps_have_ceased(const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (!pace.stepless()) stepless_since_.reset();
  if (pace.stepless() && !stepless_since_) stepless_since_ = at.now;
  if (!pace.slow_tail()) slow_tail_since_.reset();
  if (pace.slow_tail() && !slow_tail_since_) slow_tail_since_ = at.now;
  if (!pace.has_regions()) return false;
  if (at.run_is_over) return pace.most().steps() == 0 || has_tail(pace);
  // A step that was suspended looks like a slow tail, but only for the rest of it.
  if (slow_tail_since_ && at.now - *slow_tail_since_ >= kPatienceWithNextStep / 2 &&
      net::Time(pace.fewest_running().at_ns() - pace.last_step_end_ns()) >= kPatienceWithNextStep)
    return true;
  return (pace.long_tail() && !pace.busy()) ||
         (stepless_since_ && (pace.crowded() || at.now - *stepless_since_ >= kWatchStepless));
}

ScheduleChooser::Advice ScheduleChooser::advise_on_clock(const Schedule& schedule,
                                                         const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (pace.leaving_rows_end() > at.settled && !at.run_is_over)
    return {{}, pace.leaving_rows_end(), true};
  const uint32_t least = least_level(schedule, at);
  const uint32_t level = std::max(pace.tick_level(), least);
  const bool all_heard = at.progress.silent() == 0;
  const bool is_worth_asking = least > schedule.least_tick_level && (all_heard || !at.run_is_over);
  if (pace.tick_level() > schedule.tick_level || is_worth_asking) {
    if (!all_heard && !at.gives_up_on_rows && !pace.takes_tail_away()) return {{}, at.settled};
    return {clock_from(schedule, at, std::max(level, schedule.tick_level))};
  }
  if (!all_heard || at.run_is_over) return {};
  if (least < schedule.least_tick_level) {
    asked_for_shorter_ = true;
    return {clock_from(schedule, at, schedule.tick_level)};
  }
  const uint32_t levels = asked_for_shorter_ ? 1 : kLevelsToShorten;
  if (level + levels <= schedule.tick_level) return {clock_from(schedule, at, level)};
  const bool would_shorten =
      std::max(pace.latest_tick_level(), least) + levels <= schedule.tick_level;
  // Longer ticks make fewer of the same time, so a full block might never come to free the rings.
  // Nor can they shorten until the long ones are saved.
  if ((pace.crowded() || would_shorten) && pace.released() >= at.settled)
    return {{}, UINT64_MAX, !at.is_hurrying};

  // The ticks so far are saved before the way back: then again if the rings were
  // so full that the latest steps were merged.
  const bool is_common = steps_are_common_again(at);
  const int hurries = is_common && pace.too_fast() ? kMostHurries : is_common;
  if (hurries == 0) hurries_ = 0;
  const uint64_t whole_end = std::min(at.progress.complete(), at.progress.recorded());
  if (hurries_ < hurries && !at.is_hurrying && (hurries_ == 0 || whole_end > at.settled)) {
    ++hurries_;
    return {.change = {}, .hurry = true};
  }

  // Each process has ended a step since the last tick, and none has gone past `steps`.
  const Mark begin = schedule.mark_of(at.settled);
  const uint64_t steps = pace.most().steps();
  if (!is_common || at.is_hurrying || pace.last_step_end_ns() <= begin.ns ||
      steps <= begin.own_steps || pace.too_fast()) {
    return {};
  }
  returns_ = std::min(returns_ + 1, kMostDoublings);
  return {Schedule{.kind = Schedule::Kind::kBackToSteps,
                   .first_step = at.settled,
                   .begin = begin,
                   .first_end = {steps, 0},
                   .tick_level = schedule.tick_level}};
}

bool ScheduleChooser::steps_are_common_again(const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  const Count& most = pace.most();
  const Count& fewest = pace.fewest_running();
  const Sample now{at.now, most, fewest.steps()};
  if (pace.wants_clock() || pace.long_tail() || !pace.has_fewest_running() || fewest.steps() == 0) {
    common_since_.reset();
    return false;
  }
  if (!common_since_ || most.steps() < common_since_->most.steps()) common_since_ = now;
  if (most.steps() < common_since_->most.steps() + kLeastLead) return false;

  // The leader's count may be the newer one.
  const net::Time step = step_between(common_since_->most, most);
  const net::Time later(std::max<int64_t>(most.at_ns() - fewest.at_ns(), 0));
  if (step < kShortestStepToReturnTo ||
      most.steps() > fewest.steps() + 1 + static_cast<uint64_t>(2 * later / step)) {
    common_since_ = now;
    return false;
  }
  return at.now - common_since_->at >= kWatchCommonSteps * (1 << returns_);
}

uint32_t ScheduleChooser::least_level(const Schedule& schedule, const Situation& at) const {
  uint32_t level = budget_level_.value_or(schedule.least_tick_level);
  while (at.ranks * (1s / 1ns) > kMostRowsASecond * tick_ns_at(level)) ++level;
  const int64_t age_ns = at.progress.pace().sent_ns() - at.progress.pace().opened_ns();
  while (level < kUsualTickLevel && at.ranks * (1s / 1ns) > kQuietRowsASecond * tick_ns_at(level) &&
         tick_ns_at(level + 1) * kTicksOfAge <= age_ns)
    ++level;
  return level;
}

// Processes end the last settled step at different times, so the first tick waits for them all.
Schedule ScheduleChooser::clock_from(const Schedule& schedule, const Situation& at,
                                     uint32_t level) const {
  const wire::Pace& pace = at.progress.pace();
  Schedule clock{.kind = Schedule::Kind::kClock,
                 .first_step = at.settled,
                 .begin = schedule.mark_of(at.settled),
                 .first_end = {},
                 .least_tick_level = least_level(schedule, at)};
  clock.tick_level = std::max(level, clock.least_tick_level);
  // The ledger speaks for the ranks that are silent.
  const int64_t settled_ns = at.settled == 0
                                 ? pace.opened_ns()
                                 : std::max(pace.unreleased_ns(), pace.opened_ns() + at.elapsed_ns);
  // After a gap, a count that some have not reached marks no place in their time. So the gap goes
  // on to one moment for all.
  const Mark saved = schedule.mark_of(at.saved_through);
  if (!schedule.by_clock() && saved.own_steps < clock.begin.own_steps &&
      !have_all_reached(clock.begin.own_steps, at.progress)) {
    clock.begin = {saved.own_steps, tick_end(std::max(settled_ns, saved.ns), clock.tick_level)};
  }
  // A piece that reached over the gap's end would take its part of the first tick with it.
  if (clock.begin.ns != 0 && at.saved_through < at.settled)
    clock.begin.ns = tick_end(clock.begin.ns - 1, clock.tick_level);
  const int64_t from_ns = clock.begin.ns != 0 ? clock.begin.ns : settled_ns;
  clock.first_end = {clock.begin.own_steps, tick_end(from_ns, clock.tick_level)};
  return clock;
}

}  // namespace laggard::tree
