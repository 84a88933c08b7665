// The encoder's choice of a region's grain, once it has predicted the region. Callable from any
// thread.
#pragma once

#include "codec/decode/frozen/lattice.h"
#include "codec/decode/frozen/pass.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// Zero unless the values lie on a grid that is coarse beside their tolerance.
int64_t find_tick(const Tile& tile, const TileSource& source, size_t region);
int choose_guard(const Pass& pass, const TileSource& source, size_t region);
int choose_stepwise_guard(const Tile& tile, const TileSource& source, size_t region);

}  // namespace laggard::codec
