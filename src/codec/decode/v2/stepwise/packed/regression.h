// A linear model that writer and reader both refit by a Newton step as lines go by. Its inputs are
// a few numbers that hold for a whole line, and then some lines. One object belongs to one thread.
#pragma once

#include <array>

#include "codec/decode/v2/stepwise/packed/sums.h"

LAGGARD_PACKED_BEGIN

inline constexpr float kMostWeight = 16;
// Of the curvature of earlier lessons, at each new one.
inline constexpr float kKept = 0.94F;

// What one line has to teach.
struct Slopes {
  const float* pull;       // The slope of each element's gain by its prediction,
  const float* curvature;  // and how fast that slope falls.
  size_t length;
};

template <size_t kNumbers, size_t kLines>
class Regression {
 public:
  static constexpr size_t kInputs = kNumbers + kLines;
  using Row = std::array<float, kInputs>;
  using Inputs = std::array<const float*, kLines>;

  // `stiffness` is how much curvature the first weights count for.
  Regression(const Row& first_weights, float stiffness)
      : weights(first_weights), stiffness_(stiffness) {}

  // `factors` are the numbers, and then one for each line to be multiplied by.
  Row times(Row factors) const {
    for (size_t a = 0; a < kInputs; ++a) factors[a] *= weights[a];
    return factors;
  }

  // Returns the sum of the curvature.
  float learn(const Row& factors, const Inputs& lines, const Slopes& slopes) {
    const Sums<place_of(kLines + 1)> sums(slopes.length, Products{lines, slopes});
    Matrix system;
    Row pulls;
#pragma GCC unroll 16
    for (size_t a = 0; a < kInputs; ++a) {
      const size_t first = place_of(line_of(a));
      pulls[a] = sums[first] * factors[a];
#pragma GCC unroll 16
      for (size_t b = 0; b <= a; ++b) {
        system[a][b] = curvature_[a][b] =
            curvature_[a][b] * kKept + sums[first + 1 + line_of(b)] * factors[a] * factors[b];
      }
      system[a][a] += system[a][a] * kDamping + stiffness_;
    }
    step(system, pulls);
    return sums[1];
  }

  Row weights;

 private:
  using Matrix = std::array<Row, kInputs>;  // Symmetric, so only the lower triangle is used.

  // The diagonal grows by this part, so that floats can solve for inputs that are all alike.
  static constexpr float kDamping = 0x1p-9F;

  // All the numbers share a line of ones, which comes first. For each line there is its product
  // with the pull, and then with the curvature and each line up to itself.
  static constexpr size_t line_of(size_t input) {
    return input < kNumbers ? 0 : input - kNumbers + 1;
  }
  static constexpr size_t place_of(size_t line) { return line * (line + 3) / 2; }

  struct Products {
    void add(size_t i, Floats* sums) const {
      Floats values[kLines + 1];
      const Floats pull = load(slopes.pull + i);
      const Floats curvature = load(slopes.curvature + i);
      sums[0] += pull;
      sums[1] += curvature;
#pragma GCC unroll 8
      for (size_t a = 1; a <= kLines; ++a) {
        Floats* row = sums + place_of(a);
        values[a] = load(lines[a - 1] + i);
        const Floats weighed = curvature * values[a];
        row[0] += pull * values[a];
        row[1] += weighed;
#pragma GCC unroll 8
        for (size_t b = 1; b <= a; ++b) row[1 + b] += weighed * values[b];
      }
    }

    Inputs lines;
    Slopes slopes;
  };

  // Gaussian elimination.
  void step(Matrix& system, Row& pulls) {
    Row inverses;
#pragma GCC unroll 16
    for (size_t c = 0; c < kInputs; ++c) {
      inverses[c] = 1 / greater(system[c][c], stiffness_);
#pragma GCC unroll 16
      for (size_t a = c + 1; a < kInputs; ++a) {
        const float share = system[a][c] * inverses[c];
        pulls[a] -= share * pulls[c];
#pragma GCC unroll 16
        for (size_t b = c + 1; b <= a; ++b) system[a][b] -= share * system[b][c];
      }
    }
#pragma GCC unroll 16
    for (size_t done = 0; done < kInputs; ++done) {
      const size_t a = kInputs - 1 - done;
      const float change = pulls[a] * inverses[a];
      weights[a] = between(weights[a] + change, -kMostWeight, kMostWeight);
#pragma GCC unroll 16
      for (size_t b = 0; b < a; ++b) pulls[b] -= system[a][b] * change;
    }
  }

  float stiffness_;
  Matrix curvature_{};
};

LAGGARD_PACKED_END
