// The encoder's choice of offsets. For each rank it weighs a few candidates' bits against the
// corrections that each would leave. Callable from any thread.
#pragma once

#include <span>

#include "codec/decode/frozen/pass.h"
#include "codec/decode/frozen/symbols.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// `windows` are the region's live ones in an era, at least two.
Offsets fit_offsets(const Pass& pass, const TileSource& source, const Place& place,
                    std::span<const size_t> windows, ConstLine previous);

}  // namespace laggard::codec
