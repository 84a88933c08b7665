// Which regions a block has: the ranks' own tables are matched by name, and past kMaxRegions the
// smallest fold into one for each kind. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "tree/leaf/tile_buffer.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// One rank's time in all of a tile's steps, for as much of its table as its rows use.
using RankTotals = std::vector<double>;

// Lists the regions by rank, and within a rank in the order in which it named them.
void list_regions(const TileView& tile, std::span<const RankTotals> totals, wire::Census& census);
// `higher` is of later ranks.
void join_regions(wire::Census& into, const wire::Census& higher);

// Writes the block's table and calls, from the census of all ranks. A region's kind is the one that
// most ranks gave it.
void describe_regions(const wire::Census& census, format::Block& block);

}  // namespace laggard::tree
