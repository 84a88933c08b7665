// The counts of one tile, such as cells or bytes, each within its tolerance. Most counts rest for
// many steps, so a line is stored only where the one before no longer serves. It is then predicted
// from the tile's times, which mostly follow from the same cells. docs/spec/codec-counts.md has the
// format. Pure functions, callable from any thread.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "codec/codec.h"

namespace laggard::codec {

// Gives lines of the tile's windows, just as BlockDecoder::decode_lines() does.
using DecodeTimes = std::function<void(const TilePart&, const TakeLine&)>;

// For a leaf, which has no inner node's section. The arguments must outlive the result.
DecodeTimes decoder_of_own(const BlockShape& shape, const Tallies& tallies, uint32_t tile,
                           const Coded& times);

// `summary` is that of all ranks. The true `times` only tell whether to decode any.
std::string encode_counts(const BlockShape& shape, const Summary& summary, const GridSource& counts,
                          const GridSource& times, const DecodeTimes& decode_times);
// By window, count and rank. The ten largest are exact. Malformed bytes throw Error.
Grid decode_counts(const BlockShape& shape, const Summary& summary, uint32_t tile,
                   std::string_view stored, const DecodeTimes& decode_times);

}  // namespace laggard::codec
