// Load that changes at regrids. These read the exact series, which has every step even where the
// sample has few. Pure functions.
#pragma once

#include <optional>

#include "analysis/causes/finding.h"
#include "analysis/series/series.h"

namespace laggard::analysis {

// Imbalance that climbs and falls at once, again and again.
std::optional<When> find_growth(const Series& series);

// Names the region, and its period, after which other ranks are the slowest, if there is one.
void find_regrid(const Series& series, Finding& finding);

}  // namespace laggard::analysis
