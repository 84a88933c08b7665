// A tile's section of a block, in version 1 of the codec. Released files depend on this folder, so
// it never changes, and only the block's decoder uses it. Callable from any thread; each keeps its
// own scratch memory.
#pragma once

#include <string_view>

#include "codec/decode/output.h"

namespace laggard::codec {

// These throw Error on malformed bytes.
void read_values_v1(const Tile& tile, std::string_view stored, Output& out);
// Fills one plane with each rank's sum over the block's windows, for which it decodes them all.
void read_sums_v1(const Tile& tile, std::string_view stored, Grid& sums);

}  // namespace laggard::codec
