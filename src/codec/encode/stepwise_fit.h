// Writes a tile in the stepwise mode. Callable from any thread.
#pragma once

#include <string>

#include "codec/encode/tile_source.h"

namespace laggard::codec {

std::string encode_stepwise(const Tile& tile, const TileSource& source);

}  // namespace laggard::codec
