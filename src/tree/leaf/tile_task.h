// A leaf's part of a task: the census, the summary or the encoding of one tile. Any thread.
#pragma once

#include "tree/leaf/tile_buffer.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Throws Error if the task needs a row that the tile lacks, as it may after a move.
wire::Result do_tile_task(const wire::Task& task, const TileView& tile);

}  // namespace laggard::tree
