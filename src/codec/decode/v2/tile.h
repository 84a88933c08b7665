// A tile's section of a block, in version 2 of the codec. All that the levels need comes first, so
// that a reader can stop there. Callable from any thread.
#pragma once

#include <string_view>

#include "codec/decode/v2/waits.h"

namespace laggard::codec {

// A reader's finished values go to `out`.
void code_tile_v2(const Pass& pass, WaitChoices& choices, Output* out);

// These throw Error on malformed bytes.
void read_tile_v2(const Tile& tile, std::string_view stored, Output& out);
// Fills one plane with each rank's sum over the block's windows.
void read_levels_v2(const Tile& tile, std::string_view stored, Grid& sums);

}  // namespace laggard::codec
