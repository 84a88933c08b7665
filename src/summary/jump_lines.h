// Vector passes over one step's jumps: each rank's change of level. Pure functions.
#pragma once

#include <cstdint>
#include <span>

#include "summary/levels.h"

namespace laggard {

inline constexpr Level kNoJump = INT16_MAX;  // Above every real one, so that counts leave it out.
inline constexpr int kLargestJump = 16'383;

// The jumps from `latest` to `levels`. Then `latest` takes the levels that are not zero.
void take_jumps(const Level* levels, size_t count, Level* latest, Level* jumps);
// Raises each of `usual` to the lower of the two lines' levels.
void raise_to_lower(const Level* one, const Level* other, std::span<Level> usual);
// Both ends are included.
size_t count_between(std::span<const Level> jumps, int least, int most);
int64_t sum_between(std::span<const Level> jumps, Level least, Level most);
// Subtracts `by`.
void shift(std::span<Level> jumps, Level by);
// Marks with 1 the jumps of `least` or more, up or down.
void mark_outliers(const Level* jumps, size_t count, Level least, uint8_t* marks);

}  // namespace laggard
