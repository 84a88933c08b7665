// The part of a census that offers the ranks' calls, bytes and partners to the root. Each rank's
// are sums since it began, so a later table stands in for any that was lost or had no room. Pure
// functions.
#pragma once

#include "tree/leaf/tile_buffer.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

// `census` must have its ends. It offers those of the ranks that depart, and now and then of all.
void list_traffic(const wire::Task& task, const TileView& tile, wire::Census& census);

}  // namespace laggard::tree
