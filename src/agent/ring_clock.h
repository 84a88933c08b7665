// Decides when an agent knows the run's clock well enough to tell a ring where its time lies. A
// ring is told only once, and a reading may have waited in a socket. One thread.
#pragma once

#include "net/node.h"
#include "recorder/ring.h"
#include "tree/schedule/fresh_clock.h"
#include "tree/schedule/run_clock.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

class RingClock : public FreshClock {
 public:
  // Whether that ring may be told what the clock shows now.
  bool suits(const RingStatus& status, const RunClock& clock, net::Time now);
  // Of a reading that suits a ring.
  uint32_t error_ms(const Plan& plan) const;

 private:
  std::optional<net::Time> doubted_at_;  // When it was first seen to lag a ring's calendar.
};

// Whether a reading that is so far behind the ring's calendar may just have come late.
bool may_be_stale(int64_t behind_ns, const RingStatus& status);

// If every role has restarted, only the rings still know the run's clock: to within a tick.
void hear_clock_of(const RingStatus& status, bool if_ended, net::Time now, RunClock& clock);

}  // namespace laggard::tree
