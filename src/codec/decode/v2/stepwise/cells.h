// The units in which the stepwise mode sees a tile's lines. Immutable once built.
#pragma once

#include <vector>

#include "codec/decode/frozen/frame.h"
#include "codec/lanes.h"

namespace laggard::codec {

// To base 2, and drawn straight between whole exponents, so that they are the same everywhere.
inline float rough_log(float value) {
  return static_cast<float>(std::bit_cast<int32_t>(value)) * 0x1p-23F - 127;
}
inline float rough_power(float exponent) {
  return std::bit_cast<float>(static_cast<int32_t>((exponent + 127) * 0x1p23F));
}

// A value is stored as a whole number of cells from an origin that its prediction sets.
struct Cells {
  explicit Cells(const LineFacts& line)
      : ceiling_ns(static_cast<float>(line.ceiling_ns)),
        reach_ns(static_cast<float>(line.tolerance_ns)),
        width_ns(2 * reach_ns + 1),
        top_ns(greater(ceiling_ns - reach_ns, 0)) {}

  // Whether one cell holds every possible value, so that there is nothing to store.
  bool one() const { return top_ns <= reach_ns; }

  float ceiling_ns;
  float reach_ns;  // From a cell's middle to its ends.
  float width_ns;
  float top_ns;  // The lowest origin whose cell reaches the ceiling.
};

// A region's pattern is how its ranks differ from their mean. It shows more strongly in a window
// with a higher mean or a higher tenth place. One unit of it is about a cell in a typical window.
class Scales {
 public:
  explicit Scales(const BlockShape& shape, const Frame& frame);

  // For each unit of the pattern. Zero unless the line is live.
  float ns(size_t window, size_t region) const { return ns_[region * kMaxBlockWindows + window]; }
  float sum_ns(size_t region) const {
    return sum(std::span(ns_).subspan(region * kMaxBlockWindows, kMaxBlockWindows));
  }

 private:
  std::vector<float> ns_;
};

}  // namespace laggard::codec
