// The times at which a program moves its load. They come from the exact series, which has every
// step even where the sample has few. Pure functions.
#pragma once

#include <optional>

#include "analysis/causes/finding.h"
#include "analysis/series/series.h"

namespace laggard::analysis {

struct Regrids {
  std::vector<uint32_t> moments;      // Rising. Empty if the load keeps no such rhythm.
  std::optional<size_t> column = {};  // What runs then, and only then.
  uint64_t period = 0;
  // If they even the load out: by how much a step's imbalance grows with each step since the last,
  // and what one of them costs.
  double growth_ns = 0;
  std::optional<double> cost_ns = {};

  // The moments since the last one, or since the start.
  size_t age_of(size_t moment) const;
};

// Those after which the imbalance falls and climbs again, or else other ranks are the slowest.
Regrids find_regrids(const query::Trace& trace, const Series& series);

}  // namespace laggard::analysis
