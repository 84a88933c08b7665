#include "tree/root/schedule_keeper.h"

#include "model/check.h"

namespace laggard::tree {

void ScheduleKeeper::note_ledger(const format::Ledger& ledger) {
  wire::Schedule saved;
  LAGGARD_CHECK(saved.ParseFromString(ledger.cut()));
  saved_schedule_ = schedule_of(saved);
  elapsed_ns_ = static_cast<int64_t>(ledger.elapsed_us()) * 1000;
}

const Advice& ScheduleKeeper::review(Situation at) {
  at.elapsed_ns = elapsed_ns_;
  at.saved_schedule = saved_schedule_;
  at.budget_level = budget_level_;
  advice_ = advise(schedule_, at);
  if (advice_.change) {
    LAGGARD_CHECK(advice_.change->first_step == at.settled || advice_.change == saved_schedule_);
    schedule_ = *advice_.change;
  }
  return advice_;
}

}  // namespace laggard::tree
