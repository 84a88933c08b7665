#include "codec/codec.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "codec/decode/frozen/frame.h"
#include "model/error.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

constexpr int64_t kHourNs = 3'600'000'000'000;
constexpr int64_t kLargestNs = kMaxStepNs * kBlockSteps;

void expect_overview(const TestBlock& block, const Overview& view,
                     std::span<const size_t> regions) {
  ASSERT_EQ(view.groups.back().end(), block.shape.tiling.ranks);
  for (size_t window = 0; window < block.shape.windows.size(); ++window) {
    for (size_t i = 0; i < view.groups.size(); ++i) {
      const RankRange group = view.groups[i];
      const Grid& tile = block.tiles[block.shape.tiling.tile_of(group.first)];
      double total = 0;
      for (const size_t region : regions) {
        const auto part = tile.line(window, region).subspan(group.first - tile.ranks().first);
        total = std::accumulate(part.begin(), part.begin() + group.count, total);
      }
      ASSERT_NEAR(view.window(window)[i], total / group.count, view.error_ns);
    }
  }
}

void expect_levels(const TestBlock& block, const BlockDecoder& decoder, uint32_t tile) {
  const Frame frame(block.shape, block.tallies);
  Grid levels;
  decoder.decode_levels(tile, block.sections.tiles[tile], levels);
  for (size_t region = 0; region < frame.regions(); ++region) {
    const int tolerances = block.shape.regions[region].kind == RegionKind::kWait ? 3 : 1;
    for (size_t i = 0; i < levels.ranks().count; ++i) {
      double sum_ns = 0;
      double bound_ns = 0;
      for (size_t window = 0; window < frame.windows(); ++window) {
        const LineFacts& line = frame.line(window, region);
        sum_ns += block.tiles[tile].line(window, region)[i];
        bound_ns += tolerances * line.tolerance_ns + line.max_ns / 4096.0 + 2;
      }
      ASSERT_NEAR(levels.line(0, region)[i], sum_ns / frame.windows(), bound_ns / frame.windows());
    }
  }
}

// Any part has the whole tile's values, and each of its lines comes once.
void expect_parts(const TestBlock& block, const BlockDecoder& decoder, uint32_t tile,
                  const Grid& whole) {
  const uint32_t ranks = whole.ranks().count;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const auto skipped = static_cast<uint32_t>(draw(ranks, seed, tile));
    TilePart part{.ranks = {whole.ranks().first + skipped, 1 + 40 * static_cast<uint32_t>(seed)}};
    std::set<std::pair<size_t, size_t>> missing;
    for (size_t line = 0; line < whole.windows() * whole.regions(); ++line) {
      const size_t window = line % whole.windows(), region = line / whole.windows();
      part.windows[window] = seed == 0 || draw(4, seed, window, ranks) == 0;
      part.regions[region] = seed == 1 || draw(2, seed, region, ranks) == 0;
      if (part.windows[window] && part.regions[region]) missing.emplace(window, region);
    }
    const auto check = [&](size_t window, size_t region, std::span<const int64_t> ns) {
      ASSERT_EQ(missing.erase({window, region}), 1);
      const size_t count = std::min(part.ranks.count, ranks - skipped);
      ASSERT_TRUE(std::ranges::equal(ns, whole.line(window, region).subspan(skipped, count)));
    };
    decoder.decode_lines(tile, block.sections.tiles[tile], part, check);
    ASSERT_TRUE(missing.empty());
  }
}

void expect_promises(const TestBlock& block) {
  const std::vector<Grid> decoded = block.decode();
  for (size_t i = 0; i < decoded.size(); ++i) {
    ASSERT_EQ(decoded[i].ranks(), block.tiles[i].ranks());
    ASSERT_EQ(find_broken_promise(block.shape, block.tallies, block.tiles[i], decoded[i]), "");
  }
  const BlockDecoder decoder(block.shape, block.tallies, block.sections.inner);
  for (uint32_t tile = 0; tile < decoded.size(); ++tile) {
    expect_levels(block, decoder, tile);
    expect_parts(block, decoder, tile, decoded[tile]);
  }
  std::vector<size_t> work;
  for (size_t region = 0; region < block.shape.regions.size(); ++region) {
    expect_overview(block, decoder.overview(region), {&region, 1});
    if (block.shape.regions[region].kind == RegionKind::kWork) work.push_back(region);
  }
  expect_overview(block, decoder.total_work_overview(), work);
}

struct Awkward {
  const char* name;
  int64_t (*value)(uint64_t seed, size_t window, size_t region, uint32_t rank);
};

// clang-format off
#define VALUE []([[maybe_unused]] uint64_t seed, [[maybe_unused]] size_t window, \
                 [[maybe_unused]] size_t region, [[maybe_unused]] uint32_t rank) -> int64_t
constexpr Awkward kAwkward[] = {
    {"Zeros", VALUE { return 0; }},
    {"Ties", VALUE { return 5'000'000; }},
    {"TiesAtTheLimit", VALUE { return kLargestNs; }},
    {"OneHugeSpike", VALUE {
       return window == seed % 3 && region == 0 && rank == seed % 5 ? kHourNs : 1000 + rank; }},
    {"HoursBesideNanoseconds", VALUE {
       return draw(draw(2, seed, window, region) ? 30 * kHourNs : 9, seed, window, region, rank); }},
    {"AnyMagnitude", VALUE {
       return draw(kLargestNs, seed, window, region, rank) >> draw(54, rank, region, window); }},
    {"Uniform", VALUE { return draw(kLargestNs + 1, seed, window, region, rank); }},
    {"TooSmallForATolerance", VALUE { return draw(9, seed, window, region, rank); }},
    {"LateRegions", VALUE { return window < 3 * region ? 0 : 9000 + draw(4000, seed, rank); }},
    {"EveryThirdStep", VALUE {
       return region % 2 && window % 3 ? 0 : 800'000 + draw(400'000, seed, rank, window / 5); }},
    {"IdleRanks", VALUE {
       return draw(3, seed, rank / 4) ? 0 : 70'000'000 + draw(9'000'000, window, region, rank); }},
    {"CoarseTimer", VALUE { return 10'000'000 * draw(3, seed, window, region, rank); }},
    {"SharedMachines", VALUE { return shared_machines(window + seed, region, rank); }},
    {"MovingFront", VALUE { return (rank / 8 == window ? 9 : 1) * 1'000'000 * (region + 1); }},
};
// clang-format on

class AwkwardGrids : public testing::TestWithParam<Awkward> {};

TEST_P(AwkwardGrids, KeepEveryPromiseInAnyShape) {
  constexpr Tiling kTilings[] = {{1, 1024, 16}, {7, 2, 2},     {11, 1, 3},     {37, 2, 2},
                                 {100, 33, 2},  {257, 256, 4}, {300, 1024, 16}};
  constexpr ErrorBounds kBounds[] = {{}, {20'000, std::nullopt}, {100, 1000}, {1, 1}, {0, 0}};
  for (uint64_t seed = 0; seed < 35; ++seed) {
    SCOPED_TRACE(seed);
    const size_t windows = seed % 6 == 0 ? kBlockSteps : 1 + draw(20, seed, 1);
    const size_t regions = 1 + draw(6, seed, 2);
    BlockShape shape = shape_of(kTilings[seed % 7], windows, regions, draw(regions + 1, seed, 3));
    shape.bounds = kBounds[seed % 5];
    for (size_t i = windows / 2; i < windows; ++i) shape.windows[i].first += seed % 2;  // A gap.
    for (const Mode mode : kModes) {
      expect_promises(TestBlock(shape, std::bind_front(GetParam().value, seed), mode));
    }
  }
}

TEST_P(AwkwardGrids, KeepEveryPromiseInLongBlocks) {
  for (const size_t windows : {size_t{65}, size_t{191}, size_t{kMaxBlockWindows}}) {
    const BlockShape shape = shape_of({70, 64, 2}, windows, 3, 1);
    for (const Mode mode : kModes)
      expect_promises(TestBlock(shape, std::bind_front(GetParam().value, windows), mode));
  }
}

INSTANTIATE_TEST_SUITE_P(Codec, AwkwardGrids, testing::ValuesIn(kAwkward),
                         [](const auto& info) { return info.param.name; });

TEST(Codec, TakesNoRegionsAndTheMostRegions) {
  for (const size_t regions : {size_t{0}, size_t{256}, size_t{kMaxRegions}}) {
    const int64_t most_ns =
        std::min<int64_t>(kLargestNs, kMaxTallyNs / std::max<size_t>(regions, 1));
    const auto value = [most_ns](size_t window, size_t region, uint32_t rank) {
      return most_ns - draw(most_ns, window / 2, region, rank);
    };
    for (const Mode mode : kModes) {
      expect_promises(TestBlock(shape_of({50, 32, 2}, 5, regions, regions / 8), value, mode));
    }
  }
}

TEST(Codec, StoresAStencilCodeInAFractionOfABitAValue) {
  const TestBlock block(shape_of({1500, 1024, 16}, 64, Stencil::kRegions, Stencil::kWaits),
                        Stencil(1500, 64, 1, 10'000));
  expect_promises(block);
  EXPECT_LT(8.0 * block.bytes() / (1500 * 64 * Stencil::kRegions), 0.15);
}

TEST(Codec, StoresALongBlockInFewerBytesAStep) {
  const auto bytes_a_step = [](size_t windows) {
    const TestBlock block(shape_of({600, 1024, 16}, windows, Stencil::kRegions, Stencil::kWaits),
                          Stencil(600, windows, 1, 10'000));
    expect_promises(block);
    return 1.0 * block.bytes() / windows;
  };
  EXPECT_LT(bytes_a_step(kMaxBlockWindows), 0.97 * bytes_a_step(kBlockSteps));
}

TEST(Codec, StoresACoarseTimersTicksExactlyInAboutTheirEntropy) {
  const TestBlock block(shape_of({1024, 1024, 16}, 64, 2),
                        [](size_t window, size_t region, uint32_t rank) {
                          return 4'000'000 * (3 + draw(2, window, region, rank));
                        });
  EXPECT_TRUE(block.decode() == block.tiles);
  EXPECT_LT(8.0 * block.bytes() / (1024 * 64 * 2), 1.15);
}

TEST(Codec, TakesTheSmallerModeForEachTile) {
  const BlockShape shape = shape_of({600, 300, 2}, 64, Stencil::kRegions, Stencil::kWaits);
  const Stencil stencil(600, 64, 1, 10'000);
  const auto value = [&](size_t window, size_t region, uint32_t rank) {
    return rank < 300 ? stencil(window, region, rank)
                      : 4 * shared_machines(window + 100 * region, 0, rank);
  };
  const TestBlock chosen(shape, value);
  const TestBlock wavelet(shape, value, Mode::kWavelet);
  const TestBlock stepwise(shape, value, Mode::kStepwise);
  expect_promises(chosen);
  EXPECT_TRUE(chosen.sections.tiles[0] == wavelet.sections.tiles[0]);
  EXPECT_TRUE(chosen.sections.tiles[1] == stepwise.sections.tiles[1]);
  EXPECT_LT(wavelet.sections.tiles[0].size(), stepwise.sections.tiles[0].size());
  EXPECT_LT(stepwise.sections.tiles[1].size(), wavelet.sections.tiles[1].size());
}

TEST(Codec, TrustsATrialWhileTheTileKeepsItsSize) {
  const TestBlock block(shape_of({300, 300, 2}, 64, 7, 2), shared_machines);
  const auto after = [&](Trial last) {
    return encode_tile(block.shape, block.tallies, block.tiles[0], last);
  };
  const Trial own = block.sections.trials[0];
  ASSERT_EQ(own.winner, Mode::kStepwise);
  const Coded trusting = after({Mode::kWavelet, own.bytes + 1});
  EXPECT_GT(trusting.stored.size(), own.bytes);
  EXPECT_EQ(trusting.trial.bytes, own.bytes + 1);
  for (const uint32_t bytes : {own.bytes / 2, own.bytes * 3})
    EXPECT_EQ(after({Mode::kWavelet, bytes}).stored, block.sections.tiles[0]);
}

TEST(Codec, LooksForPhasesAgainOnceTheTileChangesItsSize) {
  const TestBlock block(shape_of({600, 600, 2}, 16, Stencil::kRegions, Stencil::kWaits),
                        Stencil(600, 16, 1, 20'000));
  const auto without_phases = [&](uint32_t bytes) {
    return encode_tile(block.shape, block.tallies, block.tiles[0], {Mode::kWavelet, bytes, false});
  };
  const Trial own = block.sections.trials[0];
  ASSERT_TRUE(own.phases);
  EXPECT_EQ(without_phases(100 * own.bytes).stored, block.sections.tiles[0]);
  uint32_t bytes = own.bytes;
  while (without_phases(bytes).trial.phases && bytes < 100 * own.bytes) bytes += bytes / 4;
  EXPECT_GT(without_phases(bytes).stored.size(), own.bytes);
}

TEST(Codec, GivesARegionOfEveryThirdStepErasOfItsOwn) {
  constexpr uint32_t kRanks = 600;
  const auto bytes = [](size_t period) {
    const auto work = [=](size_t window, size_t region, uint32_t rank) -> int64_t {
      if (region == 1 && window % period != 0) return 0;
      return (20'000'000 + draw(20'000'000, region, rank)) * (1 + 2 * region);
    };
    const auto value = [=](size_t window, size_t region, uint32_t rank) {
      if (region < 2) return work(window, region, rank);
      const auto arrival = [&](uint32_t of) { return work(window, 0, of) + work(window, 1, of); };
      const uint32_t left = (rank + kRanks - 1) % kRanks, right = (rank + 1) % kRanks;
      return std::max({arrival(left), arrival(rank), arrival(right)}) - arrival(rank);
    };
    return TestBlock(shape_of({kRanks, 1024, 2}, 64, 3, 1), value, Mode::kWavelet).bytes();
  };
  EXPECT_LT(bytes(3), 3 * bytes(1));
}

TEST(Codec, KeepsTheWaveletForNoiseThatHidesRegrids) {
  const BlockShape shape = shape_of({300, 300, 2}, 64, 12);
  const auto value = [](size_t window, size_t region, uint32_t rank) {
    const int64_t even = draw(100, window, region, rank);
    return (700 + draw(800, window / 20, rank)) * (100'000 + even * even * even / 20);
  };
  const size_t bytes = TestBlock(shape, value).bytes();
  EXPECT_EQ(bytes, TestBlock(shape, value, Mode::kWavelet).bytes());
  EXPECT_LT(bytes, TestBlock(shape, value, Mode::kStepwise).bytes());
}

TEST(Codec, ShowsNoTimeInANoisyRegionThatARankNeverEntered) {
  const auto absent = [](size_t region, uint32_t rank) { return rank / 50 % 3 == region % 3; };
  const auto value = [&](size_t window, size_t region, uint32_t rank) {
    return absent(region, rank) ? 0 : shared_machines(window, region, rank);
  };
  const TestBlock block(shape_of({300, 300, 2}, 20, 7, 2), value, Mode::kStepwise);
  expect_promises(block);
  const Grid decoded = block.decode()[0];
  for (size_t line = 0; line < 20 * 7; ++line) {
    for (uint32_t rank = 0; rank < 300; ++rank) {
      ASSERT_FALSE(absent(line % 7, rank) && decoded.line(line / 7, line % 7)[rank] != 0);
    }
  }
}

TEST(Codec, StoresCopiesOfANoisyRegionForLittle) {
  const auto bytes = [](size_t regions) {
    const auto value = [](size_t window, size_t, uint32_t rank) {
      return shared_machines(window, 0, rank);
    };
    return TestBlock(shape_of({500, 1024, 2}, 64, regions), value, Mode::kStepwise).bytes();
  };
  EXPECT_LT(bytes(30), 15 * bytes(1));
}

TEST(Codec, RefusesSectionsThatDoNotFitTheTree) {
  const TestBlock block(shape_of({40, 8, 2}, 4, 2),
                        [](size_t, size_t, uint32_t rank) { return rank; });
  const std::span inner = block.sections.inner;
  EXPECT_THROW(BlockDecoder(block.shape, block.tallies, inner.subspan(1)), Error);
  EXPECT_THROW(BlockDecoder(block.shape, Tallies(3, 2), inner), Error);
  EXPECT_THROW(encode_inner(block.shape, block.tallies, {1, 0}, inner.first(1)), Error);
  Grid out;
  const BlockDecoder decoder(block.shape, block.tallies, inner);
  EXPECT_THROW(decoder.decode_tile(5, block.sections.tiles[0], out), Error);
  EXPECT_THROW(decoder.decode_tile(0, block.sections.tiles[0] + "x", out), Error);
  EXPECT_THROW(decoder.decode_tile(0, "", out), Error);
}

// Checksums catch damage before the codec sees it. Past them, it must still stay in its range.
class EachMode : public testing::TestWithParam<Mode> {};
INSTANTIATE_TEST_SUITE_P(Codec, EachMode, testing::ValuesIn(kModes));

TEST_P(EachMode, DamagedBytesThrowOrGiveValuesInRange) {
  const TestBlock block(shape_of({200, 128, 2}, 20, Stencil::kRegions, Stencil::kWaits),
                        Stencil(200, 20, 2, 30'000), GetParam());
  int refused = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Sections sections = block.sections;
    std::string& bytes = seed % 4 ? sections.tiles[0] : sections.inner[0];
    bytes[draw(bytes.size(), seed)] ^= static_cast<char>(1 + draw(255, seed, 1));
    try {
      Grid out;
      const BlockDecoder decoder(block.shape, block.tallies, sections.inner);
      decoder.decode_levels(0, sections.tiles[0], out);
      EXPECT_GE(std::ranges::min(out.line(0, 7)), 0);
      decoder.decode_tile(0, sections.tiles[0], out);
      const auto [low, high] = std::ranges::minmax(out.line(7, 7));
      EXPECT_GE(low, 0);
      EXPECT_LE(high, block.tallies.at(7, 7).max_ns());
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 900);
}

}  // namespace
}  // namespace laggard::codec
