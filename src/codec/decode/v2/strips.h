// Waits are coded rank after rank, so their vectors run across time. A strip holds one rank's
// number for each window of an era, then for the era's usual window, then padding up to a whole
// chunk. Its places are called lanes. Pure functions.
#pragma once

#include <cmath>

#include "codec/lanes.h"
#include "model/limits.h"

namespace laggard::codec {

inline constexpr size_t kChunk = 8;
inline constexpr size_t kMaxStrip = kMaxBlockWindows + kChunk;

constexpr size_t strip_length(size_t windows) { return (windows / kChunk + 1) * kChunk; }

struct alignas(64) Strip : std::array<float, kMaxStrip> {};

// Calls body(lane) for each lane. No call may depend on another. For use inside `vectorized`.
template <typename Body>
void for_strip(size_t length, Body body) {
  size_t first = 0;
  do {
#pragma omp simd
    for (size_t lane = 0; lane < kChunk; ++lane) body(first + lane);
    first += kChunk;
  } while (first < length);
}

// Makes line `lane` the lane of that number in the strip of each rank. Other lanes become zero.
void lines_to_strips(std::span<const ConstLine> lines, Lines& strips);
// The reverse, for the first `count` lanes of `ranks` strips.
void strips_to_lines(const Lines& strips, size_t ranks, size_t count, Lines& lines);

// Of two uncertain times that are close, the later is on average later than either estimate.
class Later {
 public:
  explicit Later(float softness)
      : softness_(softness), bend_(softness > 0 ? 0.25F / softness : 0) {}

  float operator()(float a, float b) const {
    const float overlap = greater(softness_ - std::abs(a - b), 0);
    return greater(a, b) + overlap * overlap * bend_;
  }

 private:
  float softness_;
  float bend_;
};

}  // namespace laggard::codec
