// Finds work that climbs, falls back at once, and may climb again, in the exact series. Pure
// functions.
#pragma once

#include <vector>

#include "analysis/series/series.h"

namespace laggard::analysis {

// All are places in the series' moments.
struct Climbs {
  size_t start = 0;             // Of the first climb.
  std::vector<size_t> falls;    // The first moment after each.
  std::vector<bool> is_raised;  // For each moment: whether it lies above the foot of a climb.
};

// It has no falls unless the mean work does nothing between them but climb or stay low.
Climbs find_climbs(const Series& series);

}  // namespace laggard::analysis
