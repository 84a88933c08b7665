// Decides when the next block closes, how its steps are cut, and when to stop waiting for rows. One
// thread.
#pragma once

#include <deque>
#include <optional>

#include "net/node.h"
#include "tree/merge.h"
#include "tree/root/block_job.h"
#include "tree/run_settings.h"
#include "tree/schedule/pace.h"
#include "tree/schedule/schedule_chooser.h"

namespace laggard::tree {

class BlockClock {
 public:
  BlockClock(const RunSettings& settings, net::Time now)
      : settings_(settings),
        progress_(no_progress({0, 1})),
        moved_at_(now),
        stepped_at_(now),
        heard_holders_at_(now),
        active_at_(now) {}

  void observe(const wire::Progress& progress, net::Time now);
  // Nodes have moved, so rows may be late through no fault of their own.
  void restart_patience(net::Time now) { moved_at_ = restarted_at_ = now; }
  // A block took so long to save. Agents get no credit meanwhile, so their rows are not late.
  void discount_block(net::Time took, net::Time now) {
    moved_at_ = std::min(moved_at_ + took, now);
  }
  // This process was paused, so it does not know whether the program has hung either.
  void discount_pause(net::Time now) { moved_at_ = stepped_at_ = now; }
  // In a rest and just after it, progress may be a long beat old.
  void excuse_silence(bool is_excused) { is_excused_ = is_excused; }
  // A role is stopping. Of the steps below, those that are whole by the next beat are saved now.
  // A request is known by its step, and by when it was made on the run's clock.
  void ask_to_flush(uint64_t step, int64_t asked_ns, net::Time now);
  void end_run(net::Time now) { told_to_end_at_ = told_to_end_at_.value_or(now); }
  // Every step below is saved or marked as a gap.
  void settle(uint64_t steps);

  // With each record. `is_in_debt` if the budget's pace has no room to spare for another like it.
  void note_ledger(const format::Ledger& ledger, bool is_in_debt);
  // For a new root: the schedule that the last saved record was cut by.
  void resume() { schedule_ = saved_schedule_; }
  // For a new root too: all but so many ranks had ended while the others still saved steps.
  void resume_running(uint32_t ranks) { fewest_running_ = ranks; }
  // If the record that had it is lost.
  void resume_with(const Schedule& schedule) { schedule_ = schedule; }
  // Only between blocks. After a change of schedule, all progress is forgotten.
  void review_schedule(uint32_t ranks, net::Time now);
  const Schedule& schedule() const { return schedule_; }
  std::string cut_for_ledger() const { return to_wire(schedule_).SerializeAsString(); }

  // The budget has room for the next block only if it has so many steps, or any number if zero.
  void widen_to(uint64_t steps);
  // The pace has much room to spare.
  void allow_shorter_ticks();
  // The budget has no room for a block that a hang closes, until another has been saved.
  void put_off_hangs() { puts_off_hangs_ = true; }
  uint32_t widest_block_steps() const { return widest_block_steps_; }

  const wire::Progress& progress() const { return progress_; }
  std::optional<BlockOrder> due_block(net::Time now) const;
  // How many steps the next block has, unless something closes it early.
  uint64_t full_block_steps() const;
  // Whether all ranks are heard, and nothing will probably be due soon.
  bool is_calm(net::Time now) const;
  // Whether all ranks are heard, and nothing waits for their next rows.
  bool may_go_on_resting() const;
  // Whether the steps come steadily, and the next block is far enough.
  bool may_begin_rest(net::Time now) const;
  // Whether a tile that moved now would have its rows again well before they are needed.
  bool has_time_for_moves(net::Time now) const;
  // Whether no step will be recorded beyond progress().recorded().
  bool run_is_over(net::Time now) const;
  // The same, or it soon will be, and no rank that is heard has marked a step.
  bool is_time_for_last_cut(net::Time now) const;
  // Whether the steps after the settled ones are about to be cut in another way.
  bool schedule_will_change() const { return will_change_; }

 private:
  struct Sighting {
    uint64_t recorded;
    net::Time at;
  };

  void measure_pace(Sighting latest);
  bool is_hurrying() const;
  bool is_needed_soon() const;
  bool has_stalled(net::Time now) const;
  bool is_hung(net::Time now) const;
  net::Time date_of_ending(const wire::Progress& progress, net::Time now) const;
  void note_step(const wire::Pace& pace, net::Time now);
  // The most that a block can have.
  uint64_t most_block_steps() const;
  // The end of the steps that had been seen so many seconds ago.
  uint64_t seen_before(net::Time now, uint64_t seconds) const;
  // Of a full block, or of several if they are long overdue.
  uint64_t backlog_end(net::Time now) const;
  // The end of the steps that may wait no longer for their missing rows.
  uint64_t overdue_end(net::Time now) const;
  uint64_t past_deadline_end(net::Time now) const;
  bool gave_up_on_last_rows(net::Time now) const;

  const RunSettings settings_;
  uint32_t ranks_ = 1;
  ScheduleChooser chooser_;
  Schedule schedule_;
  Schedule saved_schedule_;
  uint64_t saved_through_ = 0;
  int64_t elapsed_ns_ = 0;
  uint64_t save_below_ = UINT64_MAX;
  uint64_t least_block_steps_ = 0;
  uint32_t widest_block_steps_ = 0;

  wire::Progress progress_;
  uint64_t settled_ = 0;
  uint64_t most_complete_ = 0;
  net::Time moved_at_;  // When rows last came, or could not.
  net::Time restarted_at_ = net::kAtOnce;
  net::Time returned_at_ = net::kAtOnce;  // A running rank, when none had been in touch.
  net::Time stepped_at_;                  // When the last whole step ended.
  net::Time longest_stall_{};             // That has ended.
  net::Time heard_holders_at_;            // When no silent rank last held the next step up.
  net::Time active_at_;  // When a running rank was last in touch, or none had ended.
  uint32_t fewest_running_ = UINT32_MAX;
  net::Time rank_ended_at_ = net::kAtOnce;
  net::Time heard_running_at_{};
  int64_t heard_running_ns_ = 0;  // When that word was sent.
  std::deque<Sighting> sightings_;
  std::optional<Sighting> paced_from_;  // About when the last block closed.
  net::Time step_time_{};               // Zero until it has been measured.
  uint64_t flush_through_ = 0;
  uint64_t hung_through_ = 0;  // Of the ticks before a hang.
  Sighting asked_to_flush_{0, {}};
  int64_t flush_asked_ns_ = 0;
  uint64_t held_up_end_ = 0;  // Of the steps that were recorded when the last outage ended.
  std::optional<net::Time> told_to_end_at_;

  bool is_in_debt_ = false;
  bool puts_off_hangs_ = false;
  bool will_change_ = false;
  bool has_stepped_ = false;
  bool is_excused_ = false;
  bool in_outage_ = false;  // A silent agent has held everything up for as long as a hang would.
};

}  // namespace laggard::tree
