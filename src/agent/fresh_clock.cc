#include "agent/fresh_clock.h"

namespace laggard::tree {

bool FreshClock::time_round_trip(net::Time sent_at, net::Time now) {
  if (is_fresh_) return false;
  is_fresh_ = now - sent_at <= longest_round_trip_;
  if (!is_fresh_ && sent_at >= missed_at_) {
    missed_at_ = now;
    longest_round_trip_ *= 2;
  }
  return is_fresh_;
}

void hear_clock_of(const RingStatus& status, bool if_ended, net::Time now, RunClock& clock) {
  if (status.run_clock_ns && (if_ended || status.state == ProcessState::kRunning))
    clock.hear(*status.run_clock_ns - kShortestTickNs, now);
}

}  // namespace laggard::tree
