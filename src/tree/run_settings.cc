#include "tree/run_settings.h"

#include "model/error.h"

namespace laggard::tree {

// A run has an aggregator for each small tile only where they share the ranks' cores. Small tiles
// then halve what the busiest core loses, for 2 to 3% more bytes.
Tiling RunSettings::tiling(uint32_t ranks, size_t aggregators) const {
  Tiling tiling = choose_tiling(ranks, tile_ranks, fan_in);
  if (tile_ranks == 0 && aggregators > tiling.weighted_tiles())
    tiling.tile_ranks = Tiling{}.tile_ranks;
  return tiling;
}

void check_budget(const RunSettings& settings, uint32_t ranks) {
  // A header and one coarse window, which also takes about a byte for each rank.
  constexpr uint64_t kFirstRecordsBytes = 4096;
  // A gap's record for each block, spread over its steps.
  constexpr uint64_t kGapBytesPerStep = 2;
  const uint64_t least = kFirstRecordsBytes + ranks + kGapBytesPerStep * settings.expected_steps;
  if (settings.budget_bytes < least) {
    throw Error("a budget of {} bytes is too small to hold anything of this run; give at least {}",
                settings.budget_bytes, least);
  }
}

}  // namespace laggard::tree
