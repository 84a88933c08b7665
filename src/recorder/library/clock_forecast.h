// With empty caches, asking the kernel's clock is a third of a call that publishes. So such a call
// works the time out from the cycle counter, and the next region asks as it begins or
// ends. See
// journal/cold-calls.md. Plain arithmetic.
#pragma once

#include <cstdint>
#include <optional>

#include "recorder/library/clock.h"

namespace laggard {

class ClockForecast {
 public:
  explicit ClockForecast(Clock::Reading first) : latest_(first) {}

  bool wants_reading(int64_t now_ns) const { return distance(now_ns, latest_.ns) >= kShortestNs; }
  void note(Clock::Reading now) {
    if (!wants_reading(now.ns)) return;
    rate_ = {minus(now.ns, latest_.ns), minus(now.ticks, latest_.ticks)};
    latest_ = now;
  }

  // There is none unless a second way gives the same: `usual_rate` from `begin` on. So there is
  // none while the clock is being slewed, or after a stray write to either.
  [[gnu::always_inline]] std::optional<Clock::Reading> at(int64_t ticks, Clock::Reading begin,
                                                          TickRate usual_rate) const {
    const int64_t ahead_ns = rate_.to_ns(minus(ticks, latest_.ticks));
    const int64_t usual_ns = usual_rate.to_ns(minus(ticks, begin.ticks));
    const int64_t ns = minus(latest_.ns, -ahead_ns);
    const bool agrees = distance(minus(ns, begin.ns), usual_ns) <=
                        static_cast<uint64_t>(kReadingErrorNs + usual_ns / kNsForAnError);
    return agrees && ahead_ns > 0 && ahead_ns <= kFurthestNs
               ? std::optional<Clock::Reading>({ticks, ns})
               : std::nullopt;
  }

 private:
  // A rate is measured over so long at the least, and used for no longer than the second.
  static constexpr uint64_t kShortestNs = 100'000'000;
  static constexpr int64_t kFurthestNs = 2'000'000'000;
  static constexpr int64_t kReadingErrorNs = 2000;
  static constexpr int64_t kNsForAnError = 65536;  // 15 parts in a million.

  // These wrap around, since a stray write may have left any values.
  static int64_t minus(int64_t a, int64_t b) {
    return static_cast<int64_t>(static_cast<uint64_t>(a) - static_cast<uint64_t>(b));
  }
  static uint64_t distance(int64_t a, int64_t b) {
    return static_cast<uint64_t>(a < b ? minus(b, a) : minus(a, b));
  }

  Clock::Reading latest_;
  TickRate rate_{0, 0};
};

}  // namespace laggard
