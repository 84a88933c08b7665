#include "agent/ring_clock.h"

namespace laggard::tree {

// A cut link may have held a message for as long as the run has lasted.
bool may_be_stale(int64_t behind_ns, const RingStatus& status) {
  return behind_ns > kTicksAgreeNs && behind_ns < std::max(kClockPatience.count(), status.age_ns);
}

// If all aggregators have restarted, even the root may have the clock from a late message. To tell
// a ring so would make a gap of all that it has cut by a right calendar, so the clock gets time to
// catch up.
bool RingClock::suits(const RingStatus& status, const RunClock& clock, net::Time now) {
  if (!status.awaits_run_clock) return true;
  if (!is_fresh()) return false;
  if (!may_be_stale(status.clock_by_calendar_ns.value_or(0) - clock.ns_at(now), status))
    return true;
  if (!doubted_at_) doubted_at_ = now;
  return now - *doubted_at_ >= kClockPatience;
}

uint32_t RingClock::error_ms(const Plan& plan) const {
  return plan.wire().clock_is_new() ? kUnknownClockError : static_cast<uint32_t>(error() / 1ms);
}

void hear_clock_of(const RingStatus& status, bool if_ended, net::Time now, RunClock& clock) {
  if (status.run_clock_ns && (if_ended || status.state == ProcessState::kRunning))
    clock.hear(*status.run_clock_ns - kShortestTickNs, now);
}

}  // namespace laggard::tree
