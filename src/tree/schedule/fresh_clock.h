// Decides when a role's reading of the run's clock is of known age. Any one message may have waited
// in a socket for seconds, so a reading counts only if it answers a question of a moment ago, and
// comes from a role whose own reading counts. One thread.
#pragma once

#include <algorithm>
#include <optional>

#include "net/node.h"
#include "tree/schedule/run_clock.h"
#include "tree/timing.h"

namespace laggard::tree {

class FreshClock {
 public:
  bool is_fresh() const { return is_fresh_; }
  // Once it is fresh: how far its reading may lie from those that rings were told earlier.
  net::Time error() const { return error_; }
  // No role has a better reading. It may have come late, or from a clock that had leapt, and is
  // then that far from a right calendar.
  void vouch(net::Io& io, const RunClock& clock) {
    is_fresh_ = true;
    error_ = std::min(std::chrono::abs(ahead_of_calendar(io, clock)), kLargestError);
  }
  // Call it often. The rings that were told the clock before a leap may have gone without seeing
  // it. Only the calendar shows a leap of this host's own clock, so to set that back counts too.
  void watch_for_leaps(net::Io& io, const RunClock& clock) {
    if (!is_fresh_) return;
    const net::Time ahead = ahead_of_calendar(io, clock);
    const net::Time leap = ahead - most_ahead_.value_or(ahead);
    if (leap > kUsualClockErrorMs * 1ms) error_ = std::min(error_ + leap, kLargestError);
    if (leap >= 0s) most_ahead_ = ahead;
  }

  // Takes the answer to a question. Returns whether that has made the clock fresh.
  // The answer may be late by all of a long round trip. A calendar that lies within that is the
  // better guess, and cannot be so far ahead that the way back would show it.
  bool time_round_trip(net::Time sent_at, net::Time answerers_error, net::Io& io, RunClock& clock) {
    if (is_fresh_) return false;
    const net::Time now = io.now(), trip = now - sent_at;
    if (trip <= longest_round_trip_) {
      is_fresh_ = true;
      error_ = trip + std::clamp<net::Time>(answerers_error, 0s, kLargestError);
      const int64_t by_calendar_ns = kRunClockOriginNs + io.calendar().count();
      if (trip > kClocksAgree && net::Time(by_calendar_ns - clock.ns_at(now)) <= trip)
        clock.hear(by_calendar_ns, now);
      watch_for_leaps(io, clock);
    } else if (sent_at >= missed_at_) {
      missed_at_ = now;
      longest_round_trip_ *= 2;
    }
    return is_fresh();
  }

 private:
  static constexpr net::Time kLargestError = 24h;

  static net::Time ahead_of_calendar(net::Io& io, const RunClock& clock) {
    const net::Time reading(clock.ns_at(io.now()) - kRunClockOriginNs);
    return reading - io.calendar();
  }

  // A reading counts if its round trip was this short. That doubles with each that was not.
  net::Time longest_round_trip_ = kClocksAgree;
  net::Time missed_at_ = net::Time::min();
  bool is_fresh_ = false;
  net::Time error_{};
  std::optional<net::Time> most_ahead_;  // Of the calendar.
};

}  // namespace laggard::tree
