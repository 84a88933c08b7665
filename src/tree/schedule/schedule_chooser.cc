#include "tree/schedule/schedule_chooser.h"

#include <algorithm>

#include "model/limits.h"
#include "tree/schedule/steps_or_ticks.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// From its start. A run of 32,768 ranks then has the usual ticks at once.
constexpr int64_t kMostRowsASecond = 30'000;
// A row takes about 3 µs from a core of its agent and its leaf, and a block 10 ms besides. So ticks
// grow until a run makes only this many rows a second, or they are of the usual length,
constexpr int64_t kQuietRowsASecond = 200;
// but a short run still gets this many of them.
constexpr int64_t kLeastTicksOfARun = 32;
// Shorter ticks are worth a short block only if they are so many levels shorter.
constexpr uint32_t kLevelsWorthABlock = 2;
// If the budget has no room for a short block, the window that leads back to steps takes in up to
// this much of ticks that are whole.
constexpr net::Time kMostLeadingBack = 2 * kBeat;
// A leaf holds two blocks, and longer ticks take a few beats to reach it.
constexpr uint64_t kMostStandbyTicks = uint64_t{2} * kBlockSteps - 4;
// Deaths cut single steps short. A longer gap may go on, and is not worth trying step by step.
constexpr uint64_t kMostStepsCutShort = 4;

// The floor that the root asks of the recorders. They cut longer ticks when they must.
uint32_t least_level(const Schedule& schedule, const Situation& at) {
  uint32_t level = at.budget_level.value_or(schedule.least_tick_level);
  while (at.ranks * (1s / 1ns) > kMostRowsASecond * tick_ns_at(level)) ++level;
  const int64_t age_ns = at.progress.pace().sent_ns() - at.progress.pace().opened_ns();
  while (level < kUsualTickLevel && at.ranks * (1s / 1ns) > kQuietRowsASecond * tick_ns_at(level) &&
         tick_ns_at(level + 1) * kLeastTicksOfARun <= age_ns)
    ++level;
  return level;
}

// Processes end the last settled step at different times, so the first tick waits for them all.
Schedule ticks_from_here(const Schedule& schedule, const Situation& at, uint32_t level) {
  const wire::Pace& pace = at.progress.pace();
  Schedule clock{.kind = Schedule::Kind::kClock,
                 .first_step = at.settled,
                 .begin = schedule.mark_of(at.settled),
                 .first_end = {},
                 .least_tick_level = least_level(schedule, at),
                 .returns = schedule.returns};
  clock.tick_level = std::max(level, clock.least_tick_level);
  // The ledger speaks for the ranks that are silent.
  const int64_t settled_ns = at.settled == 0
                                 ? pace.opened_ns()
                                 : std::max(pace.unreleased_ns(), pace.opened_ns() + at.elapsed_ns);
  // After a gap, its count marks no place in the time of a process that has not reached it, or
  // whose full ring has merged that step with others. So the gap goes on to one moment for all.
  const Mark saved = schedule.mark_of(at.saved_through);
  if (!schedule.by_clock() && saved.own_steps < clock.begin.own_steps) {
    clock.begin = {saved.own_steps,
                   tick_end(std::max({settled_ns, saved.ns, at.gap_reaches_ns}), clock.tick_level)};
  }
  // A piece that reached over the gap's end would take its part of the first tick with it.
  if (clock.begin.ns != 0 && at.saved_through < at.settled)
    clock.begin.ns = tick_end(clock.begin.ns - 1, clock.tick_level);
  // A first tick that is not settled yet may hold the ends of several longer ones.
  const bool keeps_first = schedule.by_clock() && schedule.first_step == at.settled;
  const int64_t from_ns = clock.begin.ns != 0 ? clock.begin.ns
                          : keeps_first       ? std::max(settled_ns, schedule.first_end.ns - 1)
                                              : settled_ns;
  clock.first_end = {clock.begin.own_steps, tick_end(from_ns, clock.tick_level)};
  return clock;
}

// The first window reaches from the last tick to the end of so many of the program's steps.
Schedule steps_from_here(const Schedule& schedule, const Situation& at, uint64_t steps) {
  return {.kind = Schedule::Kind::kBackToSteps,
          .first_step = at.settled,
          .begin = schedule.mark_of(at.settled),
          .first_end = {steps, 0},
          .tick_level = schedule.tick_level,
          .returns = schedule.returns + 1};
}

// A process that has no ticks may be heard only after the run has turned to them. None can have
// been saved without it, so the change is taken back, unless some have been given up.
Advice insist_on_steps(const Schedule& schedule, const Situation& at) {
  if (!schedule.by_clock()) return {};
  if (!at.saved_schedule.by_clock()) return {at.saved_schedule};
  const uint64_t steps =
      std::max(at.progress.pace().most().steps(), schedule.mark_of(at.settled).own_steps);
  return {steps_from_here(schedule, at, steps + 1)};
}

bool has_next_step(const Situation& at) {
  const wire::Progress& progress = at.progress;
  return progress.silent() == 0 && !progress.pace().too_fast() && !at.owes_ticks &&
         progress.dropped_until() <= at.settled &&
         std::min(progress.complete(), progress.recorded()) > at.settled;
}

// Only the rings know where the settled steps end, and say so once they have freed them.
Advice turn_to_ticks(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (pace.has_released() && pace.released() < at.settled)
    return {.save_below = at.settled, .will_change = true};
  // Straight after a gap they would lengthen it, by all that some processes are ahead.
  if (const uint64_t gap = at.settled - at.saved_through;
      gap > 0 && gap <= kMostStepsCutShort && has_next_step(at))
    return {.save_below = at.settled + 1, .hurry = true, .will_change = true};
  return {ticks_from_here(schedule, at, pace.tick_level())};
}

// A change of kind makes the leaves ask for all rows again, so it waits for silent ranks if it can.
Advice advise_on_steps(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (pace.wants_clock() || pace.too_fast() || at.owes_ticks) return turn_to_ticks(schedule, at);
  if (at.progress.silent() > 0 && !at.gives_up_on_rows) return {};
  switch (judge_steps(at.progress, schedule.mark_of(at.settled).own_steps, at.run_is_over)) {
    case Verdict::kSteps:
      return {};
    case Verdict::kUndecided:
      return {.save_below = at.settled};
    case Verdict::kTicks:
      break;
    case Verdict::kTicksAfterMarkedSteps: {
      uint64_t steps = pace.stepless() ? pace.steps_of_stepless() : pace.most().steps();
      if (pace.has_fewest_running()) steps = std::min(steps, pace.fewest_running().steps());
      if (const uint64_t marked = schedule.steps_at({steps, 0}); marked > at.settled)
        return {.save_below = marked, .hurry = true, .will_change = true};
    }
  }
  return turn_to_ticks(schedule, at);
}

// The ticks before the way back are saved first. Their rows may come seconds late, as when they
// wait for their functions' names.
Advice go_back_at(Mark way_back, const Schedule& schedule, const Situation& at) {
  const uint64_t ticks_end = schedule.steps_at({0, way_back.ns - 1});
  if (at.settled >= ticks_end) return {steps_from_here(schedule, at, way_back.own_steps)};
  return {.save_below = ticks_end,
          .hurry = at.progress.complete() >= ticks_end,
          .will_change = at.progress.recorded() >= ticks_end,
          .way_back = way_back};
}

// Each process must have ended a step since the last tick, with none merged.
Advice return_to_steps(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (at.is_hurrying || pace.released() < at.settled) return {};
  const Mark begin = schedule.mark_of(at.settled);
  const uint64_t whole_end = std::min(at.progress.complete(), at.progress.recorded());
  const bool has_ticks_to_save =
      whole_end > at.settled + 1 + kMostLeadingBack / net::Time(tick_ns_at(schedule.tick_level));
  if ((has_ticks_to_save && at.is_in_debt) || pace.too_fast()) return {.hurry = !at.is_in_debt};
  if (pace.last_step_end_ns() <= begin.ns || pace.most().steps() <= begin.own_steps) return {};
  if (at.is_in_debt) return {steps_from_here(schedule, at, pace.most().steps())};
  return go_back_at({pace.most().steps(), pace.last_step_end_ns()}, schedule, at);
}

// A ring that was not heard when the ticks after a gap were chosen may have freed later time with
// that gap. Then the gap lasts until that ring's time begins.
std::optional<Schedule> after_freed_time(const Schedule& schedule, const Situation& at) {
  const bool follows_gap_in_steps = schedule.first_step == at.settled &&
                                    at.saved_through < at.settled && !at.saved_schedule.by_clock();
  if (!follows_gap_in_steps || schedule.begin.ns == 0 || at.progress.freed_until() <= at.settled)
    return std::nullopt;
  Schedule later = schedule;
  later.begin = schedule.mark_of(at.progress.freed_until());
  later.first_end = schedule.mark_of(at.progress.freed_until() + 1);
  return later;
}

// Ticks are as long as the longest that a recorder has cut since the settled ones, or the floor.
// Leaves add their rows up to longer ones, so that waits for nobody. Shorter ones are cut anew.
Advice advise_on_ticks(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  const uint32_t least = least_level(schedule, at);
  const uint32_t level = std::max(pace.tick_level(), least);
  const bool all_heard = at.progress.silent() == 0;
  if (const auto later = after_freed_time(schedule, at)) return {later};
  if (pace.tick_level() > schedule.tick_level ||
      (least > schedule.least_tick_level && (all_heard || !at.run_is_over)))
    return {ticks_from_here(schedule, at, std::max(level, schedule.tick_level))};
  if (at.way_back && all_heard && !pace.too_fast()) return go_back_at(*at.way_back, schedule, at);
  if (!all_heard || at.run_is_over) return {};
  if (least < schedule.least_tick_level || level < schedule.tick_level)
    return {ticks_from_here(schedule, at, level)};
  if (are_steps_common_again(at.progress, schedule.returns)) return return_to_steps(schedule, at);
  // Longer ticks make fewer of the same time, so a full block might never come to free the rings.
  // Nor can they shorten until the long ones are saved.
  const bool would_shorten =
      std::max(pace.latest_tick_level(), least) + kLevelsWorthABlock <= schedule.tick_level;
  return {.hurry = (pace.crowded() || would_shorten) && pace.released() >= at.settled &&
                   !at.is_hurrying};
}

}  // namespace

std::optional<Schedule> standby_ticks(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  const bool awaits_step =
      !schedule.by_clock() &&
      (pace.fewest_running().is_off_steps() || pace.fewest_running().is_overdue()) &&
      net::Time(pace.fewest_running().at_ns() - pace.last_step_end_ns()) >= 2 * kBeat;
  if (!awaits_step || !pace.has_regions() || pace.released() < at.settled) return std::nullopt;
  Schedule ticks = ticks_from_here(schedule, at, std::max(pace.tick_level(), kUsualTickLevel));
  while (ticks.steps_at({0, pace.sent_ns()}) > at.settled + kMostStandbyTicks &&
         ticks.tick_level + 1 < kTickLevels)
    ticks = ticks_from_here(schedule, at, ticks.tick_level + 1);
  return ticks;
}

Advice advise(const Schedule& schedule, const Situation& at) {
  const wire::Pace& pace = at.progress.pace();
  if (pace.keeps_steps()) return insist_on_steps(schedule, at);
  if (!pace.has_most()) return {};
  return schedule.by_clock() ? advise_on_ticks(schedule, at) : advise_on_steps(schedule, at);
}

}  // namespace laggard::tree
