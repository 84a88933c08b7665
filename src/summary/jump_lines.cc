#include "summary/jump_lines.h"

#include <algorithm>

#include "model/vectorised.h"
#include "summary/jumps.h"

namespace laggard {

LAGGARD_VECTORISED void take_jumps(const Level* __restrict levels, size_t count,
                                   Level* __restrict latest, Level* __restrict jumps) {
  for (size_t i = 0; i < count; ++i) {
    const Level now = levels[i];
    const Level before = latest[i];
    const Level jump =
        std::clamp<Level>(static_cast<Level>(now - before), -kLargestJump, kLargestJump);
    jumps[i] = std::min(now, before) == 0 ? kNoJump : jump;
    latest[i] = now == 0 ? before : now;
  }
}

LAGGARD_VECTORISED void raise_to_lower(const Level* __restrict one, const Level* __restrict other,
                                       std::span<Level> usual) {
  for (size_t i = 0; i < usual.size(); ++i)
    usual[i] = std::max(usual[i], std::min(one[i], other[i]));
}

LAGGARD_VECTORISED size_t count_between(std::span<const Level> jumps, int least, int most) {
  const auto from = static_cast<uint16_t>(std::max(least, -kLargestJump));
  const auto width = static_cast<uint16_t>(std::min(most, kLargestJump) - from);
  size_t count = 0;
  for (size_t done = 0; done < jumps.size(); done += UINT16_MAX) {
    uint16_t part = 0;  // As narrow as the jumps, which doubles the speed.
    for (const Level jump :
         jumps.subspan(done, std::min<size_t>(jumps.size() - done, UINT16_MAX))) {
      part += static_cast<uint16_t>(jump - from) <= width ? 1 : 0;
    }
    count += part;
  }
  return count;
}

LAGGARD_VECTORISED int64_t sum_between(std::span<const Level> jumps, Level least, Level most) {
  int64_t sum = 0;
  for (size_t done = 0; done < jumps.size(); done += UINT16_MAX) {
    int32_t part = 0;
    for (const Level jump : jumps.subspan(done, std::min<size_t>(jumps.size() - done, UINT16_MAX)))
      part += jump >= least && jump <= most ? jump : 0;
    sum += part;
  }
  return sum;
}

LAGGARD_VECTORISED int reach_both_ways(std::span<const Level> jumps) {
  Level up = 0, down = 0;
  for (const Level jump : jumps) up = std::max(up, jump), down = std::min(down, jump);
  return std::min<int>(up, -down);
}

LAGGARD_VECTORISED void shift(std::span<Level> jumps, Level by) {
  for (Level& jump : jumps) {
    const Level moved =
        std::clamp<Level>(static_cast<Level>(jump - by), -kLargestJump, kLargestJump);
    jump = jump == kNoJump ? kNoJump : moved;
  }
}

LAGGARD_VECTORISED void keep_lasting(const Level* __restrict jumps, Level least,
                                     Level* __restrict nearest, std::span<Level> kept) {
  for (size_t i = 0; i < kept.size(); ++i) {
    const Level size = size_of_jump(kept[i]);
    const bool lasts = size_of_jump(static_cast<Level>(kept[i] + nearest[i])) >= size / 2;
    kept[i] = ((size >= least) & (size != kNoJump) & lasts) ? kept[i] : Level{0};
    nearest[i] = jumps[i] == kNoJump ? nearest[i] : jumps[i];
  }
}

LAGGARD_VECTORISED void mark_outliers(std::span<const Level> jumps, const Level* __restrict levels,
                                      Level together, Hurdles hurdles, Level* __restrict claims,
                                      uint8_t* __restrict marks) {
  const auto nearly_severe = static_cast<Level>(hurdles.severe_size - kLeastJump);
  for (size_t i = 0; i < jumps.size(); ++i) {
    const Level size = size_of_jump(jumps[i]);
    const auto high = static_cast<Level>(levels[i] - (jumps[i] > 0 ? 0 : jumps[i] + together));
    claims[i] = static_cast<Level>(high + 2 * std::min(size, hurdles.severe_size));
    marks[i] = (size >= hurdles.size) & (size != kNoJump) & (claims[i] >= hurdles.claim) &
               (high >= (size >= nearly_severe ? hurdles.severe : hurdles.mild));
  }
}

}  // namespace laggard
