// What an error in a prediction costs the encoder later, in bits. Pure functions.
#pragma once

#include <cmath>

#include "codec/lanes.h"

namespace laggard::codec {

inline constexpr float kTypicalEra = 16;  // Windows.

inline constexpr float kDeviationOfMeanSize =
    1.25F;  // For a Gaussian. Spikes sway a mean size less.

// For a squared error of one unit: in each window, where noise then crosses the bound more often,
// and once in each era, where an offset has to make up for it.
struct Price {
  float per_window = 0;
  float per_era = 0;

  float of(float windows, float eras) const { return per_window * windows + per_era * eras; }
  float typical() const { return of(kTypicalEra, 1); }
};

constexpr float kLeastNoiseVariance = 0.02F;    // In squared units, like the next.
constexpr float kHalfCrossingVariance = 0.18F;  // Noise of this size starts to cross the bound.
constexpr float kBitsOfAVariance = 0.36F;       // Of a squared error as large as the noise.
constexpr float kBitsOfAnOffset = 0.7F;         // Of a squared unit, without noise.

// Large noise costs the logarithm of its size, so its price falls with its variance. Small noise
// never crosses the bound. Here and in the other fits, the constants come from a search for the
// fewest bytes over a dozen unlike workloads; none of them is part of the format.
inline Price price_of(float noise) {
  const float variance = noise * noise + kLeastNoiseVariance;
  const float crossing = 1 / (1 + std::pow(kHalfCrossingVariance / variance, 3));
  return {crossing * kBitsOfAVariance / variance,
          kBitsOfAnOffset * (1 + 2 * lesser(noise, 0.5F)) * (1 - crossing)};
}

}  // namespace laggard::codec
