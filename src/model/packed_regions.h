// A process's regions as they travel from its ring to a leaf. Equal lists pack to equal bytes, so
// that processes can share one. Pure functions.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/block_shape.h"

namespace laggard {

// Names, parents and sources are cut to kMaxRegionNameBytes.
std::string pack_regions(std::span<const Region> regions);
// As many as are whole, up to kMaxRowValues.
std::vector<Region> unpack_regions(std::string_view bytes);

}  // namespace laggard
