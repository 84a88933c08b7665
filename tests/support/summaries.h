// A small model of a run, and the tree's way with summaries, for tests. Pure functions.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <string>

#include "summary/summary.h"

namespace laggard::testing {

// Sums a grid with one plane for each saved step into one with a plane for each window.
inline void sum_into_windows(const Grid& steps, const BlockShape& shape, Grid& windows) {
  windows.reshape(shape.windows.size(), steps.regions(), steps.ranks());
  size_t first = 0;
  for (size_t window = 0; window < shape.windows.size(); ++window) {
    const size_t end = first + shape.windows[window].count;
    for (size_t region = 0; region < steps.regions(); ++region) {
      const auto sum = windows.line(window, region);
      std::ranges::copy(steps.line(first, region), sum.begin());
      for (size_t step = first + 1; step < end; ++step) {
        std::ranges::transform(sum, steps.line(step, region), sum.begin(), std::plus{});
      }
    }
    first = end;
  }
}

// As the tree does it: tile by tile, through the packed form.
inline Summary summarize(const BlockShape& shape, const Grid& steps) {
  Summary whole;
  for (uint32_t tile = 0; tile < shape.tiling.tiles(); ++tile) {
    const RankRange ranks = shape.tiling.ranks_of({0, tile});
    Grid part(steps.windows(), steps.regions(), ranks);
    for (size_t step = 0; step < steps.windows(); ++step) {
      for (size_t region = 0; region < steps.regions(); ++region) {
        std::ranges::copy(steps.line(step, region).subspan(ranks.first, ranks.count),
                          part.line(step, region).begin());
      }
    }
    Grid windows;
    sum_into_windows(part, shape, windows);
    Summary summary = unpack_summary(shape, pack_summary(summarize_tile(shape, windows)));
    if (tile == 0) {
      whole = std::move(summary);
    } else {
      merge_summary(shape, whole, summary);
    }
  }
  if (shape.widened() && !shape.wide()) {
    BlockShape full_detail = shape;
    full_detail.windows = shape.single_steps();
    add_steps(shape, summarize(full_detail, steps), whole);
  }
  return whole;
}

// Work regions of very different sizes, then a wait.
struct Run {
  static constexpr size_t kWork = 6;
  static constexpr size_t kWait = kWork;
  static constexpr double kRegionNs[] = {150e6, 60e6, 20e6, 5e6, 1e6, 0.2e6, 30e6};

  uint32_t ranks = 256;
  size_t steps = 64;
  double spread = 0.12;  // Of the ranks' loads, which are drawn anew at each regrid.
  size_t regrid_every = 20;
  double noise = 0.015;
  uint64_t seed = 1;

  static std::vector<Region> regions() {
    std::vector<Region> regions;
    for (size_t i = 0; i < kWork; ++i) regions.push_back({"work" + std::to_string(i)});
    regions.push_back({"wait", RegionKind::kWait});
    return regions;
  }

  Grid grid() const {
    std::mt19937_64 random(seed);
    std::normal_distribution<double> normal;
    Grid grid(steps, kWork + 1, {0, ranks});
    std::vector<double> loads(ranks);
    for (size_t step = 0; step < steps; ++step) {
      if (step % regrid_every == 0)
        std::ranges::generate(loads, [&] { return std::exp(spread * normal(random)); });
      for (size_t region = 0; region <= kWork; ++region) {
        for (uint32_t rank = 0; rank < ranks; ++rank) {
          grid.line(step, region)[rank] =
              std::llround(kRegionNs[region] * loads[rank] * (1 + noise * normal(random)));
        }
      }
    }
    return grid;
  }
};

inline void slow_down(Grid& grid, StepRange steps, RankRange ranks, Range<size_t> regions,
                      double factor) {
  for (size_t step = steps.first; step < steps.end(); ++step) {
    for (size_t region = regions.first; region < regions.end(); ++region) {
      for (int64_t& ns : grid.line(step, region).subspan(ranks.first, ranks.count))
        ns = std::llround(ns * factor);
    }
  }
}

}  // namespace laggard::testing
