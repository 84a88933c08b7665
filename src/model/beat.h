// Whatever wakes at a steady pace beside the application wakes on a beat: a multiple of its period
// on the wall clock. Ranks that wait for each other pay once for delays that come at one moment,
// and for each delay otherwise. Any thread.
#pragma once

#include <chrono>

namespace laggard {

// Between a quarter of `period` and one and a quarter, so that a late caller still gets a pause.
inline std::chrono::nanoseconds time_to_beat(
    std::chrono::nanoseconds period,
    std::chrono::system_clock::time_point from = std::chrono::system_clock::now()) {
  const auto left = period - from.time_since_epoch() % period;
  return left < period / 4 ? left + period : left;
}

}  // namespace laggard
