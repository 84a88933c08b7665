// Learns which wait takes up each region's slack, from how the ranks differ. Uses all workers.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/sample/phases.h"

namespace laggard::analysis {

// For each column of the one phase, a place among the slack columns. A wait and the regions before
// it add up to the same on all ranks, so this is the choice that makes those sums most even.
std::vector<uint32_t> match_to_waits(const Sample& sample, std::span<const uint32_t> planes,
                                     const std::vector<Peers>& groups, const Phases& phases);

}  // namespace laggard::analysis
