// Grids and traces that several tests share. Pure functions.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/block_shape.h"
#include "model/grid.h"

namespace laggard::query::testing {

// Uneven, slowly changing load with noise and a rare spike. The same on every platform.
inline Grid uneven_grid(size_t steps, size_t regions, uint32_t ranks, uint64_t seed = 1) {
  Grid grid(steps, regions, {0, ranks});
  uint64_t state = seed;
  for (size_t step = 0; step < steps; ++step) {
    for (size_t region = 0; region < regions; ++region) {
      for (uint32_t rank = 0; rank < ranks; ++rank) {
        state = state * 6364136223846793005U + 1442695040888963407U;
        const uint64_t load = 1000 + 13 * ((rank + 7 * (step / 20)) % 50) + (state >> 58);
        const uint64_t spike = (state >> 33) % 997 == 0 ? 3 : 1;
        grid.line(step, region)[rank] = static_cast<int64_t>(load * spike * 30'000 / (region + 1));
      }
    }
  }
  return grid;
}

inline std::vector<Region> work_regions(const std::vector<std::string>& names) {
  std::vector<Region> regions;
  regions.reserve(names.size());
  for (const std::string& name : names) regions.push_back({name, RegionKind::kWork});
  return regions;
}

}  // namespace laggard::query::testing
