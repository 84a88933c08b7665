#include "tree/root/hang_watch.h"

#include <utility>

#include "tree/timing.h"

namespace laggard::tree {
namespace {

// How long the latest rows waited for their agent's beat.
net::Time held_for(const wire::Pace& pace, net::Time beat) {
  if (pace.stepped_ns() <= 0 || pace.stepped_ns() > pace.sent_ns()) return {};
  return std::min(net::Time(pace.sent_ns() - pace.stepped_ns()), beat);
}

}  // namespace

// To a new root all steps are news, however long ago they ended.
void HangWatch::note_step(const Standing& before, const wire::Progress& progress, net::Time now) {
  const bool is_first = !std::exchange(has_stepped_, true);
  const net::Time longest = is_first ? kStall : before.is_resting ? kLongBeat : kBeat;
  const bool was_stall = !is_first && has_stalled(before, now) && before.progress.silent() == 0;
  const net::Time earlier = std::exchange(stepped_at_, now - held_for(progress.pace(), longest));
  if (was_stall) note_end_of_stall(stepped_at_ - earlier - paused_for_);
  paused_for_ = {};
}

void HangWatch::note_end_of_stall(net::Time length) {
  longest_stall_ = std::max(longest_stall_, length);
  ++stalls_survived_;
}

// Ticks go on through a hang, so each hang asks for them only once.
void HangWatch::watch_calls(const Standing& at, net::Time now) {
  if (at.progress.pace().busy()) {
    if (quiet_since_) note_end_of_stall(now - *quiet_since_);
    quiet_since_.reset();
    has_asked_for_ticks_ = false;
    return;
  }
  if (!quiet_since_) quiet_since_ = now - kHang;
  if (can_afford(at, now - *quiet_since_) && !std::exchange(has_asked_for_ticks_, true))
    hung_through_ = at.whole_end();
}

void HangWatch::forget_steps(net::Time now) {
  stepped_at_ = now;
  paused_for_ = {};
  hung_through_ = 0;
  has_asked_for_ticks_ = false;
}

bool HangWatch::has_stalled(const Standing& at, net::Time now) const {
  return !at.is_resting && stalled_for(now) >= kHang;
}

// In a tight budget, the short block of a hang borrows. Until that is paid back, a stall must be
// unusual to count, or a program with long steps or regions would spend all on them.
bool HangWatch::can_afford(const Standing& at, net::Time stall) const {
  return !at.is_in_debt || stall >= 2 * longest_stall_;
}

bool HangWatch::wants_steps(const Standing& at, net::Time moved_at, net::Time now) const {
  const bool has_all_again = at.progress.complete() >= at.most_whole || now - moved_at >= kHang;
  return !is_put_off_ && at.progress.may_drop() && has_stalled(at, now) &&
         can_afford(at, stalled_for(now)) && has_all_again;
}

}  // namespace laggard::tree
