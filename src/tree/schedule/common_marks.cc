#include "tree/schedule/common_marks.h"

namespace laggard::tree {

std::optional<uint64_t> step_beginning_at(const Schedule& cut, Mark mark) {
  const uint64_t step = mark == cut.begin ? cut.first_step : cut.steps_at(mark);
  return cut.mark_of(step) == mark ? std::optional(step) : std::nullopt;
}

std::optional<uint64_t> first_unsettled_step(const Schedule& cut, const Plan& plan) {
  return step_beginning_at(cut, plan.schedule().mark_of(plan.released()));
}

bool may_yet_be_saved(const Schedule& cut, StepRange rows, const Plan& plan) {
  if (rows.count == 0 || plan.ended() || plan.released() == kNever) return false;
  if (const auto step = first_unsettled_step(cut, plan)) return *step < rows.end();
  // Ticks after a gap begin at a later mark, but a root may take that back until one is settled.
  const Schedule schedule = plan.schedule();
  if (plan.released() == schedule.first_step && rows.contains(plan.released())) return true;
  // Shorter ticks may yet end together with one of these.
  return cut.by_clock() && schedule.by_clock() &&
         cut.mark_of(rows.end()).ns > schedule.mark_of(plan.released()).ns;
}

// The program's own steps have the same numbers under every schedule that counts them.
Schedule continuing_with(const Schedule& cut, uint64_t step, const Plan& plan) {
  if (!cut.by_clock()) return cut;
  Schedule ticks = cut;
  ticks.first_step = plan.released();
  ticks.begin = cut.mark_of(step);
  ticks.first_end = cut.mark_of(step + 1);
  return ticks;
}

}  // namespace laggard::tree
