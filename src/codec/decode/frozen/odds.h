// Learns where a line's nonzero symbols fall: a logistic regression on hints that writer and reader
// both have, refitted by a Newton step as lines go by. One object belongs to one thread.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "codec/decode/frozen/algebra.h"
#include "codec/lanes.h"

namespace laggard::codec {

// Lines of numbers from about 0 to 1 that may say something about each position.
class Hints {
 public:
  static constexpr size_t kMost = 12;

  void clear(size_t length) {
    lines_.reshape(kMost + 1, length);
    count_ = 0;
    leaning_ = false;
    echoes.clear();
  }
  Line add() { return lines_[count_++]; }
  template <typename Value>
  void add(Value value) {
    fill(add(), value);
  }
  // Which sign a symbol is expected to have: -1 and 1 are strong expectations.
  template <typename Value>
  void lean(Value value) {
    fill(lines_[kMost], value);
    leaning_ = true;
  }

  size_t count() const { return count_; }
  ConstLine operator[](size_t index) const { return lines_[index]; }
  float leaning(size_t at) const { return leaning_ ? lines_[kMost][at] : 0; }

  // A nonzero symbol is a hint for the positions this far after it.
  std::vector<uint32_t> echoes;

 private:
  Lines lines_;
  size_t count_ = 0;
  bool leaning_ = false;
};

// The chance of a nonzero symbol, from the base 2 logarithm of its odds. The power of two is drawn
// straight between whole exponents, so that it needs no library and is the same everywhere.
constexpr float chance_of(float logit) {
  const float exponent = between(-logit, -30, 30);
  return 1 / (1 + std::bit_cast<float>(static_cast<int32_t>((exponent + 127) * 0x1p23F)));
}

class Odds {
 public:
  float weight(size_t hint) const { return weights_[hint]; }
  // The first hint is a constant.
  void shift(float logit) { weights_[0] += logit; }

  // Adds the weighted hints from `first` on to `logits`.
  void weigh(const Hints& hints, size_t first, Line logits) const;
  // `outcomes` is 1 at the nonzero symbols. Both lines are used up.
  void learn(const Hints& hints, Line logits, Line outcomes, Line scratch);
  // Keeps the weights, but lets the next lines change them freely.
  void loosen() { lessons_ = 0; }
  // Whether this line is worth learning from: the first few are, then a few more.
  bool takes_lesson() { return ++lessons_ <= kFirstLessons || lessons_ % kLessonPeriod == 0; }

 private:
  static constexpr uint32_t kFirstLessons = 6;
  static constexpr uint32_t kLessonPeriod = 4;

  std::array<float, Hints::kMost> weights_{};
  SquareMatrix certainty_{Hints::kMost};
  uint32_t lessons_ = 0;
};

}  // namespace laggard::codec
