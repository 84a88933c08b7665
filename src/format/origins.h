// Which ranks were joined to their run in which way, and ran which command. Leaves list them, inner
// nodes join the lists, and the first block that saves a window keeps the result. Pure functions.
#pragma once

#include "format/trace.pb.h"
#include "model/origin.h"

namespace laggard::format {

// Ranks must be added in rising order. One of unknown origin is left out.
void add_origin(Origins& origins, Origin origin, uint32_t rank);
// Adds ranks that lie above all of those in `origins`.
void join_origins(Origins& origins, const Origins& higher);

}  // namespace laggard::format
