// The ranks and hosts that the exact lists show far ahead of the rest for much of a run. Sums and
// maxima alone would take a step of one of them for a step of another. Pure functions.
#pragma once

#include <vector>

#include "analysis/series/series.h"

namespace laggard::analysis {

// For each leader, the costliest first: by how much it led in a step of each moment, or zero.
std::vector<std::vector<float>> leads_of_leaders(const query::Trace& trace, const Series& series);

}  // namespace laggard::analysis
