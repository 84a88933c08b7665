// Cuts a file of timings into blocks and tiles, and measures processor time. For one thread.
#pragma once

#include <algorithm>
#include <ctime>
#include <vector>

#include "import/source.h"
#include "model/block_shape.h"

namespace laggard::bench {

struct Block {
  BlockShape shape;
  std::vector<Grid> tiles;

  // Keeps the shape's tiling and bounds.
  void read(const Source& source, uint64_t first_step, uint64_t most_steps) {
    shape.regions = source.regions();
    shape.windows.clear();
    for (uint64_t step = first_step; step < std::min(first_step + most_steps, source.steps());
         ++step) {
      shape.windows.push_back({step, 1});
    }
    tiles.resize(shape.tiling.tiles());
    for (uint32_t tile = 0; tile < tiles.size(); ++tile) read_tile(source, tile);
  }

 private:
  void read_tile(const Source& source, uint32_t tile) {
    const RankRange ranks = shape.tiling.ranks_of({0, tile});
    const size_t regions = shape.regions.size();
    std::vector<int64_t> rows(ranks.count * regions);
    tiles[tile].reshape(shape.windows.size(), regions, ranks);
    for (size_t window = 0; window < shape.windows.size(); ++window) {
      source.read(shape.windows[window].first, ranks, rows);
      for (size_t region = 0; region < regions; ++region) {
        const auto line = tiles[tile].line(window, region);
        for (size_t i = 0; i < ranks.count; ++i) line[i] = rows[i * regions + region];
      }
    }
  }
};

// Runs `work`, and adds the processor time that it took to `seconds`.
template <typename Work>
void timed(double& seconds, Work work) {
  const std::clock_t start = std::clock();
  work();
  seconds += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

struct Score {
  double bytes = 0;
  double encode_seconds = 0;
  double decode_seconds = 0;
};

}  // namespace laggard::bench
