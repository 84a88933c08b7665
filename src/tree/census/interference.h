// Boils the intervals in which processes could not run down to a short list for each block: like
// intervals of different ranks become one, and the mildest make way. Pure functions.
#pragma once

#include "tree/leaf/tile_buffer.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

void list_interference(const TileView& tile, bool by_clock, wire::Census& census);
// `higher` is of later ranks in a run of `ranks`.
void join_interference(wire::Census& into, const wire::Census& higher, uint32_t ranks);

}  // namespace laggard::tree
