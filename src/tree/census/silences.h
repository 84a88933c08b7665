// The part of a census that finds the ranks whose agents are silent, and what was last heard of
// them. Pure functions.
#pragma once

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

void list_silences(const TileView& tile, wire::Census& census);
// `higher` is of later ranks in a run of `ranks`.
void join_silences(wire::Census& into, const wire::Census& higher, uint32_t ranks);

}  // namespace laggard::tree
