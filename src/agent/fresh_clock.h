// Decides when an agent knows the run's clock well enough to tell a ring where its time lies. A
// ring is told only once, and a reading may have waited in a socket. One thread.
#pragma once

#include "net/node.h"
#include "recorder/ring.h"
#include "tree/schedule/run_clock.h"
#include "tree/timing.h"

namespace laggard::tree {

class FreshClock {
 public:
  bool is_fresh() const { return fresh_at_.has_value(); }
  // Whether that ring may be told what the clock shows now.
  bool suits(const RingStatus& status, const RunClock& clock, net::Time now) const;
  // Takes the answer to a hello. Returns whether that has made the clock fresh.
  bool time_round_trip(net::Time sent_at, net::Time now);

 private:
  // A reading counts if its round trip was this short. That doubles with each that was not.
  net::Time longest_round_trip_ = kClocksAgree;
  net::Time missed_at_ = net::Time::min();
  std::optional<net::Time> fresh_at_;
};

// If every role has restarted, only the rings still know the run's clock: to within a tick.
void hear_clock_of(const RingStatus& status, bool if_ended, net::Time now, RunClock& clock);

}  // namespace laggard::tree
