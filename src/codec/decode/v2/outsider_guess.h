// An open rank also waits for ranks that the decoder does not know. The latest of them is its
// outsider. This guesses when an outsider usually arrives, by recursive least squares on what is
// already decoded. One object serves one phase, and belongs to one thread.
#pragma once

#include "codec/decode/v2/strips.h"

namespace laggard::codec {

// Times are in the wait's units, from the tile's mean arrival.
class OutsiderGuess {
 public:
  enum Clue {
    kOne,
    kOutsidersStart,  // Of this phase.
    kRanksStart,
    kRanksArrival,
    // The rest are the surprises of other guesses.
    kPhaseBefore,
    kEraBefore,
    kRankBefore,
    kEarlierRanks,
    kClues
  };
  using Clues = std::array<float, kClues>;

  OutsiderGuess() {
    for (size_t i = 0; i < kClues; ++i) covariance_[i][i] = kFirstVariance;
    covariance_[kOne][kOne] = kFirstVarianceOfOne;
    weights_[kOutsidersStart] = weights_[kRanksStart] = kFirstWeightOfAStart;
  }

  float guess(const Clues& clues) const { return dot_of(weights_, clues); }
  // The typical error of a guess.
  float deviation() const { return deviation_; }
  // How far an outsider's arrival moves with its start.
  float persistence() const {
    return kMostPersistence * between(weights_[kOutsidersStart] + weights_[kRanksStart], 0, 1);
  }

  // The outsider arrived this long after the guess. Returns the same.
  float saw(const Clues& clues, float error) { return learn(clues, error, 1); }
  // It arrived at most this long after the guess. Returns the error to be expected then.
  float missed(const Clues& clues, float most) {
    const float reach = kReachOfErrors * deviation_;
    return learn(clues, -Later(reach)(-most, 0), between(0.5F - 0.5F * most / reach, 0, 1));
  }

 private:
  static constexpr float kFirstVariance = 0.11F;
  static constexpr float kFirstVarianceOfOne = 16;
  static constexpr float kFirstWeightOfAStart = 0.4F;
  static constexpr float kFirstDeviation = 2;
  static constexpr float kMostPersistence = 0.88F;
  // In deviations. With it `Later` gives about the mean of a Gaussian that is cut off.
  static constexpr float kReachOfErrors = 1.9F;
  static constexpr float kTrustInALesson = 0.5F;  // Neighbouring outsiders say much the same.
  static constexpr float kDeviationRate = 0.015F;

  static float dot_of(const Clues& a, const Clues& b) {
    std::array<float, 4> sums;
    for (size_t i = 0; i < 4; ++i) sums[i] = a[i] * b[i] + a[i + 4] * b[i + 4];
    return (sums[0] + sums[2]) + (sums[1] + sums[3]);
  }

  float learn(const Clues& clues, float error, float certainty) {
    const float variance = deviation_ * deviation_;
    Clues gains{};
    for (size_t row = 0; row < kClues; ++row) {
#pragma omp simd
      for (size_t i = 0; i < kClues; ++i) gains[i] += covariance_[row][i] * clues[row];
    }
    const float scale = 1 / (variance + greater(dot_of(gains, clues), 0));
    const float narrowing = kTrustInALesson * certainty * scale;
    for (size_t row = 0; row < kClues; ++row) {
      weights_[row] += gains[row] * (error * scale);
#pragma omp simd
      for (size_t i = 0; i < kClues; ++i) covariance_[row][i] -= gains[row] * gains[i] * narrowing;
    }
    const float change = error * error - certainty * variance;
    deviation_ = std::sqrt(between(variance + change * kDeviationRate, 0x1p-4F, 0x1p40F));
    return error;
  }

  Clues weights_{};
  std::array<Clues, kClues> covariance_{};
  float deviation_ = kFirstDeviation;
};

}  // namespace laggard::codec
