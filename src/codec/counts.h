// The counts of one tile, such as cells or bytes, each within its tolerance. Most counts stay as
// they are for many steps, so a line is stored only where the one before no longer serves. Pure
// functions, callable from any thread.
#pragma once

#include <string>
#include <string_view>

#include "model/block_shape.h"
#include "model/grid.h"
#include "summary/summary.h"

namespace laggard::codec {

// `tallies` are those of the counts in the block's windows, over all ranks.
std::string encode_counts(const BlockShape& shape, const Tallies& tallies,
                          const GridSource& counts);
// By window, count and rank. The ten largest are exact. Malformed bytes throw Error.
Grid decode_counts(const BlockShape& shape, const Tallies& tallies, uint32_t tile,
                   std::string_view stored);

}  // namespace laggard::codec
