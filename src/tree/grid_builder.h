// Turns a tile's rows, which follow each process's own table, into a grid that follows the block's.
// One thread.
#pragma once

#include <unordered_map>
#include <vector>

#include "model/block_shape.h"
#include "tree/tile_buffer.h"

namespace laggard::tree {

class GridBuilder {
 public:
  GridBuilder(const TileView& tile, const BlockShape& shape);

  // Both throw Error if the tile lacks a row.
  void build_steps(Grid& steps) const;
  // For a wide block, which has too many steps to hold at once.
  void build_windows(Grid& one_step, Grid& windows) const;

 private:
  // For each place in a process's table, the block's region that it adds to.
  struct Mapping {
    std::vector<uint16_t> regions;
    bool is_straight = true;  // Each place is the same in both.
  };

  void build_plane(uint64_t step, Grid& grid, size_t plane) const;
  void check_finished(uint64_t step, RankRange places) const;
  void add_by_table(const RowRun& run, Grid& grid, size_t plane) const;

  const TileView& tile_;
  const BlockShape& shape_;
  std::unordered_map<const RegionTable*, Mapping> by_table_;
  std::vector<const Mapping*> mappings_;  // For each rank.
};

}  // namespace laggard::tree
