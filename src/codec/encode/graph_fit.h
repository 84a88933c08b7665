// The encoder's search for a tile's graph. A rank's wait ends just after its last partner arrives,
// and never before any partner does. So a partner shows by meeting those ends in several windows,
// and by overrunning none. Callable from any thread.
#pragma once

#include "codec/decode/frozen/pass.h"
#include "codec/decode/v2/partners.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// About the wait of a rank that arrives last, from one window's waits.
float latency_of(ConstLine waits);

Graph fit_graph(const Pass& pass, const TileSource& source, std::span<const Phase> phases);

}  // namespace laggard::codec
