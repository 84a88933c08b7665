// Seeded blocks for the codec's tests. They are made in integers, so they are the same everywhere.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "support/whole_block.h"

namespace laggard::codec {

// A well-mixed number below `bound` that depends on the other arguments alone.
inline int64_t draw(int64_t bound, uint64_t a, uint64_t b = 0, uint64_t c = 0, uint64_t d = 0) {
  uint64_t state = 0;
  for (const uint64_t part : {a, b, c, d, uint64_t{0}}) {
    state = (state + part + 0x9E37'79B9'7F4A'7C15) * 0xBF58'476D'1CE4'E5B9;
    state ^= state >> 29;
  }
  return static_cast<int64_t>(state % bound);
}

using ValueAt = std::function<int64_t(size_t window, size_t region, uint32_t rank)>;

// The last `waits` regions are waits.
inline BlockShape shape_of(Tiling tiling, size_t windows, size_t regions, size_t waits = 0) {
  BlockShape shape{.tiling = tiling, .regions = {}, .windows = {}, .bounds = {}};
  std::vector<Region> table;
  for (size_t region = 0; region < regions; ++region) {
    table.push_back({"r", region + waits < regions ? RegionKind::kWork : RegionKind::kWait});
  }
  shape.regions = table;
  for (uint64_t step = 0; step < windows; ++step) shape.windows.push_back({step, 1});
  return shape;
}

struct TestBlock {
  TestBlock(BlockShape block_shape, const ValueAt& value, std::optional<Mode> mode = {})
      : shape(std::move(block_shape)) {
    for (uint32_t tile = 0; tile < shape.tiling.tiles(); ++tile) {
      const RankRange ranks = shape.tiling.ranks_of({0, tile});
      Grid& grid = tiles.emplace_back(shape.windows.size(), shape.regions.size(), ranks);
      for (size_t window = 0; window < grid.windows(); ++window) {
        for (size_t region = 0; region < grid.regions(); ++region) {
          uint32_t rank = ranks.first;
          for (int64_t& ns : grid.line(window, region)) ns = value(window, region, rank++);
        }
      }
    }
    tallies = summarize_block(shape, tiles).windows;
    sections = encode_block(shape, tallies, tiles, mode);
  }

  std::vector<Grid> decode() const {
    const BlockDecoder decoder(shape, tallies, sections.inner);
    std::vector<Grid> decoded(tiles.size());
    for (uint32_t i = 0; i < tiles.size(); ++i) {
      decoder.decode_tile(i, sections.tiles[i], decoded[i]);
    }
    return decoded;
  }

  size_t bytes() const {
    size_t total = 0;
    for (const auto& section : sections.tiles) total += section.size();
    for (const auto& section : sections.inner) total += section.size();
    return total;
  }

  BlockShape shape;
  std::vector<Grid> tiles;
  Tallies tallies;
  Sections sections;
};

inline constexpr Mode kModes[] = {Mode::kWavelet, Mode::kStepwise};

// Timings as shared machines give them. Hosts of six ranks differ in speed and have slow spells,
// and each value has a long tail of its own. Region 1 runs every other step and not on all ranks, a
// few ranks have little to do in region 2, and from region 5 on the ranks wait, most where their
// neighbourhood is early.
inline int64_t shared_machines(size_t window, size_t region, uint32_t rank) {
  const auto tail = [](int64_t most, auto... keys) {
    const int64_t even = draw(1000, keys...);
    return most * even * even * even / 1'000'000'000;
  };
  const int64_t slowness = 1000 + draw(500, rank / 6) +
                           tail(600, 1, (window + rank / 6) / 5, rank / 6) +
                           tail(400, 2, window, rank);
  if (region >= 5) return 9000 * (2600 - slowness + draw(900, region, window, rank / 20));
  if (region == 1 && (window % 2 == 1 || rank % 16 == 0)) return 0;
  if (region == 2)
    return (rank % 40 == 3 ? 20 * (1 + 2 * (window == 7)) : 2000 + draw(300, window, rank)) * 900;
  return (slowness + tail(700, region, window, rank)) * (20'000 >> 2 * region);
}

// A small stencil code: two phases of three work regions, each ended by a wait for the ranks
// 1 and 9 away, then a wait for everyone. Loads change every 12 windows.
class Stencil {
 public:
  static constexpr size_t kRegions = 9;
  static constexpr size_t kWaits = 3;

  Stencil(uint32_t ranks, size_t windows, uint64_t seed, int64_t noise_ppm)
      : grid_(windows, kRegions, {0, ranks}) {
    for (size_t window = 0; window < windows; ++window) {
      std::vector<int64_t> clock(ranks);
      for (size_t phase = 0; phase < 2; ++phase) {
        for (size_t region = 3 * phase; region < 3 * phase + 3; ++region) {
          for (uint32_t rank = 0; rank < ranks; ++rank) {
            const int64_t cells = 700 + draw(300, seed, window / 12, rank / 16) +
                                  draw(200, seed + 1, window / 12, rank);
            const int64_t faces = draw(100, seed + 2, window / 12, rank);
            const int64_t usual = (cells + faces * (region % 3)) * 9'000 * (region + 1);
            const int64_t noise = draw(2 * noise_ppm + 1, seed, window, region, rank) - noise_ppm;
            clock[rank] += grid_.line(window, region)[rank] = usual + usual * noise / 1'000'000;
          }
        }
        const std::vector<int64_t> arrived = clock;
        for (uint32_t rank = 0; rank < ranks; ++rank) {
          for (const uint32_t other : {rank - 9, rank - 1, rank + 1, rank + 9}) {
            if (other < ranks) clock[rank] = std::max(clock[rank], arrived[other]);
          }
          grid_.line(window, 6 + phase)[rank] = clock[rank] - arrived[rank];
        }
      }
      const int64_t last = std::ranges::max(clock);
      for (uint32_t rank = 0; rank < ranks; ++rank) {
        grid_.line(window, 8)[rank] = last - clock[rank];
      }
    }
  }

  int64_t operator()(size_t window, size_t region, uint32_t rank) const {
    return grid_.line(window, region)[rank];
  }

 private:
  Grid grid_;
};

}  // namespace laggard::codec
