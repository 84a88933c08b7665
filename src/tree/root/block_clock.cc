#include "tree/root/block_clock.h"

#include <algorithm>
#include <utility>

#include "tree/merge.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A leaf holds two blocks. With 40 regions, this many rows are 200 MB.
constexpr uint64_t kMostRowsInATile = 1'000'000;
// From the end of the ranks that are heard. `laggard run` gives the others 30 s.
constexpr net::Time kBeforeAbandonment = 20s;

// A ring must be able to hold one block while the next is recorded. One that is meant to last
// through an outage must do so even if that begins at a block's end.
uint32_t most_steps_in_rings(const wire::Progress& progress) {
  const uint32_t rows = progress.ring_rows();
  const bool is_for_outages = progress.may_drop() && rows >= kOutageSteps + 3 * kBlockSteps;
  return is_for_outages ? std::min(rows / 2, rows - kOutageSteps) : rows / 2;
}

}  // namespace

void BlockClock::observe(const wire::Progress& progress, net::Time now) {
  const wire::Progress& before = at_.progress;
  // Processes that go on after the run was told to end must not keep it open for ever. If they end
  // before it does, all their steps count.
  const bool cut_off = patience_.was_told_to_end_by(now - kLastRows) && before.silent() == 0 &&
                       progress.running() > 0;
  const uint64_t recorded = std::max(before.recorded(), cut_off ? 0 : progress.recorded());
  in_outage_ |= before.silent() > 0 && at_.most_whole > 0 && hangs_.has_stalled(at_, now) &&
                patience_.restarted_at() <= now - kHang;
  // The fastest rank's latest step may be a beat away from being whole.
  if (progress.silent() == 0 && std::exchange(in_outage_, false))
    held_up_end_ = recorded - std::min<uint64_t>(recorded, 1);

  const bool moves_on =
      std::min(progress.complete(), recorded) > std::max(at_.most_whole, at_.settled);
  if (moves_on) hangs_.note_step(at_, progress, now);
  patience_.observe(at_, progress, moves_on, now);
  if (progress.silent() > before.silent()) at_.copies_sought_at = now;
  if (recorded > before.recorded()) at_.sightings.note(recorded, now);

  const bool may_drop = before.may_drop() || progress.may_drop();  // A new leaf has yet to hear.
  at_.progress = progress;
  at_.progress.set_may_drop(may_drop);
  at_.progress.set_recorded(recorded);
  // The last blocks may be as wide as earlier ones.
  if (progress.ring_rows() == 0) at_.progress.set_ring_rows(progress.ended_ring_rows());
  if (progress.recorded() > recorded) at_.progress.set_died(true);  // So it ends as interrupted.
  at_.most_whole = std::max(at_.most_whole, at_.whole_end());
  flush_wishes_.observe(at_, full_block_steps(), now);
  const bool is_held_up = progress.silent() > 0 ? progress.silent_from() <= progress.complete()
                                                : now - patience_.moved_at() >= kSilence;
  if (awaits_last_rows_ && is_held_up) flush_wishes_.insist_on(at_.whole_end());
}

void BlockClock::settle(uint64_t steps) {
  at_.settled = steps;
  at_.sightings.settle(steps);
}

void BlockClock::note_ledger(const format::Ledger& ledger, bool is_in_debt) {
  keeper_.note_ledger(ledger);
  hangs_.note_record();
  at_.saved_through = ledger.saved_through();
  at_.is_in_debt = is_in_debt;
  settle(ledger.next_step());
}

void BlockClock::review_schedule(uint32_t ranks, net::Time now) {
  at_.ranks = ranks;
  review_length();
  const bool is_over = is_time_for_last_cut(now);
  const bool was_by_clock = schedule().by_clock();
  const Advice& advice =
      keeper_.review({.progress = at_.progress,
                      .settled = at_.settled,
                      .saved_through = at_.saved_through,
                      .ranks = ranks,
                      .most_whole = at_.most_whole,
                      .held_steps = uint64_t{2} * std::max(lengths_.room_steps(), kBlockSteps),
                      .run_is_over = is_over,
                      .gives_up_on_rows = is_over || overdue_end(now) > at_.settled,
                      .has_waited_out = overdue_end(now) > at_.settled || gives_up_last_rows(now),
                      .is_in_debt = at_.is_in_debt,
                      .is_hurrying = is_hurrying(),
                      .copies_may_go = copies_may_go(now),
                      .host_is_gone = awaits_last_rows_,
                      .tracer_stops = tracer_stops(now)},
                     now);
  if (advice.hurry) flush_wishes_.insist_on(std::min(at_.whole_end(), advice.save_below));
  if (!advice.change) {
    if (schedule().by_clock() && at_.progress.silent() == 0 && !is_over)
      hangs_.watch_calls(at_, now);
    return;
  }

  if (!was_by_clock || !schedule().by_clock()) least_block_steps_ = 0;
  at_.progress = no_progress({0, ranks});
  review_length();
  at_.most_whole = held_up_end_ = 0;
  at_.sightings = {};
  flush_wishes_.forget_steps();
  hangs_.forget_steps(now);
  patience_.excuse_until(now);
}

void BlockClock::review_length() {
  const wire::Progress& progress = at_.progress;
  const uint32_t ring_rows = progress.ring_rows();
  // Only the user may shorten the outage that a small ring lasts through.
  const bool keeps_outage = progress.may_drop() && settings_.block_steps == 0;
  lengths_.review({.settled = at_.settled,
                   .ranks = at_.ranks,
                   .load = {load_.tiles, load_.tile_ranks, progress.row_bytes()},
                   .steps_for_rings = keeps_outage ? ring_rows - std::min(ring_rows, kOutageSteps)
                                                   : most_steps_in_rings(progress),
                   .step_time = progress.may_drop() ? at_.sightings.step_time() : net::Time::zero(),
                   .is_short_of_budget = is_short_of_budget_ || least_block_steps_ > kBlockSteps,
                   .is_by_clock = schedule().by_clock(),
                   .has_late_rows = has_late_rows_});
}

bool BlockClock::tracer_stops(net::Time now) const {
  const int64_t asked_ns = at_.progress.flush_asked_ns();
  return heard_of_stop_at_ > now - kFailure && asked_ns > 0 &&
         net::Time(std::max(at_.progress.pace().sent_ns(), asked_ns) - asked_ns) < kStopPatience;
}

bool BlockClock::copies_may_go(net::Time now) const {
  if (heard_of_stop_at_ > now - kFailure) return true;
  const wire::Progress& progress = at_.progress;
  if (progress.active() > 0 || !progress.some_ended()) return false;
  // Steps are worth the wait, unless the job was killed and has only seconds left.
  const bool has_steps = !schedule().by_clock() &&
                         progress.pace().most().steps() > schedule().mark_of(at_.settled).own_steps;
  return !has_steps || (is_supervised_ && (some_broke_off(progress) ||
                                           now - patience_.active_at() >= kBeforeAbandonment));
}

void BlockClock::widen_to(uint64_t steps) {
  if (schedule().by_clock() && steps > most_block_steps() &&
      least_block_steps_ >= most_block_steps()) {
    keeper_.lengthen_ticks();
  }
  least_block_steps_ = std::min(steps, most_block_steps());
  if (least_block_steps_ > std::max(widest_block_steps_, kBlockSteps)) {
    widest_block_steps_ = least_block_steps_;
  }
}

void BlockClock::allow_shorter_ticks(uint32_t halvings) {
  if (schedule().by_clock() && least_block_steps_ == 0) keeper_.shorten_ticks(halvings);
}

uint64_t BlockClock::most_block_steps() const {
  const uint64_t fits_a_ring = at_.progress.ring_rows() == 0 ? lengths_.most_detailed_steps()
                                                             : most_steps_in_rings(at_.progress);
  const uint64_t fits_a_leaf =
      kMostRowsInATile / 2 / std::min(at_.ranks, settings_.tiling(at_.ranks).tile_ranks);
  return std::clamp<uint64_t>(
      fits_a_ring, 1,
      std::clamp<uint64_t>(fits_a_leaf, lengths_.most_detailed_steps(), kMaxWideBlockSteps));
}

uint64_t BlockClock::full_block_steps() const {
  return std::min(most_block_steps(), std::max<uint64_t>(least_block_steps_, lengths_.steps()));
}

std::optional<BlockOrder> BlockClock::due_block(net::Time now) const {
  const uint64_t settled = at_.settled, recorded = at_.progress.recorded();
  // The step that leads back from the clock is of neither kind, so it is a block of its own.
  const bool leads_back = !schedule().by_clock() && !schedule().is_own(settled);
  const uint64_t most_steps = leads_back ? 1 : most_block_steps();
  const uint64_t least_end = settled + std::min(least_block_steps_, most_steps);
  const uint64_t full_end = settled + std::min(most_steps, full_block_steps());
  const uint64_t whole_end = at_.whole_end();
  const uint64_t overdue = overdue_end(now);
  const uint64_t end =
      std::min({std::max(whole_end, overdue), leads_back ? full_end : backlog_end(now),
                keeper_.advice().save_below});
  if (end <= settled) return std::nullopt;

  const bool is_last = run_is_over(now) && end == recorded && !keeper_.advice().will_change;
  // After an outage every step is old, and waiting for the backlog makes whole blocks of it.
  const bool catching_up = recorded >= full_end && now - patience_.moved_at() < kStall;
  const auto has_lasted = [&](net::Time time) {
    return at_.sightings.seen_by(now - time) > settled;
  };
  // Steps that have grown longer no longer earn a long block.
  const bool has_slowed =
      lengths_.is_long_for_its_pace() && end >= settled + kBlockSteps && has_lasted(kLongBlockTime);
  const bool is_old =
      (has_lasted(std::chrono::seconds(settings_.block_seconds)) || has_slowed) && !catching_up;
  // The outage closed a block early, and the rest of its steps should not wait for a whole new one.
  const bool was_held_up = held_up_end_ > settled && end >= held_up_end_;
  const bool is_due = end >= full_end || ((is_old || was_held_up) && end >= least_end);
  const bool hangs = hangs_.wants_steps(at_, patience_.moved_at(), now) || hangs_.wants_ticks(at_);
  const bool cannot_wait = overdue > settled || flush_wishes_.is_pending(at_) ||
                           patience_.was_told_to_end_by(now - kFailure);
  if (!is_due && !is_last && !cannot_wait && !hangs) return std::nullopt;

  BlockOrder order{{settled, end - settled}, end > whole_end, is_last};
  const bool takes_all = cannot_wait || (!is_due && hangs_.wants_ticks(at_));
  const bool has_more = !is_last && end >= least_end && (!takes_all || end < whole_end);
  const bool ticks_can_grow = schedule().by_clock() && schedule().tick_level + 1 < kTickLevels;
  order.can_widen = has_more && (order.steps.count < most_steps || ticks_can_grow);
  order.can_wait = !is_due && !is_last && !cannot_wait;
  order.is_for_a_stop = flush_wishes_.is_for_a_stop(at_) && !is_last && overdue <= settled &&
                        !patience_.was_told_to_end_by(now);
  // Nobody seals a lost host's rows, or those that a stopping aggregator leaves.
  order.is_for_a_stop &= at_.progress.silent() == 0;
  order.is_sealed_otherwise = order.is_for_a_stop && heard_of_stop_at_ <= now - kFailure;
  // Nobody knows yet whether the job will get over a death, a hang or the stopping of its roles.
  const bool may_be_ending = at_.progress.has_fresh_death() || flush_wishes_.is_for_a_stop(at_) ||
                             patience_.was_told_to_end_by(now);
  if (!is_last && at_.progress.may_drop() && (may_be_ending || hangs)) {
    order.last_moments_end = std::max(end, whole_end);
    // A program that stalls at every checkpoint must not use up the loans.
    if (!may_be_ending) order.share_of_loan = 1.0 / (1 + hangs_.stalls_survived());
  }
  if (!schedule().is_own(settled)) order.tick_us = tick_ns_at(schedule().tick_level) / 1000;
  order.most_detailed_steps = lengths_.most_detailed_steps();
  order.only_whole = keeper_.advice().only_whole;
  order.cut = keeper_.cut_for_ledger();
  order.program_steps = schedule().mark_of(end).own_steps;
  order.own_sum_steps = std::max(at_.progress.pace().own_sum_steps(), 1U);
  return order;
}

// A leaf holds two blocks, so after a gap of that length it has no row of a rank that stayed
// silent.
uint64_t BlockClock::unheard_end(net::Time now) const {
  const wire::Progress& progress = at_.progress;
  const uint64_t held_steps = uint64_t{2} * std::max(widest_block_steps(), kBlockSteps);
  const bool lacks_all = progress.running() > progress.active() && progress.silent() > 0 &&
                         progress.silent_from() <= at_.settled &&
                         at_.settled >= at_.saved_through + held_steps;
  return lacks_all ? std::min(overdue_end(now), keeper_.advice().save_below) : 0;
}

// A block takes about as long however few steps it has. So a run that has fallen behind joins short
// ones, or a starved tracer would never catch up.
uint64_t BlockClock::backlog_end(net::Time now) const {
  const uint64_t settled = at_.settled, steps = full_block_steps();
  if (!at_.progress.may_drop() || at_.sightings.seen_by(now - kStall) <= settled)
    return settled + steps;
  const uint64_t end =
      std::min(at_.whole_end(), settled + std::min<uint64_t>(most_block_steps(), kBlockSteps));
  return settled + std::max<uint64_t>((end - std::min(end, settled)) / steps, 1) * steps;
}

// A change to ticks asks for all rows again, which is best done while silent ranks are waited for.
bool BlockClock::is_time_for_last_cut(net::Time now) const {
  const wire::Progress& progress = at_.progress;
  const bool has_no_steps = !schedule().by_clock() && progress.active() == 0 &&
                            progress.pace().has_most() && progress.pace().most().steps() == 0;
  return run_is_over(now) || (has_no_steps && patience_.was_told_to_end_by(now - kLastRows));
}

}  // namespace laggard::tree
