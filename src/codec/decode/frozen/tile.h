// What writer and reader both know about a tile before its section. Immutable once built.
#pragma once

#include <vector>

#include "codec/decode/frozen/frame.h"

namespace laggard::codec {

struct Tile {
  const BlockShape& shape;
  const Tallies& tallies;
  const Frame& frame;
  RankRange ranks;
  std::vector<float> means_ns;  // From the coarse band, by region and window.

  float mean_ns(size_t window, size_t region) const {
    return means_ns[region * frame.windows() + window];
  }
};

}  // namespace laggard::codec
