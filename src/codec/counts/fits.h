// The writer's choices for a count, which may change freely. Pure functions.
#pragma once

#include "codec/counts/count_coder.h"

namespace laggard::codec::counts {

// One count's true line in one window.
struct TrueLine {
  size_t window = 0;
  Numbers shares;   // Of the count's mean over all ranks,
  double step = 0;  // as is the size of a correction.
};

// Those of the `candidates` that save more bytes in these lines than they take, with their weights.
std::vector<Guide> fit_guides(std::span<const TrueLine> lines, std::span<const Guide> candidates,
                              const GuideLines& times);
Forecast fit_forecast(const TrueLine& line, const Forecast::Terms& terms);

}  // namespace laggard::codec::counts
