// Holds the run's schedule for the root, from one block's boundary to the next. A schedule needs no
// record of its own: it counts once a block that was cut by it is saved. One thread.
#pragma once

#include <string>

#include "tree/root/standing.h"
#include "tree/schedule/pace.h"
#include "tree/schedule/schedule_chooser.h"

namespace laggard::tree {

class ScheduleKeeper {
 public:
  // With each record.
  void note_ledger(const format::Ledger& ledger);
  // For a new root: the schedule that the last saved record was cut by.
  void resume() { schedule_ = saved_schedule_; }
  // If the record that had it is lost.
  void resume_with(const Schedule& schedule) { schedule_ = schedule; }
  // Follows the advice for that situation, of which it fills in what the ledger and the budget say.
  const Advice& review(Situation at);

  // The budget cannot hold the present ticks, even in the widest window.
  void lengthen_ticks() { budget_level_ = std::min(schedule_.tick_level + 1, kTickLevels - 1); }
  // It can hold shorter ones than it last asked for.
  void shorten_ticks() { budget_level_ = std::max(schedule_.least_tick_level, 1U) - 1; }

  const Schedule& schedule() const { return schedule_; }
  std::string cut_for_ledger() const { return to_wire(schedule_).SerializeAsString(); }
  // As of the last review.
  const Advice& advice() const { return advice_; }

 private:
  Schedule schedule_;
  Schedule saved_schedule_;
  int64_t elapsed_ns_ = 0;
  std::optional<uint32_t> budget_level_;  // Until it changes, the schedule has it.
  Advice advice_;
};

}  // namespace laggard::tree
