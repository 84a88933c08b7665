// How much a rank's time varies for no reason, as its peers show. A cause must exceed what that
// would give by chance, somewhere among all the ranks and steps. Callable from any thread.
#pragma once

#include <span>

#include "analysis/causes/replay.h"

namespace laggard::analysis {

struct Noise {
  double step_ns = 0;  // The standard deviation in one step.
  double memory = 1;   // So many steps in a row are as one, since noise lingers.

  // The standard deviation of a mean over that many ranks and steps in a row.
  double of_mean(size_t ranks, size_t steps) const;
};

// That of the typical one of `ranks`.
Noise measure_noise(const Replay& replay, Where where, std::span<const uint32_t> ranks);

// The deviations that the highest of so many normal values stays under, with a margin.
double chance_deviations(double count);

}  // namespace laggard::analysis
