// The one clock that all hosts of a run share, whatever their own clocks show. Every message
// carries its sender's reading, and a receiver that is behind jumps ahead to it. A delay only makes
// a reading older, so all come within one short trip of the fastest clock, with no exchange of its
// own and no master to lose. One thread.
#pragma once

#include <optional>

#include "model/beat.h"
#include "model/schedule.h"
#include "net/node.h"
#include "tree/timing.h"

namespace laggard::tree {

class RunClock {
 public:
  bool is_known() const { return ahead_ns_.has_value(); }
  // Zero until it is known.
  int64_t ns_at(net::Time now) const { return ahead_ns_ ? now.count() + *ahead_ns_ : 0; }

  // The first beat after `now`, on this host's clock. It is the same moment on every host.
  net::Time next_beat(net::Time now, net::Time beat = kBeat) const {
    const net::Time time(ns_at(now));
    return now + beat_after(time, beat) - time;
  }

  void hear(int64_t ns, net::Time now) {
    if (ns > ns_at(now) && ns < kLatestNs) ahead_ns_ = ns - now.count();
  }

  // For a root that has heard of no clock. This one only gives the beat: no ring is told of it, and
  // it lies so far back that the run's own replaces it as soon as that is heard.
  void stand_in(net::Time now) {
    if (!is_known()) hear(kRunClockOriginNs / 2 + now.count() % tick_ns_at(kUsualTickLevel), now);
  }
  bool is_started(net::Time now) const { return ns_at(now) > kRunClockOriginNs / 4 * 3; }
  // The ticks that recorders have already cut by their calendars fit it. So does a clock of this
  // run that all roles have forgotten.
  void start(net::Time now, net::Time calendar) { hear(kRunClockOriginNs + calendar.count(), now); }

 private:
  // The year 2187 of the calendar. Only a damaged reading is later, and sums with it would
  // overflow.
  static constexpr int64_t kLatestNs = 6 * kRunClockOriginNs;

  std::optional<int64_t> ahead_ns_;
};

}  // namespace laggard::tree
