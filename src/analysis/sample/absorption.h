// Learns which wait takes up each region's slack, from how the ranks differ. Uses all workers.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/sample/phases.h"

namespace laggard::analysis {

using Assignment = std::vector<uint32_t>;  // A phase for each pace-setting column.

// Regions are numbered as a program first enters them, so those of a phase tend to be neighbours.
class RegionOrder {
 public:
  RegionOrder(const Sample& sample, const std::vector<Peers>& groups,
              std::span<const size_t> columns);

  // How often a group's regions come back to a phase that they had left.
  size_t returns(const Assignment& phases) const;

 private:
  std::vector<std::vector<uint32_t>> places_;  // Of the columns that each group runs.
};

// For each column of the one phase, a place among the slack columns. A wait and the regions before
// it add up to the same on all ranks, so this is the choice that makes those sums most even.
Assignment match_to_waits(const Sample& sample, std::span<const uint32_t> planes,
                          const std::vector<Peers>& groups, const Phases& phases,
                          const RegionOrder& order);

}  // namespace laggard::analysis
