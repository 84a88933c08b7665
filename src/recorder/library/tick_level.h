// How long a recorder's ticks are while its ring has room. Pure functions.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "model/limits.h"
#include "model/schedule.h"

namespace laggard {

// Ticks double as the process ages, so that a run of any length has hundreds or more.
inline constexpr int64_t kTicksOfAge = 1000;
// They double sooner until a block of them lasts five seconds. Saving a block takes the tracer over
// 10 ms however small it is, which a host without a spare core takes from the application.
inline constexpr int64_t kEarlyTicksOfAge = 128;
inline constexpr uint32_t kLastEarlyLevel = 3;
// In the second half of the ticks' room. Each doubles the time that the next part lasts.
inline constexpr uint64_t kTickDoublings = 16;

// The level of the longest tick within `ns`, up to the usual one.
[[gnu::always_inline]] inline uint32_t level_within(int64_t ns) {
  const auto ticks = static_cast<uint64_t>(std::max<int64_t>(ns / kShortestTickNs, 1));
  return std::min<uint32_t>(std::bit_width(ticks) - 1, kUsualTickLevel);
}

// `asked_level` is as in RingHeader.
[[gnu::always_inline]] inline uint32_t roomy_tick_level(int64_t age_ns, uint32_t asked_level) {
  const uint32_t asked = asked_level - 1;
  return std::max({level_within(age_ns / kTicksOfAge),
                   std::min(level_within(age_ns / kEarlyTicksOfAge), kLastEarlyLevel),
                   asked < kTickLevels ? asked : 0});
}

// Of the ticks' `room`, what they can fill. The rest is for the next piece and the process's last.
[[gnu::always_inline]] inline uint64_t usable_tick_bytes(uint64_t room, uint64_t largest_piece) {
  return room > 2 * largest_piece ? room - 2 * largest_piece : 1;
}

// A ring with room for few pieces has longer ticks from the start. Otherwise they would double many
// times in the two beats that it can take to save the first.
[[gnu::always_inline]] inline uint32_t small_ring_level(uint64_t room, uint64_t piece) {
  if (room >= uint64_t{2} * kBlockSteps * piece) return 0;
  return level_within(2 * tick_ns_at(kUsualTickLevel) * static_cast<int64_t>(2 * piece) /
                      static_cast<int64_t>(std::max<uint64_t>(room, 1)));
}

}  // namespace laggard
