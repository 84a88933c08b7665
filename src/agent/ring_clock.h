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
  // Call it when a ring is first told.
  void state_error(Plan& plan) const;

 private:
  std::optional<net::Time> doubted_at_;  // When it was first seen to lag a ring's calendar.
};

// Whether a reading that is so far behind the ring's calendar may just have come late.
bool may_be_stale(int64_t behind_ns, const RingStatus& status);

// Has the trace say that hosts' readings may have been so far apart, if that is more than usual.
void state_clock_error(net::Time error, Plan& plan);

// If every role has restarted, only the rings still know the run's clock: to within a tick.
void hear_clock_of(const RingStatus& status, bool if_ended, net::Time now, RunClock& clock);

}  // namespace laggard::tree
