// Waits for partners that no fixed distances describe must cost little, and decode within bounds.
#include <gtest/gtest.h>

#include "model/error.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

constexpr uint32_t kTile = 400;
constexpr uint32_t kRanks = 3 * kTile;
constexpr size_t kWindows = 48;

// Any number below 2 * kRanks, for each `k` below 4.
using Partner = uint32_t (*)(size_t era, uint32_t rank, uint32_t k);

// Three phases of one work region and a wait for the partners, then a wait for everyone.
Grid exchanges(Partner partner) {
  Grid grid(kWindows, 7, {0, kRanks});
  for (size_t window = 0; window < kWindows; ++window) {
    std::vector<int64_t> clock(kRanks);
    for (size_t phase = 0; phase < 3; ++phase) {
      for (uint32_t rank = 0; rank < kRanks; ++rank) {
        const int64_t load = 80'000'000 + draw(40'000'000, window / 24, rank);
        clock[rank] += grid.line(window, phase)[rank] = load + draw(3'000'000, window, phase, rank);
      }
      const std::vector<int64_t> arrived = clock;
      for (uint32_t rank = 0; rank < kRanks; ++rank) {
        for (uint32_t k = 0; k < 4; ++k) {
          clock[rank] = std::max(clock[rank], arrived[partner(window / 24, rank, k) % kRanks]);
        }
        clock[rank] += 100'000 + draw(50'000, window, phase, rank, 1);
        grid.line(window, 3 + phase)[rank] = clock[rank] - arrived[rank];
      }
    }
    const int64_t last = std::ranges::max(clock);
    for (uint32_t rank = 0; rank < kRanks; ++rank) grid.line(window, 6)[rank] = last - clock[rank];
  }
  return grid;
}

TestBlock block_of(const Grid& grid, size_t waits) {
  return {
      shape_of({kRanks, kTile, 16}, kWindows, 7, waits),
      [&](size_t window, size_t region, uint32_t rank) { return grid.line(window, region)[rank]; }};
}

struct Shape {
  const char* name;
  Partner partner;
  double most_share;  // Of the bytes that it takes if the waits are not marked.
};

class Graphs : public testing::TestWithParam<Shape> {};

TEST_P(Graphs, PredictTheirWaits) {
  const Grid grid = exchanges(GetParam().partner);
  const TestBlock block = block_of(grid, 4);
  const std::vector<Grid> decoded = block.decode();
  for (size_t tile = 0; tile < decoded.size(); ++tile) {
    EXPECT_EQ(find_broken_promise(block.shape, block.tallies, block.tiles[tile], decoded[tile]),
              "");
  }
  EXPECT_LT(block.bytes(), GetParam().most_share * block_of(grid, 0).bytes());
}

TEST_P(Graphs, ThrowOrStayInRangeWhenDamaged) {
  const TestBlock block = block_of(exchanges(GetParam().partner), 4);
  const BlockDecoder decoder(block.shape, block.tallies, block.sections.inner);
  Grid decoded;
  int refused = 0;
  for (uint64_t round = 0; round < 60; ++round) {
    std::string bytes = block.sections.tiles[1];
    bytes[1 + draw(bytes.size() - 1, round)] ^= static_cast<char>(1 + draw(255, round, 1));
    try {
      decoder.decode_tile(1, bytes, decoded);
      const auto [least, most] = std::ranges::minmax(decoded.line(0, 4));
      EXPECT_GE(least, 0);
      EXPECT_LE(most, block.tallies.at(0, 4).max_ns());
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

uint32_t near(uint64_t seed, uint32_t rank, uint32_t k) {
  return kRanks + rank - 20 + draw(41, seed, rank, k);
}

INSTANTIATE_TEST_SUITE_P(
    Codec, Graphs,
    testing::Values(
        Shape{"OneSided", [](size_t, uint32_t rank, uint32_t k) { return rank + 1 + k / 2 * 19; },
              0.7},
        Shape{"Irregular", [](size_t, uint32_t rank, uint32_t k) { return near(0, rank, k); }, 0.8},
        Shape{"Regridded", [](size_t era, uint32_t rank, uint32_t k) { return near(era, rank, k); },
              0.8},
        Shape{"InOtherTiles",
              [](size_t, uint32_t rank, uint32_t k) {
                return rank + std::array{1U, kRanks - 1, kTile, 2 * kTile}[k];
              },
              0.9}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace laggard::codec
