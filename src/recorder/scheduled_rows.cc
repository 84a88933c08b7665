#include "recorder/scheduled_rows.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace laggard {

void ScheduledRows::follow(const Schedule& schedule, int64_t base_ns) {
  if (std::exchange(schedule_, schedule) != schedule) {
    last_span_is_empty_.reset();
    tail_.reset();
  }
  base_ns_ = base_ns;
}

Mark ScheduledRows::mark_of(uint64_t step) const {
  Mark mark = schedule_.mark_of(step);
  const bool is_timed = has_clock_ && mark.ns != 0 && !schedule_.is_own(step);
  if (!is_timed || __builtin_sub_overflow(mark.ns, base_ns_, &mark.ns))
    mark.ns = is_timed ? INT64_MAX : INT64_MIN;
  return mark;
}

// A tick that a death cuts short is whole, and a step is not.
uint64_t ScheduledRows::steps(ProcessState state, Mark known) {
  if (!has_clock_) known.ns = 0;  // Its segment can date its end, but has no ticks for that time.
  if (state == ProcessState::kRunning) return schedule_.steps_at(known);
  const bool keeps_last_span = state == ProcessState::kFinished || has_clock_;
  const uint64_t steps = schedule_.steps_of_ended(known, has_clock_, keeps_last_span);
  if (state != ProcessState::kFinished || !has_clock_ || steps <= schedule_.steps_at(known))
    return steps;
  // A process that finished just past a tick's end must not be present in the next with no time.
  if (!last_span_is_empty_) {
    last_span_is_empty_ =
        cutter_.ends_in_span_before(mark_of(steps - 1), tick_ns_at(schedule_.tick_level));
  }
  return steps - (*last_span_is_empty_ ? 1 : 0);
}

void ScheduledRows::read(uint64_t first, uint64_t end, size_t regions, std::string& rows) {
  for (uint64_t step = first; step < end; ++step) {
    const Mark begin = mark_of(step);
    if (schedule_.is_own(step)) {
      cutter_.cut_step(step, begin.own_steps, regions, rows);
    } else if (has_clock_) {
      const Mark next = mark_of(step + 1);
      cutter_.cut_span(
          step, begin,
          schedule_.by_clock() ? Mark{UINT64_MAX, next.ns} : Mark{next.own_steps, INT64_MAX},
          tick_ns_at(schedule_.tick_level), regions, rows);
    }
  }
}

// A row that is no step of the program takes a merged piece whole, with its part of the tail.
const ScheduledRows::Tail& ScheduledRows::tail(uint64_t steps) {
  if (tail_) return *tail_;
  Tail& tail = tail_.emplace(Tail{.ns = cutter_.time_after(mark_of(steps))});
  if (!has_clock_ || steps == 0 || !schedule_.is_own(steps - 1) ||
      !cutter_.lacks_start_of(mark_of(steps).own_steps))
    return tail;
  if (const auto start = pieces_.merged_after_last_step()) {
    tail.ns.resize(std::max(tail.ns.size(), start->size()));
    std::ranges::transform(*start, tail.ns, tail.ns.begin(), std::plus{});
    while (!tail.ns.empty() && tail.ns.back() == 0) tail.ns.pop_back();
  } else {
    tail.is_lost = true;
  }
  return tail;
}

}  // namespace laggard
