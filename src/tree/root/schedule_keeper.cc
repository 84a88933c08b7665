#include "tree/root/schedule_keeper.h"

#include "model/check.h"
#include "tree/merge.h"
#include "tree/timing.h"

namespace laggard::tree {

void ScheduleKeeper::note_ledger(const format::Ledger& ledger) {
  wire::Schedule saved;
  LAGGARD_CHECK(saved.ParseFromString(ledger.cut()));
  saved_schedule_ = schedule_of(saved);
  elapsed_ns_ = static_cast<int64_t>(ledger.elapsed_us()) * 1000;
  gap_reaches_ns_ = ledger.gap_reaches_ns();
  ticks_were_refused_ = false;
}

void ScheduleKeeper::resume(const wire::Plan& known, uint64_t settled) {
  const Schedule last = schedule_of(known.schedule());
  const bool is_unsaved = last != Schedule{} && last.first_step == settled;
  schedule_ = is_unsaved ? last : saved_schedule_;
  if (const wire::Fallback& other = known.fallback(); known.has_fallback() && last == schedule_)
    fallback_ = Fallback{schedule_of(other.schedule()), other.first_step(), other.whole_end(),
                         other.is_standby()};
}

void ScheduleKeeper::write_to(wire::Plan& plan) const {
  *plan.mutable_schedule() = to_wire(schedule_);
  plan.clear_fallback();
  if (!fallback_) return;
  *plan.mutable_fallback()->mutable_schedule() = to_wire(fallback_->schedule);
  plan.mutable_fallback()->set_first_step(fallback_->first_step);
  plan.mutable_fallback()->set_whole_end(fallback_->whole_end);
  plan.mutable_fallback()->set_is_standby(fallback_->is_standby);
}

bool ScheduleKeeper::has_standby_of(const wire::Plan& plan) const {
  if (!fallback_ || !fallback_->is_standby) return !plan.fallback().is_standby();
  return plan.fallback().is_standby() &&
         fallback_->schedule == schedule_of(plan.fallback().schedule());
}

const Advice& ScheduleKeeper::review(Situation at, net::Time now) {
  if (fallback_ && fallback_->first_step != at.settled) fallback_.reset();
  follows_offer_ &= at.progress.silent() > 0;
  // Every new plan makes all ranks silent, so the one that has no ticks may be the last to be
  // heard.
  const bool may_be_unheard = at.progress.silent() > 0 && !at.gives_up_on_rows;
  // In steps, a leaf may take that rank's rows from a sealed copy, which does not say so.
  ticks_were_refused_ |= schedule_.by_clock() && at.progress.pace().keeps_steps();
  some_keep_steps_ = at.progress.pace().keeps_steps() || ticks_were_refused_ ||
                     (some_keep_steps_ && may_be_unheard);
  at.elapsed_ns = elapsed_ns_;
  at.gap_reaches_ns = gap_reaches_ns_;
  at.saved_schedule = saved_schedule_;
  at.budget_level = budget_level_;
  // No step will come for a tracer that stops.
  at.owes_ticks = (owes_ticks_ || (at.tracer_stops && has_standby())) && !some_keep_steps_;
  at.way_back = advice_.way_back;
  advice_ = choose(at, now);
  advice_.change ? change_to(*advice_.change, at) : review_standby(at, now);
  return advice_;
}

// A leaf holds two blocks of steps. Of a rank that is further ahead, it has only the standby.
bool ScheduleKeeper::has_more_in_standby(const Situation& at) const {
  return has_standby() && !schedule_.by_clock() && !some_keep_steps_ &&
         at.progress.recorded() > at.settled + at.held_steps &&
         has_reports_since(at.progress, standby_is_sent_ns_);
}

// To save a step ends the standby, so all hosts must first be known to be there to send the rest.
bool ScheduleKeeper::must_keep_standby(const Situation& at) {
  if (!has_more_in_standby(at) || at.most_whole <= at.settled) {
    steps_resumed_ns_.reset();
    return false;
  }
  if (!steps_resumed_ns_ && at.progress.pace().sent_ns() > 0)
    steps_resumed_ns_ = at.progress.pace().sent_ns();
  return at.progress.silent() > 0 || !has_reports_since(at.progress, steps_resumed_ns_.value_or(0));
}

void ScheduleKeeper::review_standby(const Situation& at, net::Time now) {
  if (at.most_whole > at.settled || some_keep_steps_) {
    if (has_standby() && !schedule_.by_clock() && !has_more_in_standby(at)) fallback_.reset();
    return;
  }
  // A rank that stays silent sends no standby, but its segment may have those ticks. That is tried
  // once, since a try that is in vain ends the standby.
  const bool is_for_segments = at.progress.silent() > 0;
  if (rescue_ || (is_for_segments && (fallback_ || tried_standby_at_ == at.settled ||
                                      now - held_up_since_.value_or(now) < kHang)))
    return;
  const std::optional<Schedule> ticks = standby_ticks(schedule_, at);
  if (ticks &&
      (!fallback_ || (has_standby() && ticks->tick_level > fallback_->schedule.tick_level))) {
    fallback_ = Fallback{*ticks, at.settled, at.settled + uint64_t{2} * kBlockSteps, true};
    standby_is_sent_ns_ = at.progress.pace().sent_ns() + (kBeat + kLate) / 1ns;
  }
}

// It is tried once, and only if the schedule that the run has leads no further.
std::optional<Schedule> ScheduleKeeper::offered(const Situation& at) const {
  if (!at.progress.has_offer() || tried_offer_at_ == at.settled ||
      std::min(at.progress.complete(), at.progress.recorded()) > at.settled)
    return std::nullopt;
  const Schedule offer = schedule_of(at.progress.offer().schedule());
  const bool follows_log = offer.first_step == at.settled || offer == saved_schedule_;
  const bool has_just_ended = spent_offer_ && spent_offer_->first_step == at.settled &&
                              spent_offer_->schedule.by_clock() == offer.by_clock() &&
                              spent_offer_->schedule.tick_level == offer.tick_level;
  return follows_log && offer != schedule_ && !has_just_ended &&
                 !(offer.by_clock() && some_keep_steps_)
             ? std::optional(offer)
             : std::nullopt;
}

Advice ScheduleKeeper::choose(const Situation& at, net::Time now) {
  const bool has_whole_steps =
      std::min(at.progress.complete(), at.progress.recorded()) > at.settled;
  if (rescue_ && at.settled < rescue_->whole_end && (has_whole_steps || now < rescue_->until))
    return {
        .save_below = rescue_->whole_end, .hurry = true, .will_change = true, .only_whole = true};
  const std::optional<Rescue> ended = std::exchange(rescue_, std::nullopt);
  if (ended && follows_offer_) spent_offer_ = Fallback{schedule_, at.settled};
  if (ended && ended->if_in_vain && at.settled == schedule_.first_step) return {ended->if_in_vain};

  const bool is_held_up = at.progress.silent() > 0 &&
                          (at.progress.silent_from() <= at.settled || has_more_in_standby(at));
  held_up_since_ = is_held_up ? std::optional(held_up_since_.value_or(now)) : std::nullopt;
  // A mere outage must not cost a run its steps or its short ticks. But the leaves' copies go with
  // the aggregators, so they are saved once one of those is stopping.
  const net::Time held_up_for = now - held_up_since_.value_or(now);
  // Nor may whole steps stay unsaved for its sake: after a rank's last work the standby is saved,
  // and after a long step they are.
  const bool has_waited =
      (has_standby() && (at.copies_may_go || at.host_is_gone) && held_up_for >= kFailure) ||
      ((!has_standby() || (steps_resumed_ns_ && at.progress.some_ended())) && held_up_for >= kHang);
  // A run is also over while the ranks that the roll has as ended have yet to be heard again.
  const bool gives_up = at.gives_up_on_rows && (at.progress.running() > 0 || at.has_waited_out);
  if (fallback_ && is_held_up && (gives_up || has_waited)) {
    const bool has_steps = has_standby() && !schedule_.by_clock();
    rescue_ = Rescue{fallback_->whole_end, now + kSettling,
                     has_steps ? std::optional(schedule_) : std::nullopt};
    return {fallback_->schedule};
  }
  if (const std::optional<Schedule> offer = offered(at);
      offer && (at.has_waited_out || at.host_is_gone)) {
    tried_offer_at_ = at.settled;
    follows_offer_ = true;
    rescue_ = Rescue{at.progress.offer().whole_end(), now + kSettling, schedule_};
    return {offer};
  }
  const Advice advice =
      some_keep_steps_ && !schedule_.by_clock() ? Advice() : advise(schedule_, at);
  return must_keep_standby(at) && !advice.change && held_up_for < kHang
             ? Advice{.save_below = at.settled, .will_change = advice.will_change}
             : advice;
}

void ScheduleKeeper::change_to(const Schedule& next, const Situation& at) {
  LAGGARD_CHECK(next.first_step == at.settled || next == saved_schedule_);
  // Steps that were fallen back to have had their turn. Another would put off the run's end again.
  // But whole steps must outlast a standby that may be in vain.
  const bool had_their_turn = rescue_ || owes_ticks_ || fell_back_at_ == at.settled ||
                              some_keep_steps_ ||
                              (fallback_ && adds_up_to(fallback_->schedule, next));
  if (at.most_whole > at.settled &&
      ((rescue_ && rescue_->if_in_vain) || (!had_their_turn && !adds_up_to(schedule_, next)))) {
    fallback_ = Fallback{schedule_, at.settled, at.most_whole};
  } else if (had_their_turn) {
    fallback_.reset();
  }
  if (rescue_ && rescue_->if_in_vain) tried_standby_at_ = at.settled;
  owes_ticks_ = rescue_ && !next.by_clock();
  fell_back_at_ = rescue_ ? std::optional(at.settled) : std::nullopt;
  held_up_since_.reset();
  schedule_ = next;
}

}  // namespace laggard::tree
