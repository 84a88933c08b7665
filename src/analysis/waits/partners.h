// Whom each rank waits for in one wait, and the kinds of partners that programs have. Plain data
// and pure functions.
#pragma once

#include <span>
#include <vector>

#include "analysis/sample/peers.h"

namespace laggard::analysis {

// The ranks are those that have the wait, counted from zero. By default they wait for nobody.
struct Partners {
  bool everyone = false;
  uint32_t ranks = 0;  // How many the rest is meant for. Zero if it suits any number.
  // Each rank waits for a team of so many, whose numbers lie so far apart.
  uint32_t team_size = 1;
  uint32_t team_stride = 1;
  std::vector<uint32_t> firsts = {};   // Or for its group. For each rank, the first of that.
  std::vector<uint32_t> strides = {};  // Or for its neighbours on a grid. The last is `ranks`.
  bool wraps = false;
  // Or rank r for `others` from `ends[r - 1]` up to `ends[r]`.
  std::vector<uint32_t> ends = {};
  std::vector<uint32_t> others = {};

  bool suits(size_t count) const { return ranks == 0 || ranks == count; }
  // Whether these all wait for each other.
  bool joins(std::span<const uint32_t> some) const;
  // From when each rank arrives to when it may leave. `pull` stands in for partners that are not
  // known: it is the share of its lead over the last rank that each gives up.
  void wait(std::span<const float> arrivals, float pull, std::span<float> leavings) const;
  bool operator==(const Partners&) const = default;
};

// The groups, and the teams along any one axis of a grid, such as tensor and data groups.
std::vector<Partners> all_teams(const std::vector<Peers>& groups, RankRange among);
// Those of up to three dimensions.
std::vector<Partners> all_grids(uint32_t ranks);
// Each pair of a stride and a size over one that an axis of a grid of so many ranks can have.
std::vector<std::pair<uint32_t, uint32_t>> all_axes(uint32_t ranks);

}  // namespace laggard::analysis
