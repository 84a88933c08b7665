#include "tree/root/block_clock.h"

#include <algorithm>

#include "model/check.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

constexpr size_t kMaxSightings = 100'000;
// A leaf holds two blocks. With 40 regions, this many rows are 200 MB.
constexpr uint64_t kMostRowsInATile = 1'000'000;

// How long the latest rows waited for their agent's heartbeat.
net::Time held_for(const wire::Pace& pace, net::Time beat) {
  if (pace.stepped_ns() <= 0 || pace.stepped_ns() > pace.sent_ns()) return {};
  return std::min(net::Time(pace.sent_ns() - pace.stepped_ns()), beat);
}

}  // namespace

void BlockClock::observe(const wire::Progress& progress, net::Time now) {
  // Processes that go on after the run was told to end must not keep it open for ever. If they end
  // before it does, all their steps count.
  const bool cut_off = told_to_end_at_ && now - *told_to_end_at_ >= kLastRows &&
                       progress_.silent() == 0 && progress.running() > 0;
  const uint64_t recorded = std::max(progress_.recorded(), cut_off ? 0 : progress.recorded());
  // `complete` also rises when a gap is marked, which is no sign of life.
  const uint64_t complete = std::min(progress.complete(), recorded);
  in_outage_ |= progress_.silent() > 0 && most_complete_ > 0 && has_stalled(now) &&
                restarted_at_ <= now - kHang;
  if (progress.silent() == 0 && std::exchange(in_outage_, false)) held_up_end_ = recorded;
  const bool moves_on = complete > std::max(most_complete_, settled_);
  if (moves_on) note_step(progress.pace(), now);
  if (moves_on || progress.silent() == 0 ||
      progress.silent_from() > std::max(progress.complete(), settled_))
    heard_holders_at_ = now;
  most_complete_ = std::max(most_complete_, complete);
  if (recorded > progress_.recorded()) {
    measure_pace({recorded, now});
    if (!sightings_.empty() &&
        (now - sightings_.back().at < 1s || sightings_.size() >= kMaxSightings)) {
      sightings_.back().recorded = recorded;
    } else {
      sightings_.push_back({recorded, now});
    }
  }
  if (progress.active() > 0 && progress_.active() == 0 && progress_.silent() > 0)
    returned_at_ = now;
  if (progress.active() > 0 || !progress.some_ended()) active_at_ = now;
  if (progress.active() > 0) {
    heard_running_at_ = now;
    heard_running_ns_ = progress.pace().sent_ns();
  }
  // A new plan counts all ranks as running until it hears of them.
  if (progress.some_ended() && progress.running() < fewest_running_) {
    rank_ended_at_ = std::max(rank_ended_at_, date_of_ending(progress, now));
    fewest_running_ = progress.running();
  }
  progress_ = progress;
  progress_.set_recorded(recorded);
  // The last blocks may be as wide as earlier ones.
  if (progress.ring_rows() == 0) progress_.set_ring_rows(progress.ended_ring_rows());
  if (progress.recorded() > recorded) progress_.set_died(true);  // So it ends as interrupted.
  ask_to_flush(progress.flush_through(), progress.flush_asked_ns(), now);
  // The mark is the fastest rank's. To chase it would make a block of each step of the slowest.
  // That ranks have ended is saved only with the step after their last.
  const bool has_backlog = complete >= settled_ + full_block_steps();
  if (progress.silent() == 0 && !has_backlog && now - asked_to_flush_.at >= kBeat + kHeartbeat)
    flush_through_ =
        std::min(flush_through_, most_complete_ + (progress.running() < ranks_ ? 1 : 0));
  // The stopping host's rows may by then be in no other place than its leaf.
  if (complete >= asked_to_flush_.recorded)
    flush_through_ = std::max(flush_through_, asked_to_flush_.recorded);
}

// After its agent's outage, an ending may be much older than the last word of a running rank. Both
// words may have waited for a paused aggregator, so they are compared on the run's clock.
net::Time BlockClock::date_of_ending(const wire::Progress& progress, net::Time now) const {
  const int64_t ended_ns = progress.pace().ended_ns();
  const bool was_seen =
      progress.active() < progress_.active() && progress.silent() <= progress_.silent();
  if (was_seen || ended_ns <= 0 || ended_ns >= heard_running_ns_) return now;
  const net::Time earlier = net::Time(heard_running_ns_ - ended_ns) - kBeat;
  return earlier > 0s ? heard_running_at_ - earlier : now;
}

// To a new root all steps are news, however long ago they ended.
void BlockClock::note_step(const wire::Pace& pace, net::Time now) {
  const bool is_first = !std::exchange(has_stepped_, true);
  const net::Time longest = is_first ? kStall : is_excused_ ? kLongBeat : kBeat;
  const bool was_stall = !is_first && has_stalled(now) && progress_.silent() == 0;
  const net::Time before = std::exchange(stepped_at_, now - held_for(pace, longest));
  if (was_stall) longest_stall_ = std::max(longest_stall_, stepped_at_ - before);
  moved_at_ = now;
}

void BlockClock::ask_to_flush(uint64_t step, int64_t asked_ns, net::Time now) {
  if (step <= asked_to_flush_.recorded && asked_ns <= flush_asked_ns_) return;
  asked_to_flush_ = {std::max(step, asked_to_flush_.recorded), now};
  flush_asked_ns_ = std::max(flush_asked_ns_, asked_ns);
  flush_through_ = std::max(flush_through_, step);
}

void BlockClock::measure_pace(Sighting latest) {
  if (!paced_from_ || paced_from_->recorded >= latest.recorded) paced_from_ = latest;
  const net::Time took = latest.at - paced_from_->at;
  if (took >= kHeartbeat)
    step_time_ = took / static_cast<int64_t>(latest.recorded - paced_from_->recorded);
}

bool BlockClock::has_stalled(net::Time now) const {
  return !is_excused_ && now - stepped_at_ >= kHang;
}

// In a tight budget, the short block of a hang borrows. Until that is paid back, a stall must be
// unusual to count, or a program with long steps would spend all on them.
bool BlockClock::is_hung(net::Time now) const {
  const bool can_afford = !is_in_debt_ || now - stepped_at_ >= 2 * longest_stall_;
  const bool has_all_again = progress_.complete() >= most_complete_ || now - moved_at_ >= kHang;
  return progress_.may_drop() && has_stalled(now) && can_afford && has_all_again;
}

void BlockClock::settle(uint64_t steps) {
  settled_ = steps;
  if (paced_from_ && !sightings_.empty() && sightings_.back().at - paced_from_->at >= kHeartbeat)
    paced_from_ = sightings_.back();
  while (!sightings_.empty() && sightings_.front().recorded <= steps) sightings_.pop_front();
}

void BlockClock::note_ledger(const format::Ledger& ledger, bool is_in_debt) {
  wire::Schedule saved;
  LAGGARD_CHECK(saved.ParseFromString(ledger.cut()));
  saved_schedule_ = schedule_of(saved);
  saved_through_ = ledger.saved_through();
  elapsed_ns_ = static_cast<int64_t>(ledger.elapsed_us()) * 1000;
  is_in_debt_ = is_in_debt;
  puts_off_hangs_ = false;
  settle(ledger.next_step());
}

void BlockClock::review_schedule(uint32_t ranks, net::Time now) {
  ranks_ = ranks;
  const bool is_over = is_time_for_last_cut(now);
  const uint64_t whole_end = std::min(progress_.complete(), progress_.recorded());
  const ScheduleChooser::Advice advice =
      chooser_.advise(schedule_, {.progress = progress_,
                                  .settled = settled_,
                                  .saved_through = saved_through_,
                                  .elapsed_ns = elapsed_ns_,
                                  .saved_schedule = saved_schedule_,
                                  .ranks = ranks,
                                  .run_is_over = is_over,
                                  .gives_up_on_rows = is_over || overdue_end(now) > settled_,
                                  .is_in_debt = is_in_debt_,
                                  .is_hurrying = is_hurrying(),
                                  .now = now});
  save_below_ = advice.save_below;
  will_change_ = advice.will_change;
  uint64_t& through = advice.is_for_hang ? hung_through_ : flush_through_;
  if (advice.hurry) through = std::max(through, std::min(whole_end, save_below_));
  if (!advice.change) return;

  LAGGARD_CHECK(advice.change->first_step == settled_ || advice.change == saved_schedule_);
  if (!advice.change->by_clock() || !schedule_.by_clock()) least_block_steps_ = 0;
  schedule_ = *advice.change;
  progress_ = no_progress({0, ranks});
  most_complete_ = flush_through_ = hung_through_ = held_up_end_ = asked_to_flush_.recorded = 0;
  sightings_.clear();
  paced_from_.reset();
  step_time_ = {};
  moved_at_ = stepped_at_ = now;
}

void BlockClock::widen_to(uint64_t steps) {
  if (schedule_.by_clock() && steps > most_block_steps() &&
      least_block_steps_ >= most_block_steps()) {
    chooser_.lengthen_ticks(schedule_.tick_level);
  }
  least_block_steps_ = std::min(steps, most_block_steps());
  if (least_block_steps_ > std::max(widest_block_steps_, kBlockSteps)) {
    widest_block_steps_ = least_block_steps_;
  }
}

void BlockClock::allow_shorter_ticks() {
  if (schedule_.by_clock() && least_block_steps_ == 0)
    chooser_.shorten_ticks(schedule_.least_tick_level);
}

// A ring must be able to hold one block while the next is recorded.
uint64_t BlockClock::most_block_steps() const {
  const uint64_t half_ring = progress_.ring_rows() == 0 ? kBlockSteps : progress_.ring_rows() / 2;
  const uint64_t fits_a_leaf =
      kMostRowsInATile / 2 / std::min(ranks_, settings_.tiling(ranks_).tile_ranks);
  return std::clamp<uint64_t>(half_ring, 1,
                              std::clamp<uint64_t>(fits_a_leaf, kBlockSteps, kMaxWideBlockSteps));
}

uint64_t BlockClock::full_block_steps() const {
  return std::min(most_block_steps(),
                  std::max<uint64_t>(least_block_steps_, settings_.block_steps));
}

bool BlockClock::is_hurrying() const {
  return flush_through_ > settled_ || (hung_through_ > settled_ && !puts_off_hangs_);
}

bool BlockClock::is_needed_soon() const {
  return progress_.silent() > 0 || told_to_end_at_ || is_hurrying();
}

bool BlockClock::may_go_on_resting() const {
  return !is_needed_soon() && progress_.may_drop() && save_below_ == UINT64_MAX &&
         progress_.recorded() < settled_ + full_block_steps();
}

// After kSilence without a step, or in ticks without a call, an agent would end the rest.
bool BlockClock::may_begin_rest(net::Time now) const {
  const auto steps_left =
      static_cast<int64_t>(settled_ + full_block_steps() - progress_.recorded());
  const bool moves = schedule_.by_clock()
                         ? progress_.pace().busy()
                         : step_time_ < kSilence - kLate && now - stepped_at_ < kSilence;
  return moves && step_time_ * steps_left >= kLongBeat / 2;
}

bool BlockClock::is_calm(net::Time now) const {
  if (is_needed_soon()) return false;
  const uint64_t full_end = settled_ + full_block_steps();
  if (progress_.recorded() >= full_end) return has_stalled(now) && progress_.complete() <= settled_;
  const bool has_whole_steps = std::min(progress_.complete(), progress_.recorded()) > settled_;
  if (has_stalled(now + kBeat)) return !has_whole_steps;
  // Its next news may be a beat away, and a calm root delays the notice of a failure by almost one.
  const auto steps_left = static_cast<int64_t>(full_end - progress_.recorded());
  return step_time_ >= 2 * kBeat / steps_left;
}

bool BlockClock::has_time_for_moves(net::Time now) const {
  return progress_.recorded() <= settled_ + full_block_steps() / 2 || has_stalled(now);
}

std::optional<BlockOrder> BlockClock::due_block(net::Time now) const {
  // The step that leads back from the clock is of neither kind, so it is a block of its own.
  const bool leads_back = !schedule_.by_clock() && !schedule_.is_own(settled_);
  const uint64_t most_steps = leads_back ? 1 : most_block_steps();
  const uint64_t least_end = settled_ + std::min(least_block_steps_, most_steps);
  const uint64_t full_end = settled_ + std::min(most_steps, full_block_steps());
  const uint64_t whole_end = std::min(progress_.complete(), progress_.recorded());
  const uint64_t overdue = overdue_end(now);
  const uint64_t end = std::min(
      {std::max(whole_end, overdue), leads_back ? full_end : backlog_end(now), save_below_});
  if (end <= settled_) return std::nullopt;

  const bool is_last = run_is_over(now) && end == progress_.recorded() && !will_change_;
  // After an outage every step is old, and waiting for the backlog makes whole blocks of it.
  const bool catching_up = progress_.recorded() >= full_end && now - moved_at_ < kStall;
  const bool is_old = seen_before(now, settings_.block_seconds) > settled_ && !catching_up;
  // The outage closed a block early, and the rest of its steps should not wait for a whole new one.
  const bool was_held_up = held_up_end_ > settled_ && end >= held_up_end_;
  const bool is_due = end >= full_end || ((is_old || was_held_up) && end >= least_end);
  const bool hangs = !puts_off_hangs_ && (is_hung(now) || hung_through_ > settled_);
  const bool cannot_wait = overdue > settled_ || flush_through_ > settled_ ||
                           (told_to_end_at_ && now - *told_to_end_at_ > kFailure);
  if (!is_due && !is_last && !cannot_wait && !hangs) return std::nullopt;

  BlockOrder order{{settled_, end - settled_}, end > whole_end, is_last};
  const bool takes_all = cannot_wait || (!is_due && hung_through_ > settled_);
  const bool has_more = !is_last && end >= least_end && (!takes_all || end < whole_end);
  // The schedule stays while a stopping agent's rows are unsaved.
  const bool ticks_can_grow = schedule_.by_clock() && schedule_.tick_level + 1 < kTickLevels &&
                              progress_.pace().leaving_rows_end() <= settled_;
  order.can_widen = has_more && (order.steps.count < most_steps || ticks_can_grow);
  order.can_wait = !is_due && !is_last && !cannot_wait;
  if (!schedule_.is_own(settled_)) order.tick_us = tick_ns_at(schedule_.tick_level) / 1000;
  order.cut = cut_for_ledger();
  order.program_steps = schedule_.mark_of(end).own_steps;
  return order;
}

// A block takes about as long however few steps it has. So a run that has fallen behind joins short
// ones, or a starved tracer would never catch up.
uint64_t BlockClock::backlog_end(net::Time now) const {
  const uint64_t steps = full_block_steps();
  if (!progress_.may_drop() || seen_before(now, kStall / 1s) <= settled_) return settled_ + steps;
  const uint64_t end = std::min({progress_.complete(), progress_.recorded(),
                                 settled_ + std::min<uint64_t>(most_block_steps(), kBlockSteps)});
  return settled_ + std::max<uint64_t>((end - std::min(end, settled_)) / steps, 1) * steps;
}

uint64_t BlockClock::overdue_end(net::Time now) const {
  if (gave_up_on_last_rows(now)) return progress_.recorded();
  if (is_excused_ || now - moved_at_ < kStall) return 0;

  uint64_t end = past_deadline_end(now);
  // Other rings are about to overflow. Giving up an eighth of them at a time keeps records few.
  // Ticks only get longer. After an outage of all hosts, the others are just behind the first.
  const uint64_t ring = progress_.ring_rows();
  if (progress_.may_drop() && progress_.active() > 0 && !schedule_.by_clock() &&
      returned_at_ <= now - kStall && progress_.recorded() > settled_ + ring - ring / 8) {
    end = std::max(end, progress_.recorded() - (ring - ring / 4));
  }
  return end;
}

// A process that is merely slow, with its agent in touch, is what the trace is for: no deadline.
// Each record takes from the budget, so a gap that goes on is written in parts that double.
uint64_t BlockClock::past_deadline_end(net::Time now) const {
  if (progress_.silent() == 0 || (settings_.waits_while_rings_last && progress_.may_drop()) ||
      now - heard_holders_at_ < std::chrono::seconds(settings_.deadline_seconds))
    return 0;
  const uint64_t end = seen_before(now, settings_.deadline_seconds);
  const uint64_t least_end = settled_ + std::min(settled_ - saved_through_, full_block_steps());
  return end >= std::min(least_end, progress_.recorded()) ? end : 0;
}

uint64_t BlockClock::seen_before(net::Time now, uint64_t seconds) const {
  const auto newer =
      std::ranges::upper_bound(sightings_, now - std::chrono::seconds(seconds), {}, &Sighting::at);
  return newer == sightings_.begin() ? 0 : std::prev(newer)->recorded;
}

bool BlockClock::gave_up_on_last_rows(net::Time now) const {
  // All that can be heard have ended, and the rest are on hosts that were lost. Ranks that had
  // ended well before the last running one was heard say nothing of the job's end.
  const net::Time deadline = std::chrono::seconds(settings_.deadline_seconds);
  const bool ended_since = rank_ended_at_ >= heard_running_at_ - kSilence - kBeat - kLate;
  if (progress_.silent() > 0 && progress_.some_ended() && ended_since &&
      now - active_at_ >= deadline && now - moved_at_ >= kStall)
    return true;
  if (!told_to_end_at_) return false;
  const bool all_in_touch = progress_.silent() == 0;
  return now - std::max(moved_at_, *told_to_end_at_) >= (all_in_touch ? kLastRows : kStall);
}

bool BlockClock::run_is_over(net::Time now) const {
  return progress_.running() == 0 || gave_up_on_last_rows(now);
}

// A change to ticks asks for all rows again, which is best done while silent ranks are waited for.
bool BlockClock::is_time_for_last_cut(net::Time now) const {
  const bool has_no_steps = !schedule_.by_clock() && progress_.active() == 0 &&
                            progress_.pace().has_most() && progress_.pace().most().steps() == 0;
  return run_is_over(now) ||
         (has_no_steps && told_to_end_at_ && now - *told_to_end_at_ >= kLastRows);
}

}  // namespace laggard::tree
