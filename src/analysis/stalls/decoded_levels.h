// The decoded work of some ranks over consecutive blocks, as levels of each plane's mean step.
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

// The shortest spans for which the block stores its work: steps, or else windows. Ticks have
// none, because a rank's time in one of them says little.
std::vector<StepRange> planes_in(const query::Block& block);

struct Plane {
  StepRange steps;
  std::shared_ptr<const query::BlockReader> reader;
  size_t block = 0;
  size_t row = 0;  // In its block.

  const Tally& tally(size_t column) const;
  // That of all its steps, if the rank is among its slowest.
  std::optional<int64_t> exact_ns(size_t column, uint32_t rank) const;
  // The most by which a rank's decoded mean step can be wrong.
  double error_ns(size_t column, uint32_t rank) const;
  // The same for any rank that is not listed.
  double tolerance_ns(size_t column) const;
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
  // The height of the load that moves, for each of the stretches that the planes lie in: the most
  // by which any rank stays above its own light times throughout it, less what all ranks share.
  std::vector<double> swells_ns(size_t column, std::span<const size_t> stretches) const;
};

// One for each group that has enough ranks in `tiles`, which rise; the others join the largest.
// A tile that cannot be read stays zero.
std::vector<DecodedLevels> decode_levels(const query::Trace& trace, std::span<const Plane> planes,
                                         std::span<const uint32_t> tiles,
                                         query::Attempts& attempts);

}  // namespace laggard::analysis
