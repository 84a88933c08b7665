// Decides when the next block closes, and with which steps. It goes by what the other timers of the
// root say about hangs, late rows and stopping roles. One thread.
#pragma once

#include <optional>

#include "tree/root/block_job.h"
#include "tree/root/flush_wishes.h"
#include "tree/root/hang_watch.h"
#include "tree/root/patience.h"
#include "tree/root/schedule_keeper.h"
#include "tree/schedule/block_lengths.h"

namespace laggard::tree {

class BlockClock {
 public:
  BlockClock(const RunSettings& settings, net::Time now)
      : settings_(settings), patience_(settings, now), hangs_(now), lengths_(settings) {}

  const Standing& standing() const { return at_; }
  const wire::Progress& progress() const { return at_.progress; }
  Patience& patience() { return patience_; }
  const Patience& patience() const { return patience_; }
  HangWatch& hangs() { return hangs_; }
  const HangWatch& hangs() const { return hangs_; }
  ScheduleKeeper& keeper() { return keeper_; }
  const ScheduleKeeper& keeper() const { return keeper_; }
  FlushWishes& flush_wishes() { return flush_wishes_; }
  BlockLengths& lengths() { return lengths_; }
  void set_load(const AggregatorLoad& load) { load_ = load; }
  void set_has_late_rows(bool has_late_rows) { has_late_rows_ = has_late_rows; }
  void set_short_of_budget(bool is_short) { is_short_of_budget_ = is_short; }

  void observe(const wire::Progress& progress, net::Time now);
  void set_resting(bool is_resting) { at_.is_resting = is_resting; }
  void note_copies_under_way(net::Time now) { at_.copies_sought_at = now; }
  void note_stopping_aggregator(net::Time now) { heard_of_stop_at_ = now; }
  // `laggard run` kills the aggregators of a run that cannot end, without a request to stop.
  void set_supervised(bool is_supervised) { is_supervised_ = is_supervised; }
  // Of a host that is proven gone. What the leaves have of it is saved as soon as it holds all up.
  void set_awaits_last_rows(bool awaits) { awaits_last_rows_ = awaits; }
  // Every step below is saved or marked as a gap.
  void settle(uint64_t steps);
  // With each record. `is_in_debt` if the budget's pace has no room to spare for another like it.
  void note_ledger(const format::Ledger& ledger, bool is_in_debt);

  // Only between blocks. After a change of schedule, all progress is forgotten.
  void review_schedule(uint32_t ranks, net::Time now);
  const Schedule& schedule() const { return keeper_.schedule(); }

  // The budget has room for the next block only if it has so many steps, or any number if zero.
  void widen_to(uint64_t steps);
  // The pace has much room to spare.
  void allow_shorter_ticks(uint32_t halvings);
  // For a new root, with the length of its predecessor's last block. A root that goes deaf closes
  // one early, and the rest of that block's steps should not wait for a whole new one.
  void inherit_block(uint64_t steps) { in_outage_ = steps < full_block_steps(); }
  uint32_t widest_block_steps() const {
    return std::max(widest_block_steps_, lengths_.room_steps());
  }
  // How many steps the next block has, unless something closes it early.
  uint64_t full_block_steps() const;

  std::optional<BlockOrder> due_block(net::Time now) const;
  // The end of the overdue steps that are known to lack the rows of a silent rank, without a
  // census.
  uint64_t unheard_end(net::Time now) const;
  // Whether a block is to close early, as soon as its steps are whole.
  bool is_hurrying() const { return flush_wishes_.is_pending(at_) || hangs_.wants_ticks(at_); }
  bool run_is_over(net::Time now) const { return patience_.run_is_over(at_, now); }
  uint64_t overdue_end(net::Time now) const {
    return at_.awaits_rows(now) ? 0 : patience_.overdue_end(at_, full_block_steps(), now);
  }
  // A run is also over if all ranks have ended, though rows that they owe may be on their way.
  bool gives_up_last_rows(net::Time now) const {
    return patience_.gave_up_on_last_rows(at_.progress, now) ||
           (run_is_over(now) && overdue_end(now) > at_.settled);
  }
  // It is over or soon will be, and no rank that is heard has marked a step.
  bool is_time_for_last_cut(net::Time now) const;

 private:
  // Whether the leaves, with their copies of a silent host's rows, may soon be gone.
  bool copies_may_go(net::Time now) const;
  bool tracer_stops(net::Time now) const;
  void review_length();
  // The most that a block can have.
  uint64_t most_block_steps() const;
  // Of a full block, or of several if they are long overdue.
  uint64_t backlog_end(net::Time now) const;

  const RunSettings settings_;
  Standing at_;
  Patience patience_;
  HangWatch hangs_;
  FlushWishes flush_wishes_;
  ScheduleKeeper keeper_;
  BlockLengths lengths_;

  AggregatorLoad load_;
  bool has_late_rows_ = false;
  bool is_short_of_budget_ = false;
  bool is_supervised_ = false;
  bool awaits_last_rows_ = false;
  net::Time heard_of_stop_at_ = net::kAtOnce;
  uint64_t least_block_steps_ = 0;
  uint32_t widest_block_steps_ = 0;
  bool in_outage_ = false;    // A silent agent has held everything up for as long as a hang would.
  uint64_t held_up_end_ = 0;  // Of the steps that were recorded when the last outage ended.
};

}  // namespace laggard::tree
