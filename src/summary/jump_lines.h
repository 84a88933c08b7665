// Vector passes over one step's jumps: each rank's change of level. Pure functions.
#pragma once

#include <cstdint>
#include <span>

#include "summary/levels.h"

namespace laggard {

inline constexpr Level kNoJump = INT16_MAX;  // Above every real one, so that counts leave it out.
inline constexpr int kLargestJump = 16'383;

inline Level size_of_jump(Level jump) { return std::max(jump, static_cast<Level>(-jump)); }

// The jumps from `latest` to `levels`. Then `latest` takes the levels that are not zero.
void take_jumps(const Level* levels, size_t count, Level* latest, Level* jumps);
// Raises each of `usual` to the lower of the two lines' levels.
void raise_to_lower(const Level* one, const Level* other, std::span<Level> usual);
// Both ends are included.
size_t count_between(std::span<const Level> jumps, int least, int most);
int64_t sum_between(std::span<const Level> jumps, Level least, Level most);
// The lesser of the largest jump up and the largest down.
int reach_both_ways(std::span<const Level> jumps);
// Subtracts `by`.
void shift(std::span<Level> jumps, Level by);
// Sets to zero those of `kept` that are under `least`, up or down, and those that the `nearest`
// jumps undo. Then `nearest` takes the jumps that there are.
void keep_lasting(const Level* jumps, Level least, Level* nearest, std::span<Level> kept);

// What a jump must reach to be examined.
struct Hurdles {
  Level size = 0;
  Level mild = 0;    // By its high side.
  Level severe = 0;  // The same, if the jump comes within kLeastJump of `severe_size`.
  Level severe_size = 0;
  Level claim = 0;
};
// Writes each jump's claim, which grows with its size and its high side, and marks with 1 those
// that pass. They led to `levels`, and `together` has been taken out of them.
void mark_outliers(std::span<const Level> jumps, const Level* levels, Level together,
                   Hurdles hurdles, Level* claims, uint8_t* marks);

}  // namespace laggard
