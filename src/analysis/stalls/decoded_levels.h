// The decoded work of some ranks over consecutive blocks, as a level for each step.
// Immutable once made, which uses all workers.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "query/attempts.h"
#include "query/block_reader.h"
#include "summary/levels.h"

namespace laggard::analysis {

// Whether stalls can be sought in the block's values. A rank's time in one tick says little, and
// neither does one window for a whole block.
bool shows_steps(const query::Block& block);

// One step of such a block.
struct Plane {
  uint64_t step = 0;
  std::shared_ptr<const query::BlockReader> reader;
  size_t block = 0;
  size_t row = 0;  // Among its block's saved steps.
  query::Window window;

  // Whether the step has lists of its own. If not, tally() is that of its window.
  bool has_lists() const { return reader->summary().steps.planes() > 0 || window.steps.count == 1; }
  const Tally& tally(size_t column) const;
  double per_step(double tallied_ns) const {
    return tallied_ns / (has_lists() ? 1 : window.steps.count);
  }
  // Empty unless the rank is among the slowest.
  std::optional<int64_t> exact_ns(size_t column, uint32_t rank) const;
  // The most by which any other decoded value can be wrong. Empty if only its window's is known.
  std::optional<double> tolerance_ns(size_t column) const;
  // The same for the mean step of its window, if it has no bound of its own.
  double mean_tolerance_ns(size_t column) const;
  // The most that a rank can have taken whose time decodes as `ns`. Without lists, its window's
  // tenth place stands in for the step's.
  double most_ns(size_t column, uint32_t rank, double ns) const;
};

// Of those blocks that can be read.
std::vector<Plane> open_planes(const query::Trace& trace, Range<size_t> blocks,
                               query::Attempts& attempts);

// Ranks that can be compared with each other.
struct DecodedLevels {
  std::vector<uint32_t> ranks;  // Rising.
  bool grouped = false;         // The run has other groups.
  // For each column, a line for each plane. Empty for a wait.
  std::vector<std::vector<Level>> columns;

  double ns(size_t column, size_t plane, size_t place) const {
    return columns[column].empty() ? 0 : ns_of(columns[column][plane * ranks.size() + place]);
  }
  size_t place_of(uint32_t rank) const {
    return std::ranges::lower_bound(ranks, rank) - ranks.begin();
  }
  // The height of the load that moves, for each stretch of kBriefSteps planes: the most by which
  // any rank stays above its own light times throughout it, less what all ranks share.
  std::vector<double> swells_ns(size_t column) const;
  // A column's lines without the rises of up to kBriefSteps. Longer ones keep their edges.
  std::vector<Level> without_spikes(size_t column) const;
};

// One for each group that has enough ranks in `tiles`, which rise; the others join the largest.
// A tile that cannot be read stays zero.
std::vector<DecodedLevels> decode_levels(const query::Trace& trace, std::span<const Plane> planes,
                                         std::span<const uint32_t> tiles,
                                         query::Attempts& attempts);

}  // namespace laggard::analysis
