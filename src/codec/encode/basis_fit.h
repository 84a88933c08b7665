// The encoder's search for the mixtures of regions that make a tile's factors. Callable from any
// thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/factors.h"
#include "codec/decode/frozen/waits.h"
#include "codec/encode/price.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

struct Basis {
  std::vector<size_t> regions;
  std::vector<std::vector<float>> weights;  // By factor, then by position in `regions`.
  std::vector<Price> prices;                // Of an error in each factor.
};

Basis fit_basis(const Tile& tile, const TileSource& source, std::span<const Phase> phases);

// Fills `lines` with the true factors, by window and then factor.
void project(const Tile& tile, const TileSource& source, const Basis& basis, Lines& lines);

// The least-squares weights of the decoded factors in a region's pattern.
std::vector<float> fit_loadings(const Tile& tile, const TileSource& source, const Factors& factors,
                                size_t region);

}  // namespace laggard::codec
