// The encoder's view of a tile's true values. One source belongs to one thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/tile.h"
#include "codec/encode/lifting.h"
#include "codec/lanes.h"
#include "model/error.h"

namespace laggard::codec {

class TileSource {
 public:
  // Keeps a pointer to `windows`, and returns the tile's coarse band.
  Bands load(const BlockShape& shape, const Frame& frame, const GridSource& windows);

  // It lasts until the next call.
  std::span<const int64_t> exact(size_t window, size_t region) const {
    grid_->read(window, region, 0, exact_);
    return exact_;
  }
  int64_t exact(size_t window, size_t region, uint32_t place) const {
    return grid_->at(window, region, place);
  }
  // Adds the values to `sum`, as floats.
  void add_uncapped(const Tile& tile, size_t window, size_t region, Line sum) const;
  // Capped at tenth place. Only for a live line.
  ConstLine capped(size_t window, size_t region) const {
    return lines_[window * grid_->regions() + region];
  }
  // The sum of a region's capped lines.
  ConstLine level(size_t region) const { return levels_[region]; }
  // The standard deviation from one window to the next, in the region's units.
  float noise(size_t region) const { return noise_[region]; }

  // How the ranks differ from the tile's mean, in the region's units and at a gain of 1. One-window
  // spikes are cut off: a transform would smear them, and a correction says them in a few bits.
  // `position` indexes the region's live windows.
  void pattern(const Tile& tile, size_t region, size_t position, Line out) const;

 private:
  void measure_noise(const Frame& frame, size_t region, std::span<const float> means_ns);

  const GridSource* grid_ = nullptr;
  mutable std::vector<int64_t> exact_;
  std::vector<uint32_t> narrow_;
  Lines lines_;
  Lines levels_;
  Lines total_;
  std::vector<float> noise_;
};

// Up to `count` evenly spread positions below `size`.
std::vector<size_t> spread(size_t size, size_t count);

}  // namespace laggard::codec
