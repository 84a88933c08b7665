// The recorder's clock: the processor's cycle counter where the kernel itself trusts it, and
// CLOCK_MONOTONIC elsewhere. Ticks become nanoseconds once a piece, at the rate seen during that
// piece or just before it, so there is no pause to calibrate and no drift. One thread at a time.
#pragma once

#include <cstdint>
#include <ctime>

#include "recorder/library/tick_rate.h"

namespace laggard {

enum class ClockSource : uint8_t { kCycleCounter, kMonotonic };

// `kernel_choice` is the text of the kernel's current_clocksource file.
ClockSource clock_source_for(const char* kernel_choice);

// As above for this host.
ClockSource host_clock_source();

int64_t clock_ns(clockid_t clock);

// Equal for two processes if they read the same CLOCK_MONOTONIC: on one boot of one host, and in
// one time namespace.
uint64_t monotonic_clock_identity();

class Clock {
 public:
  struct Reading {
    int64_t ticks;
    int64_t ns;
  };

  // Simulations pass their own `read_ns`.
  explicit Clock(ClockSource source, int64_t (*read_ns)(clockid_t) = clock_ns)
      : source_(source),
        read_ns_(read_ns),
        first_(read_both()),
        unix_ahead_ns_(read_ns(CLOCK_REALTIME) - first_.ns) {}

  int64_t ticks() const {
#ifdef __x86_64__
    if (source_ == ClockSource::kCycleCounter) [[likely]] {
      return static_cast<int64_t>(__builtin_ia32_rdtsc());
    }
#endif
    return read_ns_(CLOCK_MONOTONIC);
  }

  ClockSource source() const { return source_; }

  // The calendar is read only once, so setting it changes no duration.
  int64_t unix_ns() const { return read_ns_(CLOCK_MONOTONIC) + unix_ahead_ns_; }
  int64_t unix_ahead_ns() const { return unix_ahead_ns_; }
  Reading read_both() const;
  // Zero if the counter stood still or stepped back.
  TickRate rate(Reading from, Reading to) const;
  // The same since this clock was made, which is good for a forecast.
  TickRate usual_rate(Reading now) const { return rate(first_, now); }

 private:
  ClockSource source_;
  uint8_t unused_[7] =
      {};  // A copy lies in the ring, and padding would bring the stack's bytes there.
  int64_t (*read_ns_)(clockid_t);
  Reading first_;
  int64_t unix_ahead_ns_;
};

}  // namespace laggard
