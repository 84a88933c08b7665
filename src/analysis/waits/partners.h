// Whom each rank waits for in one wait, and the kinds of partners that programs have. Plain data
// and pure functions.
#pragma once

#include <span>
#include <vector>

#include "analysis/sample/peers.h"

namespace laggard::analysis {

// Each rank waits for its team, and for one neighbour in each direction.
struct Partners {
  bool everyone = false;
  std::vector<uint32_t> teams = {};  // For each rank, the first of its team. Empty if it is alone.
  std::vector<uint32_t> strides = {};  // Of a grid's dimensions, and last the number of ranks.
  bool wraps = false;

  // Whether these all wait for each other.
  bool joins(std::span<const uint32_t> ranks) const;
  // From when each rank arrives to when it may leave. `pull` stands in for partners that are not
  // known: it is the share of its lead over the last rank that each gives up.
  void wait(std::span<const float> arrivals, float pull, std::span<float> ends) const;

  bool operator==(const Partners&) const = default;
};

// The groups, and teams of consecutive ranks.
std::vector<Partners> all_teams(const std::vector<Peers>& groups, uint32_t ranks);
// Those of up to three dimensions.
std::vector<Partners> all_grids(uint32_t ranks);

}  // namespace laggard::analysis
