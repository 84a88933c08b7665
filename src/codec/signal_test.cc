// A threefold slowdown must show in the decoded values themselves, whether or not a list has it.
#include <gtest/gtest.h>

#include <set>

#include "codec/decode/frozen/frame.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

constexpr uint32_t kRanks = 2048;
constexpr size_t kWindows = 32;
constexpr int64_t kRegionNs[] = {100'000'000, 20'000'000, 300'000, 5'000'000};

using Cell = std::tuple<size_t, size_t, uint32_t>;  // Window, region and rank.

// Loads differ by up to a half and change once. Every 97th rank has a 40th of the usual load.
int64_t usual_ns(uint64_t seed, size_t window, size_t region, uint32_t rank) {
  const int64_t load = 1000 + draw(300, seed, window / 20, rank / 8) + draw(200, seed + 1, rank);
  const int64_t noise = 980 + draw(41, seed, window, region, rank);
  return kRegionNs[region] / 1000 * load / 1000 * noise / (rank % 97 == 5 ? 40 : 1);
}

// The cells that are at least `ratio` times what their rank usually takes there.
std::set<Cell> stragglers_in(const std::vector<Grid>& tiles, double ratio) {
  std::set<Cell> found;
  std::vector<int64_t> series(kWindows);
  for (const Grid& tile : tiles) {
    for (size_t region = 0; region < tile.regions(); ++region) {
      for (uint32_t i = 0; i < tile.ranks().count; ++i) {
        for (size_t window = 0; window < kWindows; ++window) {
          series[window] = tile.line(window, region)[i];
        }
        const int64_t usual = quantile(series, 0.5);
        for (size_t window = 0; window < kWindows; ++window) {
          if (series[window] >= ratio * usual) {
            found.emplace(window, region, tile.ranks().first + i);
          }
        }
      }
    }
  }
  return found;
}

TEST(Signal, EveryPlantedStragglerShowsAndNoOther) {
  std::set<Cell> planted = {
      {3, 0, 700},                    // In a large region.
      {4, 2, 701},                    // In a small one.
      {9, 0, 5 + 97}, {10, 2, 5},     // On a lightly loaded rank, far from the ten slowest.
      {12, 1, 1023},  {13, 1, 1024},  // At a tile's edges.
      {0, 3, 0},      {31, 3, 2047},  // At the block's.
  };
  for (uint32_t rank = 1008; rank < 1040; ++rank) planted.emplace(25, 1, rank);  // More than ten.
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const TestBlock block(
        shape_of({kRanks, 1024, 16}, kWindows, std::size(kRegionNs)),
        [&](size_t window, size_t region, uint32_t rank) {
          const int64_t factor = planted.contains({window, region, rank}) ? 3 : 1;
          return factor * usual_ns(seed, window, region, rank);
        },
        kModes[seed / 10]);
    ASSERT_EQ(stragglers_in(block.tiles, 1.8), planted);
    // Errors of a quarter can turn 3 into 1.8, and the largest change of load, 1.35, into 2.25.
    const std::vector<Grid> decoded = block.decode();
    EXPECT_TRUE(std::ranges::includes(stragglers_in(decoded, 1.8), planted)) << "seed " << seed;
    EXPECT_TRUE(std::ranges::includes(planted, stragglers_in(decoded, 2.3))) << "seed " << seed;
  }
}

}  // namespace
}  // namespace laggard::codec
