// Finds the stalls of a wide block, whose steps are too many for one search. Any thread.
#pragma once

#include "summary/summary.h"
#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// Gives the tile's summary the worst of them.
void add_wide_stalls(const BlockShape& shape, const TileView& tile, Summary& summary);

}  // namespace laggard::tree
