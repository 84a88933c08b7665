// A level is a value's logarithm in 16 bits. Levels rise with values, ratios become differences,
// and a vector holds four times as many, so the searches of a tile run on them. Pure functions.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <span>

namespace laggard {

using Level = int16_t;

inline constexpr int kLevelsPerDoubling = 512;

inline constexpr int64_t kMostLevelledNs = (int64_t{1} << 51) - 1;  // 26 days.

// A double's exponent and first fraction bits: the logarithm, with straight lines between powers of
// two. Vector units convert no 64-bit integers, but a double just above 2^52 holds one as it is.
inline uint16_t rough_level_of(int64_t ns) {
  const uint64_t odd = static_cast<uint64_t>(ns) << 1 | 1;
  const double exact = std::bit_cast<double>(odd | std::bit_cast<uint64_t>(0x1p52)) - 0x1p52;
  return static_cast<uint16_t>((std::bit_cast<uint64_t>(exact) >> 43) - (1023 << 9));
}

// The same from a float. One bit under the leading ten is cleared, so that no rounding reaches
// them.
inline uint16_t rough_level_of(uint32_t ns) {
  const uint32_t large = ns >= 1U << 30 ? UINT32_MAX : 0;  // A branch would cost the vectors.
  const uint32_t odd = (ns >> 1 & large) | ((ns << 1 | 1) & ~large);
  const auto near = static_cast<float>(static_cast<int32_t>(odd & ~(odd >> 16)));
  return static_cast<uint16_t>((std::bit_cast<uint32_t>(near) >> 14) - (127 << 9) +
                               (large & 2 << 9));
}

// Bends the straight lines into parabolas.
inline Level refine_level(uint16_t rough) {
  const auto fraction = static_cast<uint16_t>(rough & 511);
  const uint16_t bulge = static_cast<uint16_t>(fraction * ((512 - fraction) >> 1)) >> 8;
  return static_cast<Level>(rough + (static_cast<uint16_t>(bulge * 89) >> 8));
}

// Zero for zero alone. Within 0.7% of the logarithm of 2 ns + 1, and flat from kMostLevelledNs.
inline Level level_of(int64_t ns) {
  return refine_level(rough_level_of(std::min(ns, kMostLevelledNs)));
}

inline double ratio_of(int levels) { return std::exp2(levels / double{kLevelsPerDoubling}); }

// The value that a level stands for, to within 0.7%.
inline double ns_of(Level level) { return (ratio_of(level) - 1) / 2; }

// Each of `levels` becomes the lower, or the higher, of itself and the line's.
void lower_to(const Level* line, std::span<Level> levels);
void raise_to(const Level* line, std::span<Level> levels);

// Calls `visit` with the place of each mark that is 1, in order. Quick when they are few.
template <typename Visit>
void for_each_marked(std::span<const uint8_t> marks, Visit visit) {
  for (size_t next = 0; next < marks.size(); ++next) {
    const void* found = std::memchr(&marks[next], 1, marks.size() - next);
    if (found == nullptr) return;
    next = static_cast<const uint8_t*>(found) - marks.data();
    visit(next);
  }
}

}  // namespace laggard
