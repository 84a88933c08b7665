// The encoder's search for the mixtures of regions that make a tile's factors. Callable from any
// thread.
#pragma once

#include <map>
#include <vector>

#include "codec/decode/frozen/algebra.h"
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

// Keeps references to its arguments. The factors must be decoded before its first use.
class LoadingFit {
 public:
  LoadingFit(const Tile& tile, const TileSource& source, const Factors& factors)
      : tile_(tile), source_(source), factors_(factors) {}

  // The least-squares weights of the factors in a region's pattern.
  std::vector<float> loadings(size_t region);

 private:
  const Tile& tile_;
  const TileSource& source_;
  const Factors& factors_;
  std::map<size_t, SquareMatrix> grams_;  // The factors' products with each other, by span.
};

}  // namespace laggard::codec
