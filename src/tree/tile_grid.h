// Reads a tile's rows, which follow each process's own table, as a grid that follows the block's.
// It holds no values: they would take twice the memory of the rows, and longer to write than to
// unpack again. Any thread.
#pragma once

#include <vector>

#include "model/block_shape.h"
#include "tree/tile_buffer.h"

namespace laggard::tree {

class TileGrid final : public GridSource {
 public:
  // Has a plane for each of `windows`. Throws Error if the tile lacks a row of them. The tile must
  // outlive it.
  TileGrid(const TileView& tile, const SharedRegions& regions, std::vector<StepRange> windows);

  void read(size_t window, size_t region, uint32_t first, std::span<int64_t> values) const override;
  void prefetch(size_t window, size_t region) const override;

 private:
  // Neighbouring ranks that have a region at the same place in their tables.
  struct Stretch {
    RankRange places;
    size_t own_region;
  };
  // Rising and apart from each other. A region into which others fold has several.
  using Layer = std::vector<Stretch>;

  void map_regions(const SharedRegions& regions);
  static void add_stretch(Stretch stretch, std::vector<Layer>& layers);
  void check_rows(uint64_t step) const;
  void add_layer(const Layer& layer, uint64_t step, uint32_t first, std::span<int64_t> sums) const;

  const TileView& tile_;
  std::vector<StepRange> steps_;            // Of each window.
  std::vector<std::vector<Layer>> layers_;  // Of each region.
};

}  // namespace laggard::tree
