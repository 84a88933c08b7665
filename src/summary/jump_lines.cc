#include "summary/jump_lines.h"

#include <algorithm>

#include "model/vectorised.h"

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

LAGGARD_VECTORISED void shift(std::span<Level> jumps, Level by) {
  for (Level& jump : jumps) {
    const Level moved =
        std::clamp<Level>(static_cast<Level>(jump - by), -kLargestJump, kLargestJump);
    jump = jump == kNoJump ? kNoJump : moved;
  }
}

LAGGARD_VECTORISED void mark_outliers(const Level* __restrict jumps, size_t count, Level least,
                                      uint8_t* __restrict marks) {
  for (size_t i = 0; i < count; ++i) {
    const auto size = std::max(jumps[i], static_cast<Level>(-jumps[i]));
    marks[i] = static_cast<uint8_t>(size >= least) & static_cast<uint8_t>(size != kNoJump);
  }
}

}  // namespace laggard
