// The encoder's side of the factors: it builds their time tree and quantises their coefficients.
// Callable from any thread.
#pragma once

#include "codec/decode/frozen/factors.h"
#include "codec/decode/frozen/waits.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

FactorPlan fit_factors(const Tile& tile, const TileSource& source, std::span<const Phase> phases);

}  // namespace laggard::codec
