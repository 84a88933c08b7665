// A linear model that writer and reader both refit by a Newton step as lines go by. Its inputs are
// a few numbers that hold for a whole line, and then some lines. One object belongs to one thread.
#pragma once

#include <array>
#include <utility>

#include "codec/decode/v2/stepwise/packed/sums.h"

LAGGARD_PACKED_BEGIN

inline constexpr float kMostWeight = 16;
// Of the curvature of earlier lessons, at each new one.
constexpr float kKept = 0.8F;

// In a lesson this stands for 1, in pulls and in the line of ones.
inline constexpr int kLessonOne = 1024;
// With no input larger than this, so many places add up to less than 2^31.
inline constexpr int kMostInput = 2047;
inline constexpr size_t kLessonPlaces = 512;

struct Input {
  const int16_t* line;
  int gain;    // A fraction that brings it within kMostInput.
  float unit;  // What the integer 1 stands for, before that gain.
};

// What some places have to teach.
struct Slopes {
  const int16_t* pull;  // The slope of each place's gain by its prediction.
  const int16_t* root;  // A fraction, whose square is how fast that slope falls.
  size_t first, end;
};

template <size_t kNumbers, size_t kLines>
class Regression {
 public:
  static constexpr size_t kInputs = kNumbers + kLines;
  using Row = std::array<float, kInputs>;
  using Numbers = std::array<float, kNumbers>;

  // `stiffness` is how much curvature each first weight counts for.
  Regression(const Row& first_weights, const Row& stiffness)
      : weights(first_weights), stiffness_(stiffness) {}

  // Returns the sum of the curvature, if the model has numbers.
  float learn(const Numbers& numbers, const std::array<Input, kLines>& inputs,
              const Slopes& slopes) {
    Sums sums;
    for (size_t first = slopes.first; first < slopes.end; first += kLessonPlaces) {
      add_up(inputs, slopes, first, std::min(kLessonPlaces, slopes.end - first), sums);
    }
    Row factors;
    for (size_t a = 0; a < kNumbers; ++a) factors[a] = numbers[a] / kLessonOne;
    for (size_t a = 0; a < kLines; ++a)
      factors[kNumbers + a] = inputs[a].unit * 0x1p15F / inputs[a].gain;
    step(factors, sums);
    return sums.curvatures[0][0] / (kLessonOne * kLessonOne);
  }

  // For a model without lines.
  void learn(const Numbers& numbers, float pull, float curvature) {
    step(numbers, {{pull * kLessonOne}, {{curvature}}});
  }

  Row weights;

 private:
  using Matrix = std::array<Row, kInputs>;  // Symmetric, so only the lower triangle is used.

  // The diagonal grows by this part, so that floats can solve for inputs that are all alike.
  static constexpr float kDamping = 0x1p-9F;

  // All the numbers share a line of ones, which comes first.
  static constexpr size_t kOnes = kNumbers > 0;
  static constexpr size_t kAllLines = kOnes + kLines;
  static constexpr size_t line_of(size_t input) {
    return input < kNumbers ? 0 : input - kNumbers + kOnes;
  }

  // By line, with room for add_products.
  struct Sums {
    float pulls[kAllLines + 3] = {};
    float curvatures[kAllLines][kAllLines + 3] = {};
  };

  static void add_up(const std::array<Input, kLines>& inputs, const Slopes& slopes, size_t first,
                     size_t count, Sums& sums) {
    alignas(64) int16_t rooted[kAllLines][kLessonPlaces];
    Shorts gains[kAllLines];
    const int16_t* lines[kAllLines];
    for (size_t a = 0; a < kLines; ++a) {
      gains[kOnes + a] = all(inputs[a].gain);
      lines[kOnes + a] = inputs[a].line + first;
    }
    Ints pulls[kAllLines + 3] = {};
    for (size_t i = 0; i < count; i += kShorts) {
      const Shorts pull = load(slopes.pull + first + i);
      const Shorts root = load(slopes.root + first + i);
#pragma GCC unroll 8
      for (size_t a = 0; a < kAllLines; ++a) {
        const Shorts value = a < kOnes ? all(kLessonOne) : times(load(lines[a] + i), gains[a]);
        pulls[a] += pair_products(value, pull);
        store(rooted[a] + i, times(value, root));
      }
    }
    add_totals<kAllLines>(pulls, sums.pulls);
    for (size_t a = 0; a < kAllLines; ++a) lines[a] = rooted[a];
    add_rows(lines, count, sums, std::make_index_sequence<kAllLines>());
  }

  template <size_t... kRows>
  static void add_rows(const int16_t* const* lines, size_t count, Sums& sums,
                       std::index_sequence<kRows...>) {
    (add_products<kRows + 1>(lines[kRows], lines, count, sums.curvatures[kRows]), ...);
  }

  void step(const Row& factors, const Sums& sums) {
    Matrix system;
    Row pulls;
#pragma GCC unroll 8
    for (size_t a = 0; a < kInputs; ++a) {
      pulls[a] = sums.pulls[line_of(a)] / kLessonOne * factors[a];
#pragma GCC unroll 8
      for (size_t b = 0; b <= a; ++b) {
        system[a][b] = curvature_[a][b] =
            curvature_[a][b] * kKept +
            sums.curvatures[line_of(a)][line_of(b)] * factors[a] * factors[b];
      }
      system[a][a] += system[a][a] * kDamping + stiffness_[a];
    }
    solve(system, pulls);
  }

  // Gaussian elimination.
  void solve(Matrix& system, Row& pulls) {
    Row inverses;
#pragma GCC unroll 8
    for (size_t c = 0; c < kInputs; ++c) {
      inverses[c] = 1 / greater(system[c][c], stiffness_[c]);
#pragma GCC unroll 8
      for (size_t a = c + 1; a < kInputs; ++a) {
        const float share = system[a][c] * inverses[c];
        pulls[a] -= share * pulls[c];
#pragma GCC unroll 8
        for (size_t b = c + 1; b <= a; ++b) system[a][b] -= share * system[b][c];
      }
    }
#pragma GCC unroll 8
    for (size_t done = 0; done < kInputs; ++done) {
      const size_t a = kInputs - 1 - done;
      const float change = pulls[a] * inverses[a];
      weights[a] = between(weights[a] + change, -kMostWeight, kMostWeight);
#pragma GCC unroll 8
      for (size_t b = 0; b < a; ++b) pulls[b] -= system[a][b] * change;
    }
  }

  Row stiffness_;
  Matrix curvature_{};
};

LAGGARD_PACKED_END
