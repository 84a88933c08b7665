// A tile's section of a block, in version 1 of the codec. Released files depend on everything in
// this folder, so its behaviour never changes: a later version reuses a stage or brings its own.
// Callable from any thread; each keeps its own scratch memory.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "codec/decode/v1/frame.h"

namespace laggard::codec {

// What writer and reader both know about a tile before its section.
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

// Throws Error on malformed bytes.
void read_tile_v1(const Tile& tile, std::string_view stored, Grid& windows);

}  // namespace laggard::codec
