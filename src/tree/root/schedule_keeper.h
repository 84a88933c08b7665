// Holds the run's schedule for the root, from one block's boundary to the next. A schedule needs no
// record of its own: it counts once a block that was cut by it is saved.
//
// Most changes ask for all unsettled rows again, which a lost host cannot answer. So the schedule
// before stays as a *fallback*, and if some rank stays silent, the run goes back to it for as long
// as it takes to save the steps that were whole. While the run waits for a step that may never
// come, the fallback is a *standby* of ticks, which is used only if rows are about to be given up.
// Last of all, it tries any schedule that a leaf *offers* for the sake of a sealed copy.
// One thread.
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
  // For a new root. It goes on with its predecessor's schedule if that begins with the unsettled
  // steps, since the leaves' rows are cut by it, and else with that of the last saved record.
  void resume(const wire::Plan& known, uint64_t settled);
  // If the record that had it is lost.
  void resume_with(const Schedule& schedule) { schedule_ = schedule; }
  // Follows the advice for that situation, of which it fills in what the ledger and the budget say.
  const Advice& review(Situation at, net::Time now);
  // The next step of the fallback is not whole after all.
  void end_rescue() { rescue_.reset(); }
  // Sets the schedule and its fallback.
  void write_to(wire::Plan& plan) const;
  bool has_standby() const { return fallback_ && fallback_->is_standby; }
  // Whether an offer was taken, and ranks have been silent since. They have had their time.
  bool follows_offer() const { return follows_offer_; }
  bool has_standby_of(const wire::Plan& plan) const;

  // The budget cannot hold the present ticks, even in the widest window.
  void lengthen_ticks() { budget_level_ = std::min(schedule_.tick_level + 1, kTickLevels - 1); }
  // It can hold shorter ones than it last asked for.
  void shorten_ticks(uint32_t halvings) {
    budget_level_ = std::max(schedule_.least_tick_level, halvings) - halvings;
  }

  const Schedule& schedule() const { return schedule_; }
  std::string cut_for_ledger() const { return to_wire(schedule_).SerializeAsString(); }
  // As of the last review.
  const Advice& advice() const { return advice_; }

 private:
  // As in the plan.
  struct Fallback {
    Schedule schedule;
    uint64_t first_step = 0;
    uint64_t whole_end = 0;
    bool is_standby = false;
  };
  // The run has fallen back, and saves the steps that were whole.
  struct Rescue {
    uint64_t whole_end = 0;
    net::Time until{};  // Rows that have not come by then are waited for no longer.
    std::optional<Schedule> if_in_vain;  // To return to, if nothing gets saved.
  };

  bool has_more_in_standby(const Situation& at) const;
  bool must_keep_standby(const Situation& at);
  void review_standby(const Situation& at, net::Time now);
  std::optional<Schedule> offered(const Situation& at) const;
  Advice choose(const Situation& at, net::Time now);
  void change_to(const Schedule& next, const Situation& at);

  std::optional<Fallback> fallback_;
  std::optional<net::Time> held_up_since_;  // By ranks that have sent no row of this schedule.
  std::optional<Rescue> rescue_;
  bool owes_ticks_ = false;
  bool some_keep_steps_ = false;
  bool ticks_were_refused_ = false;  // By such a rank, since the last record.
  Schedule schedule_;
  Schedule saved_schedule_;
  std::optional<int64_t> steps_resumed_ns_;  // On the run's clock, beside a standby that has more.
  int64_t standby_is_sent_ns_ = 0;  // An agent that reports from then on has sent the standby.
  std::optional<uint64_t> fell_back_at_;      // If the last change was to the fallback.
  std::optional<uint64_t> tried_standby_at_;  // Where the run last fell back to a standby.
  std::optional<uint64_t> tried_offer_at_;
  std::optional<Fallback> spent_offer_;  // The last that was taken, and where its rows ended.
  bool follows_offer_ = false;
  int64_t elapsed_ns_ = 0;
  int64_t gap_reaches_ns_ = 0;
  std::optional<uint32_t> budget_level_;  // Until it changes, the schedule has it.
  Advice advice_;
};

}  // namespace laggard::tree
