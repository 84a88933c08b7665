// How much of a course each rank's series holds. A pure function.
#pragma once

#include "analysis/fit/model.h"

namespace laggard::analysis {

struct RankProfile {
  // For each rank, as a share of the usual time. Only their differences mean anything.
  std::vector<double> rises;
  // By how much the model has raised each then. What adds to that looks so much smaller.
  std::vector<double> factors;
  double error = 0;  // Of a rise.
};

// Stalls and other causes that come and go change it little. Unless the course lasts, neither do
// lasting ones.
RankProfile take_profile(const Residual& residual, const Noise& noise, const Course& course,
                         std::span<const uint32_t> ranks, size_t most_values);

}  // namespace laggard::analysis
