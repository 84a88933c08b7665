// Guesses from a sample of a tile's values which mode will store it in fewer bytes. Callable from
// any thread.
#pragma once

#include <optional>

#include "codec/decode/v2/modes.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// Nothing if only trying both can tell.
std::optional<Mode> choose_mode(const Tile& tile, const TileSource& source);

}  // namespace laggard::codec
