#include "tree/root/quiet_times.h"

#include "tree/timing.h"

namespace laggard::tree {
namespace {

bool is_needed_soon(const BlockClock& clock) {
  return clock.progress().silent() > 0 || clock.patience().is_told_to_end() || clock.is_hurrying();
}

// Of the next block, those that no rank has ended yet.
int64_t steps_left(const BlockClock& clock) {
  return static_cast<int64_t>(clock.standing().settled + clock.full_block_steps() -
                              clock.progress().recorded());
}

}  // namespace

bool is_calm(const BlockClock& clock, net::Time now) {
  if (is_needed_soon(clock)) return false;
  const Standing& at = clock.standing();
  if (steps_left(clock) <= 0)
    return clock.hangs().has_stalled(at, now) && at.progress.complete() <= at.settled;
  if (clock.hangs().has_stalled(at, now + kBeat)) return at.whole_end() <= at.settled;
  // The next news may be a beat away, and a calm root delays the notice of a failure by almost one.
  return at.sightings.step_time() >= 2 * kBeat / steps_left(clock);
}

bool may_go_on_resting(const BlockClock& clock) {
  return !is_needed_soon(clock) && clock.progress().may_drop() &&
         clock.keeper().advice().save_below == UINT64_MAX && steps_left(clock) > 0;
}

// After kSilence without a step, or in ticks without a call, an agent would end the rest.
bool may_begin_rest(const BlockClock& clock, net::Time now) {
  const net::Time step_time = clock.standing().sightings.step_time();
  const bool moves = clock.schedule().by_clock() ? clock.progress().pace().busy()
                                                 : step_time < kSilence - kLate &&
                                                       clock.hangs().stalled_for(now) < kSilence;
  return moves && step_time * steps_left(clock) >= kLongBeat / 2;
}

bool has_time_for_moves(const BlockClock& clock, net::Time now) {
  const Standing& at = clock.standing();
  return at.progress.recorded() <= at.settled + clock.full_block_steps() / 2 ||
         clock.hangs().has_stalled(at, now);
}

}  // namespace laggard::tree
