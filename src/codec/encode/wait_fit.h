// The encoder's search for a tile's phases: which regions come before each wait, and which ranks it
// waits for. All of it is learned from a few windows. Callable from any thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/waits.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// Leaves out the waits that no clock explains.
std::vector<Phase> fit_phases(const Tile& tile, const TileSource& source);

}  // namespace laggard::codec
