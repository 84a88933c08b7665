// A form of a message's slabs with about a fifth fewer bytes, for when the links are what a block
// waits for. Pure functions.
//
//   uint32 the slabs' bytes, uint32 the rows in a round
//   for each slab:  uint16 the bytes before its columns, and those bytes
//     for each column, in groups of 32 rows:  uint8 bits, and so many for each row
//
// Those bits are a value's difference from the same rank's in the round before, or in the first
// round from the rank before, with the sign in the lowest.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace laggard::tree {

// A wrong `round_rows` costs only bytes.
std::string squeeze_slabs(std::string_view slabs, uint32_t round_rows);
// Empty if `squeezed` is malformed.
std::string unsqueeze_slabs(std::string_view squeezed);

}  // namespace laggard::tree
