// Reads a tile's rows, which follow each process's own table, as a grid that follows the block's.
// Values stay packed: as a Grid they would take twice the memory of the rows, and longer to write
// than to unpack again. Any thread.
#pragma once

#include <functional>
#include <unordered_map>
#include <vector>

#include "model/block_shape.h"
#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

class TileGrid final : public GridSource {
 public:
  // Has a plane for each of `windows`. Throws Error if the tile lacks a row of them. The tile must
  // outlive it.
  TileGrid(const TileView& tile, const SharedRegions& regions, std::vector<StepRange> windows);
  // The same with a line for each of these counts.
  TileGrid(const TileView& tile, std::span<const std::string> counts,
           std::vector<StepRange> windows);
  TileGrid(const TileGrid&) = delete;
  TileGrid& operator=(const TileGrid&) = delete;

  void read(size_t window, size_t region, uint32_t first, std::span<int64_t> values) const override;
  bool read_narrow(size_t window, size_t region, std::span<uint32_t> values) const override;
  void prefetch(size_t window, size_t region) const override;

 private:
  // For each place in a process's table, the block's region that it adds to.
  using Mapping = std::vector<size_t>;

  TileGrid(const TileView& tile, size_t lines, const std::function<size_t(const Region&)>& line_of,
           std::vector<StepRange> windows);
  void check_rows(uint64_t step) const;
  bool find_shared_places();
  bool lines_lie_together() const;
  void pack_again();
  void add_run(const RowRun& run, int64_t most_ns, Grid& plane) const;

  const TileView& tile_;
  std::vector<StepRange> steps_;  // Of each window.
  std::unordered_map<const RegionTable*, Mapping> by_table_;
  std::vector<const Mapping*> mappings_;  // For each rank.
  std::vector<size_t> places_;            // Each line's in the tables, if all ranks agree on those.
  // For each window and region. Empty if the lines are read from the slabs.
  std::vector<Column> lines_;
  std::vector<std::vector<char>> line_bytes_;
};

}  // namespace laggard::tree
