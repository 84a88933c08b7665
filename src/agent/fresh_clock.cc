#include "agent/fresh_clock.h"

namespace laggard::tree {

bool FreshClock::time_round_trip(net::Time sent_at, net::Time now) {
  if (fresh_at_) return false;
  if (now - sent_at <= longest_round_trip_) {
    fresh_at_ = now;
  } else if (sent_at >= missed_at_) {
    missed_at_ = now;
    longest_round_trip_ *= 2;
  }
  return is_fresh();
}

// An aggregator that has just started may itself have the clock from a late message. To tell a ring
// so would make a gap of all that it has cut by a right calendar, so the clock gets time to catch
// up.
bool FreshClock::suits(const RingStatus& status, const RunClock& clock, net::Time now) const {
  if (!status.awaits_run_clock) return true;
  if (!fresh_at_) return false;
  const net::Time behind(status.clock_by_calendar_ns.value_or(0) - clock.ns_at(now));
  const bool may_be_stale = behind > net::Time(kTicksAgreeNs) && behind < kClockPatience;
  return !may_be_stale || now - *fresh_at_ >= kClockPatience;
}

void hear_clock_of(const RingStatus& status, bool if_ended, net::Time now, RunClock& clock) {
  if (status.run_clock_ns && (if_ended || status.state == ProcessState::kRunning))
    clock.hear(*status.run_clock_ns - kShortestTickNs, now);
}

}  // namespace laggard::tree
