// How often each rank has had a nonzero symbol in recent windows, and with which sign. One object
// belongs to one thread.
#pragma once

#include <cmath>

#include "codec/decode/frozen/symbols.h"

namespace laggard::codec {

// Rather than fade all old marks in each window, it makes new ones heavier.
class History {
 public:
  void clear(size_t ranks) {
    lines_.reshape(2, ranks);
    std::ranges::fill(lines_[0], 0);
    std::ranges::fill(lines_[1], 0);
    weight_ = 1;
  }

  void note(const Symbols& symbols) {
    if (weight_ > kHeaviest) lighten();
    weight_ *= 1 + kFading;
    for (const auto [at, value] : symbols) {
      lines_[0][at] += std::abs(value) > 1 ? 2 * weight_ : weight_;
      lines_[1][at] += value < 0 ? -weight_ : weight_;
    }
  }

  // These return functions of the position, for Hints.
  auto activity() const {
    return [line = lines_[0], scale = kFading / weight_](size_t i) {
      return std::sqrt(line[i] * scale);
    };
  }
  auto leaning() const {
    return [line = lines_[1], scale = 0.5F / weight_](size_t i) { return line[i] * scale; };
  }

 private:
  static constexpr float kFading = 0.125F;  // So a mark counts for about eight lines.
  // The weight passes this after 377 notes, and would overflow after 753.
  static constexpr float kHeaviest = 0x1p64F;

  // Marks that have long faded become zero, so that none gets subnormal.
  void lighten() {
    for (const size_t line : {0, 1}) {
      for (float& mark : lines_[line]) mark = std::abs(mark) < 1 ? 0 : mark / kHeaviest;
    }
    weight_ /= kHeaviest;
  }

  Lines lines_;
  float weight_ = 1;
};

}  // namespace laggard::codec
