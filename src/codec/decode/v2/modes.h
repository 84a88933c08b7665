// In version 2 the first byte of a tile's section says how the rest is coded. Callable from any
// thread.
#pragma once

#include <string_view>

#include "codec/codec.h"
#include "codec/decode/frozen/tile.h"
#include "codec/decode/output.h"

namespace laggard::codec {

// These throw Error on malformed bytes.
void read_values_v2(const Tile& tile, std::string_view stored, Output& out);
// Fills one plane with each rank's sum over the block's windows.
void read_sums_v2(const Tile& tile, std::string_view stored, Grid& sums);

}  // namespace laggard::codec
