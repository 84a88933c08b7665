// The first task of a block: which steps are whole, when they ran, and what the processes are and
// do. Each leaf takes it for a tile, and parents join their children's. Pure functions.
#pragma once

#include <span>

#include "tree/leaf/tile_buffer.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

wire::Census take_census(const wire::Task& task, const TileView& tile);
// The children are in rank order. Throws Error if one does not fit the task.
wire::Census join_censuses(const wire::Task& task, std::span<const wire::Result> children);

}  // namespace laggard::tree
