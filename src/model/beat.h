// Whatever wakes at a steady pace beside the application wakes on a beat: a multiple of its period
// on the wall clock. Ranks that wait for each other pay once for delays that come at one moment,
// and for each delay otherwise. Any thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <cstdlib>

namespace laggard {

// The first multiple of `period` after `time`, both on the wall clock or on the run's.
//
// With LAGGARD_BEAT_COIN set, a coin puts half of the beats of 1.28 s off by a fifth of that. The
// moment that was not chosen is then a control, from which bench/coin tells what the beats cost. It
// gains a user nothing, and delays some rows. See journal/the-coin.md.
inline std::chrono::nanoseconds beat_after(std::chrono::nanoseconds time,
                                           std::chrono::nanoseconds period) {
  static constexpr std::chrono::nanoseconds kTossed = std::chrono::milliseconds(1280);
  static const bool tosses = std::getenv("LAGGARD_BEAT_COIN") != nullptr;
  const auto last = time - time % period;
  if (!tosses || period < kTossed) return last + period;
  const auto by_coin = [](std::chrono::nanoseconds beat) {
    constexpr uint64_t kSpread = 0x9e3779b97f4a7c15;
    // The two clocks are 2^30 beats apart.
    const uint64_t mixed = static_cast<uint64_t>(beat / kTossed) % (1 << 30) * kSpread;
    return (mixed ^ mixed >> 32) * kSpread >> 63 != 0 ? beat + kTossed / 5 : beat;
  };
  return by_coin(last) > time ? by_coin(last) : by_coin(last + period);
}

// Between a quarter of `period` and one and a quarter, so that a late caller still gets a pause.
inline std::chrono::nanoseconds time_to_beat(
    std::chrono::nanoseconds period,
    std::chrono::system_clock::time_point from = std::chrono::system_clock::now()) {
  const std::chrono::nanoseconds time = from.time_since_epoch();
  return beat_after(time + period / 4 - std::chrono::nanoseconds(1), period) - time;
}

}  // namespace laggard
