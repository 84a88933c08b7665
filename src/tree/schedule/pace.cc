#include "tree/schedule/pace.h"

#include <algorithm>

#include "format/process_facts.h"
#include "model/limits.h"

namespace laggard::tree {
namespace {

// Only answers to the latest question count.
void join_unsettled(wire::Pace::Unsettled& into, const wire::Pace::Unsettled& other) {
  if (other.asked_ns() != into.asked_ns()) {
    if (other.asked_ns() > into.asked_ns()) into = other;
    return;
  }
  into.set_first_step(std::min(into.first_step(), other.first_step()));
  into.set_ranks(into.ranks() + other.ranks());
  Endings times = format::from_message(into.times(), kMaxRanks);
  times.add(format::from_message(other.times(), kMaxRanks));
  *into.mutable_times() = format::to_message(times);
}

}  // namespace

wire::Schedule to_wire(const Schedule& schedule) {
  wire::Schedule message;
  if (schedule.kind == Schedule::Kind::kSteps) return message;
  message.set_kind(static_cast<uint32_t>(schedule.kind));
  message.set_first_step(schedule.first_step);
  message.set_begin_steps(schedule.begin.own_steps);
  message.set_begin_ns(schedule.begin.ns);
  message.set_first_end_steps(schedule.first_end.own_steps);
  message.set_first_end_ns(schedule.first_end.ns);
  message.set_tick_level(schedule.tick_level);
  message.set_least_tick_level(schedule.least_tick_level);
  message.set_returns(schedule.returns);
  return message;
}

Schedule schedule_of(const wire::Schedule& message) {
  const auto kind = static_cast<Schedule::Kind>(message.kind());
  if (kind != Schedule::Kind::kClock && kind != Schedule::Kind::kBackToSteps) return {};
  return {.kind = kind,
          .first_step = message.first_step(),
          .begin = {message.begin_steps(), message.begin_ns()},
          .first_end = {message.first_end_steps(), std::max<int64_t>(message.first_end_ns(), 0)},
          .tick_level = std::min(message.tick_level(), kTickLevels - 1),
          .least_tick_level = std::min(message.least_tick_level(), kTickLevels - 1),
          .returns = message.returns()};
}

bool adds_up_to(const Schedule& shorter, const Schedule& longer) {
  return shorter.by_clock() && longer.by_clock() && longer.tick_level >= shorter.tick_level &&
         longer.first_step >= shorter.first_step &&
         longer.begin == shorter.mark_of(longer.first_step) &&
         longer.first_end == shorter.mark_of(shorter.steps_at(longer.first_end)) &&
         shorter.steps_at(longer.first_end) > longer.first_step;
}

void join_pace(wire::Pace& into, const wire::Pace& other) {
  into.set_keeps_steps(into.keeps_steps() || other.keeps_steps());
  into.set_own_sum_steps(std::max(into.own_sum_steps(), other.own_sum_steps()));
  into.set_sent_ns(std::max(into.sent_ns(), other.sent_ns()));
  if (other.has_ended_ns()) into.set_ended_ns(std::max(into.ended_ns(), other.ended_ns()));
  if (other.has_stepped_ns() && (!into.has_stepped_ns() || other.stepped_ns() < into.stepped_ns()))
    into.set_stepped_ns(other.stepped_ns());
  if (other.has_released() && (!into.has_released() || other.released() < into.released()))
    into.set_released(other.released());
  if (other.has_unsettled()) join_unsettled(*into.mutable_unsettled(), other.unsettled());
  if (!other.has_most()) return;

  // Among equal counts, those that show the widest difference in pace.
  const auto order = [](const wire::Pace::Count& count) {
    return std::pair(count.steps(), -count.at_ns());
  };
  into.set_opened_ns(into.has_most() ? std::min(into.opened_ns(), other.opened_ns())
                                     : other.opened_ns());
  if (!into.has_most() || order(other.most()) > order(into.most())) {
    *into.mutable_most() = other.most();
  }
  if (other.has_fewest_running() &&
      (!into.has_fewest_running() || other.steady_for_ns() < into.steady_for_ns()))
    into.set_steady_for_ns(other.steady_for_ns());
  if (other.has_fewest_running() &&
      (!into.has_fewest_running() ||
       order(other.fewest_running()) < order(into.fewest_running()))) {
    *into.mutable_fewest_running() = other.fewest_running();
  }
  if (other.has_fewest_ended() &&
      (!into.has_fewest_ended() || order(other.fewest_ended()) < order(into.fewest_ended()))) {
    *into.mutable_fewest_ended() = other.fewest_ended();
  }
  if (other.has_last_step_end_ns() &&
      (!into.has_last_step_end_ns() || other.last_step_end_ns() < into.last_step_end_ns())) {
    into.set_last_step_end_ns(other.last_step_end_ns());
  }

  if (other.stepless() &&
      (!into.stepless() || other.steps_of_stepless() < into.steps_of_stepless()))
    into.set_steps_of_stepless(other.steps_of_stepless());
  if (other.has_only_slow_starts() && (!into.has_only_slow_starts() || into.only_slow_starts()))
    into.set_only_slow_starts(other.only_slow_starts());
  into.set_wants_clock(into.wants_clock() || other.wants_clock());
  into.set_too_fast(into.too_fast() || other.too_fast());
  into.set_lasts_too_fast(into.lasts_too_fast() || other.lasts_too_fast());
  into.set_crowded(into.crowded() || other.crowded());
  into.set_latest_tick_level(std::max(into.latest_tick_level(), other.latest_tick_level()));
  into.set_never_waits(into.never_waits() || other.never_waits());
  into.set_has_regions(into.has_regions() || other.has_regions());
  into.set_busy(into.busy() || other.busy());
  into.set_stepless(into.stepless() || other.stepless());
  into.set_tick_level(std::max(into.tick_level(), other.tick_level()));
  into.set_unreleased_ns(std::max(into.unreleased_ns(), other.unreleased_ns()));
}

}  // namespace laggard::tree
