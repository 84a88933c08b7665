// Finds which regions come before a wait without knowing whom it waits for. With the right ones,
// many a wait ends just as some rank of the tile arrives, window after window. Callable from any
// thread.
#pragma once

#include <span>

#include "codec/encode/tile_source.h"

namespace laggard::codec {

struct PhaseEnd {
  size_t members = 0;
  float gap = 1;  // Between the ends and the nearest arrivals, as a share of that by chance.
};

// How many of the `unplaced` regions, from the first, run between the `placed` ones and the wait.
PhaseEnd fit_cut(const Tile& tile, const TileSource& source, std::span<const size_t> placed,
                 std::span<const size_t> unplaced, size_t wait);

}  // namespace laggard::codec
