// Decides when a role's reading of the run's clock is of known age. Any one message may have waited
// in a socket for seconds, so a reading counts only if it answers a question of a moment ago, and
// comes from a role whose own reading counts. One thread.
#pragma once

#include "net/node.h"
#include "tree/schedule/run_clock.h"
#include "tree/timing.h"

namespace laggard::tree {

class FreshClock {
 public:
  bool is_fresh() const { return is_fresh_; }
  // Once it is fresh: how far behind its reading may have been then.
  net::Time error() const { return error_; }
  // No role has a better reading.
  void vouch() { is_fresh_ = true; }

  // Takes the answer to a question. Returns whether that has made the clock fresh.
  // The answer may be late by all of a long round trip. A calendar that lies within that is the
  // better guess, and cannot be so far ahead that the way back would show it.
  bool time_round_trip(net::Time sent_at, net::Time answerers_error, net::Io& io, RunClock& clock) {
    if (is_fresh_) return false;
    const net::Time now = io.now(), trip = now - sent_at;
    if (trip <= longest_round_trip_) {
      is_fresh_ = true;
      error_ = trip + std::clamp<net::Time>(answerers_error, 0s, 24h);
      const int64_t by_calendar_ns = kRunClockOriginNs + io.calendar().count();
      if (trip > kClocksAgree && net::Time(by_calendar_ns - clock.ns_at(now)) <= trip)
        clock.hear(by_calendar_ns, now);
    } else if (sent_at >= missed_at_) {
      missed_at_ = now;
      longest_round_trip_ *= 2;
    }
    return is_fresh();
  }

 private:
  // A reading counts if its round trip was this short. That doubles with each that was not.
  net::Time longest_round_trip_ = kClocksAgree;
  net::Time missed_at_ = net::Time::min();
  bool is_fresh_ = false;
  net::Time error_{};
};

}  // namespace laggard::tree
