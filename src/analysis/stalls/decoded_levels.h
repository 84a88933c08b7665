// The decoded work of some ranks over consecutive blocks, as levels of each plane's mean step.
// Immutable once made, which uses all workers.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "analysis/series/coverage.h"
#include "query/block_reader.h"
#include "summary/levels.h"

namespace laggard::analysis {

// The shortest spans for which the block stores its work: steps, or else windows. Ticks have
// none, because a rank's time in one of them says little.
std::vector<StepRange> planes_in(const query::Block& block);

// The planes of those blocks that can be read.
class WindowPlanes {
 public:
  WindowPlanes(const query::Trace& trace, Range<size_t> blocks,
               std::vector<Unreadable>& unreadable);

  const query::Trace& trace() const { return trace_; }
  size_t size() const { return planes_.size(); }
  StepRange steps(size_t plane) const { return planes_[plane].steps; }
  const query::Block& block(size_t plane) const { return planes_[plane].reader->block(); }
  Range<size_t> planes_of(StepRange steps) const;
  bool ran(size_t plane, size_t column) const { return tally(plane, column).sum_ns > 0; }
  // The most by which a rank's decoded mean step can be wrong.
  double error_ns(size_t plane, size_t column, uint32_t rank) const;
  // The whole plane's, if the rank is among its slowest.
  std::optional<int64_t> exact_ns(size_t plane, size_t column, uint32_t rank) const;

  // Each reader, and its first plane.
  struct Source {
    std::unique_ptr<const query::BlockReader> reader;
    size_t first_plane = 0;
  };
  std::span<const Source> sources() const { return sources_; }

 private:
  struct Plane {
    StepRange steps;
    const query::BlockReader* reader;
    uint32_t plane_in_block;
  };

  const Tally& tally(size_t plane, size_t column) const;

  const query::Trace& trace_;
  std::vector<Source> sources_;
  std::vector<Plane> planes_;
};

// Ranks that can be compared with each other.
struct DecodedLevels {
  std::vector<uint32_t> ranks;  // Rising.
  // For each column, a line for each plane. Empty for a wait.
  std::vector<std::vector<Level>> columns;

  double ns(size_t column, size_t plane, size_t place) const {
    return columns[column].empty() ? 0 : ns_of(columns[column][plane * ranks.size() + place]);
  }
  // The height of the load that moves, for each `width` planes: the most by which any rank stays
  // above its own light times for all of them, less what all ranks share.
  std::vector<double> swells_ns(size_t column, size_t width) const;
};

// One for each group that has enough ranks in `tiles`, which rise; the others join the largest.
// A tile that cannot be read stays zero.
std::vector<DecodedLevels> decode_levels(const WindowPlanes& planes,
                                         std::span<const uint32_t> tiles,
                                         std::vector<Unreadable>& unreadable);

}  // namespace laggard::analysis
