#include "tree/root/patience.h"

#include "tree/timing.h"

namespace laggard::tree {

void Patience::observe(const Standing& before, const wire::Progress& progress, bool moves_on,
                       net::Time now) {
  if (moves_on) moved_at_ = now;
  if (moves_on || progress.silent() == 0 ||
      progress.silent_from() > std::max(progress.complete(), before.settled))
    heard_holders_at_ = now;
  if (progress.active() > 0 || !progress.some_ended()) active_at_ = now;
  if (progress.active() > 0) {
    heard_running_at_ = now;
    heard_running_ns_ = progress.pace().sent_ns();
  }
  // A new plan counts all ranks as running until it hears of them.
  if (progress.some_ended() && progress.running() < fewest_running_) {
    rank_ended_at_ = std::max(rank_ended_at_, date_of_ending(before.progress, progress, now));
    fewest_running_ = progress.running();
  }
}

// After its agent's outage, an ending may be much older than the last word of a running rank. Both
// words may have waited for a paused aggregator, so they are compared on the run's clock.
net::Time Patience::date_of_ending(const wire::Progress& before, const wire::Progress& progress,
                                   net::Time now) const {
  const int64_t ended_ns = progress.pace().ended_ns();
  const bool was_seen = progress.active() < before.active() && progress.silent() <= before.silent();
  if (was_seen || ended_ns <= 0 || ended_ns >= heard_running_ns_) return now;
  const net::Time earlier = net::Time(heard_running_ns_ - ended_ns) - kBeat;
  return earlier > 0s ? heard_running_at_ - earlier : now;
}

void Patience::restart_after_giving_up(net::Time now) {
  restart(now - (kStall - kLastRows));
  gave_up_at_ = now;
}

// Full rings are no reason. Those of a silent host keep their oldest rows and drop the newest, so
// to make room in the others would save no later step, and lose those that all of them still hold.
uint64_t Patience::overdue_end(const Standing& at, uint64_t block_steps, net::Time now) const {
  const wire::Progress& progress = at.progress;
  // Rows are asked for block by block, so ended ranks that are in touch get time to send the next.
  const bool awaits_silent = progress.silent() > 0 && progress.silent_from() <= progress.complete();
  const bool may_yet_come =
      progress.running() == 0 && (progress.complete() < at.settled || !awaits_silent);
  if (may_yet_come && block_done_at_ > now - kSilence) return 0;
  if (gave_up_on_last_rows(progress, now)) return progress.recorded();
  // A gap for the deadline would free the ended ranks' rows, which giving up on the last ones
  // keeps. And nobody would be left in touch to show that the job is over.
  if (seems_over(progress) || at.is_resting || now - moved_at_ < kStall) return 0;
  return past_deadline_end(at, block_steps, now);
}

// A process that is merely slow, with its agent in touch, is what the trace is for: no deadline.
uint64_t Patience::past_deadline_end(const Standing& at, uint64_t block_steps,
                                     net::Time now) const {
  if (at.progress.silent() == 0 || (waits_while_rings_last_ && at.progress.may_drop()) ||
      now - heard_holders_at_ < deadline_)
    return 0;
  const uint64_t end = at.sightings.seen_by(now - deadline_);
  const uint64_t least_end = at.settled + std::min(at.settled - at.saved_through, block_steps);
  return end >= std::min(least_end, at.progress.recorded()) ? end : 0;
}

// Ranks that had ended well before the last running one was heard say nothing of the job's end.
bool Patience::last_heard_have_ended() const {
  return rank_ended_at_ >= heard_running_at_ - kSilence - kBeat - kLate;
}

bool Patience::seems_over(const wire::Progress& progress) const {
  return progress.active() == 0 && progress.some_ended() && last_heard_have_ended();
}

bool Patience::gave_up_on_last_rows(const wire::Progress& progress, net::Time now) const {
  // All that can be heard have ended, and the rest are on hosts that were lost.
  const bool has_waited =
      (last_heard_have_ended() && now - active_at_ >= deadline_) ||
      (gave_up_at_ && progress.active() == 0 && active_at_ < *gave_up_at_ + kStall);
  if (progress.silent() > 0 && progress.some_ended() && has_waited && now - moved_at_ >= kStall)
    return true;
  if (!told_to_end_at_) return false;
  const bool all_in_touch = progress.silent() == 0;
  return now - std::max(moved_at_, *told_to_end_at_) >= (all_in_touch ? kLastRows : kStall);
}

bool Patience::run_is_over(const Standing& at, net::Time now) const {
  return at.progress.running() == 0 || gave_up_on_last_rows(at.progress, now);
}

}  // namespace laggard::tree
