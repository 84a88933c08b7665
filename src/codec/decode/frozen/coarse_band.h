// The part of the transform that climbs the tree. A leaf quantises its mean in each line; inner
// nodes lift their children's coefficients reversibly, keep the details and pass one coefficient
// up. So a leaf knows exactly which means a reader will get. Pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/frame.h"

namespace laggard::codec {

// Total work is kept for groups of this many ranks within a tile; regions for whole tiles.
inline constexpr uint32_t kGroupRanks = 64;
inline constexpr int64_t kMaxMean = int64_t{1} << 28;
inline constexpr int64_t kMaxDetail = 2 * kMaxMean;

// Throws Error past either side of `limit`.
int32_t within(int64_t value, int64_t limit);

// One region's coefficients, `width` for each window.
struct Band {
  size_t width = 0;
  std::vector<int32_t> values;

  std::span<int32_t> window(size_t index) { return {values.data() + index * width, width}; }
  std::span<const int32_t> window(size_t index) const {
    return {values.data() + index * width, width};
  }
};
// A band for each region, then one for total work.
using Bands = std::vector<Band>;

// The ranks behind each coefficient that a tile has for `region`.
std::vector<RankRange> groups_of(const Frame& frame, RankRange tile, size_t region);

int64_t mean_of(const Frame& frame, size_t window, size_t region, int32_t coefficient);
// The means that a reader gets for the tile whose coefficients are in `column`.
std::vector<float> tile_means(const Frame& frame, const Bands& bands, size_t column);

// Zeroed bands that hold the coefficients of `nodes` side by side.
Bands bands_for(const Frame& frame, const Tiling& tiling, std::span<const TreeNode> nodes);
// Copies `part` into `whole` from the given columns on, and moves those past it.
void append_columns(const Frame& frame, const Bands& part, Bands& whole,
                    std::vector<size_t>& columns);

// These leave out the first `skipped` coefficients of each window.
void code_bands(Channel& channel, const Frame& frame, size_t skipped, Bands& bands);
void read_bands(const Frame& frame, std::string_view bytes, size_t skipped, Bands& bands);

// The coefficients of all tiles side by side, from the inner nodes' sections.
Bands unlift_tree(const Frame& frame, const Tiling& tiling, std::span<const std::string> inner);

}  // namespace laggard::codec
