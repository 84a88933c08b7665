// Some ranks' time in each region, summed over steps, beside that of their peers. Callable from
// several threads at once.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "query/trace.h"
#include "view/cache.h"

namespace laggard::view {

// Both are for one rank, on average.
struct RegionShare {
  double ns = 0;
  double peers_ns = 0;
  double mean_ns = 0;   // Of all ranks.
  double error_ns = 0;  // The most by which `ns` is off, unless the profile is estimated.
};

struct Profile {
  StepRange steps;  // Whole windows.
  uint64_t saved_steps = 0;
  std::vector<RegionShare> regions;  // By column.
  bool estimated = false;            // Some of it is from levels, which have no certain bound.
  double progress = 1;               // Below one, nothing is summed yet: ask again.
  std::string problem;               // Why some steps are left out.

  size_t bytes() const { return sizeof(Profile) + regions.size() * sizeof(RegionShare); }
};

// The other ranks of the same groups, or all other ranks if the groups have no others.
std::vector<RankRange> peers_of(const query::Trace& trace, const std::vector<RankRange>& ranks);

// Each block's share is kept, so a long sum is made over several calls, and a pan repeats little.
class Profiles {
 public:
  // `ranks` must rise, and not be empty.
  Profile sum(const query::Trace& trace, const std::vector<RankRange>& ranks, StepRange steps);

 private:
  static constexpr size_t kBytes = size_t{64} << 20;

  // By a checksum of the ranks, the block, the steps in it, and whether it is from levels.
  Cache<std::tuple<uint64_t, size_t, uint64_t, uint64_t, bool>, Profile> of_blocks_{kBytes};
};

}  // namespace laggard::view
