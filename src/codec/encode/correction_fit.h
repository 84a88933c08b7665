// Compares a line's prediction with the truth, in exact integers wherever it is close. Callable
// from any thread.
#pragma once

#include "codec/decode/v1/pass.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// Appends a correction for every value that is out of bounds.
void find_corrections(const Tile& tile, const TileSource& source, size_t window, size_t region,
                      Grain grain, ConstLine predicted, Symbols& corrections);
void find_level_corrections(ConstLine level, ConstLine predicted, float step_ns,
                            Symbols& corrections);

}  // namespace laggard::codec
