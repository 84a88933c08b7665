#include "summary/stalls.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/summaries.h"

namespace laggard {
namespace {

using ::testing::ElementsAreArray;
using ::testing::IsEmpty;
using testing::slow_down;
using Model = testing::Run;
using Place = std::tuple<uint64_t, uint32_t, uint32_t>;  // Step, rank and region.

Summary summary_of(const Grid& grid, uint64_t window_steps = 1, const ErrorBounds& bounds = {}) {
  BlockShape shape;
  shape.bounds = bounds;
  shape.tiling = {.ranks = grid.ranks().count, .tile_ranks = 256};
  shape.regions = Model::regions();
  for (uint64_t step = 0; step < grid.windows(); step += window_steps)
    shape.windows.push_back({step, window_steps});
  Summary summary = testing::summarize(shape, grid);
  EXPECT_EQ(decode_summary(shape, encode_summary(shape, summary)).stalls, summary.stalls);
  return summary;
}

std::vector<Stall> stored_stalls(const Grid& grid, uint64_t window_steps = 1) {
  return summary_of(grid, window_steps).stalls;
}

std::vector<Place> places_of(const std::vector<Stall>& stalls) {
  std::vector<Place> places;
  places.reserve(stalls.size());
  for (const Stall& stall : stalls) places.emplace_back(stall.step, stall.rank, stall.region);
  return places;
}

// Triples some values, and requires exactly those, with about the right usual time.
void expect_found(Grid grid, StepRange steps, RankRange ranks, uint32_t region,
                  uint64_t window_steps = 1, double error = 0.08) {
  SCOPED_TRACE(::testing::Message()
               << "step " << steps.first << ", rank " << ranks.first << ", region " << region);
  slow_down(grid, steps, ranks, {region, 1}, 3);
  std::vector<Place> planted;
  for (uint64_t step = steps.first; step < steps.end(); ++step) {
    for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank)
      planted.emplace_back(step, rank, region);
  }
  const std::vector<Stall> stalls = stored_stalls(grid, window_steps);
  ASSERT_THAT(places_of(stalls), ElementsAreArray(planted));
  for (const Stall& stall : stalls) {
    EXPECT_EQ(stall.ns, grid.line(stall.step, region)[stall.rank]);
    EXPECT_NEAR(3.0 * stall.usual_ns / stall.ns, 1, error);
  }
}

TEST(Stalls, FoundAtEveryStepInEveryRegion) {
  const Grid grid = Model{}.grid();
  for (uint32_t step = 0; step < 64; ++step)
    expect_found(grid, {step, 1}, {step * 4 + 1, 1}, step % Model::kWork);
}

// In this noise, not every region's part stands out.
TEST(Stalls, ALagThroughSeveralNoisyRegionsIsKeptWhole) {
  Grid grid = Model{.regrid_every = 64, .noise = 0.2}.grid();
  for (size_t region = 1; region < Model::kWork; ++region)
    slow_down(grid, {0, 64}, {0, 256}, {region, 1}, 13e6 / Model::kRegionNs[region]);
  for (uint32_t step = 1; step < 63; ++step) slow_down(grid, {step, 1}, {step * 4, 1}, {1, 5}, 3);
  const std::vector<Stall> stalls = stored_stalls(grid);
  for (uint32_t step = 1; step < 63; ++step) {
    const auto is_the_lag = [&](const Stall& of) {
      return of.step == step && of.rank == step * 4 && of.elsewhere_ns > 0;
    };
    ASSERT_EQ(std::ranges::count_if(stalls, is_the_lag), 1) << step;
    double excess_ns = 0;
    for (size_t region = 1; region <= 5; ++region)
      excess_ns += grid.line(step, region)[step * 4] * 2.0 / 3;
    EXPECT_NEAR(std::ranges::find_if(stalls, is_the_lag)->excess_ns() / excess_ns, 1, 0.3) << step;
  }
}

TEST(Stalls, FoundOnALightlyLoadedRank) {
  Grid grid = Model{}.grid();
  slow_down(grid, {0, 64}, {9, 1}, {0, Model::kWork}, 0.05);
  expect_found(grid, {30, 1}, {9, 1}, 2);
}

TEST(Stalls, FoundOnARankThatIsLightForAWhile) {
  Grid grid = Model{.regrid_every = 100}.grid();
  slow_down(grid, {24, 12}, {9, 1}, {0, Model::kWork}, 0.3);
  expect_found(grid, {30, 1}, {9, 1}, 2);
}

TEST(Stalls, FoundAtTheEdgesOfTilesHoweverSmall) {
  for (const uint32_t ranks : {1, 2, 4, 16, 257, 259}) {
    const Grid grid = Model{.ranks = ranks, .spread = 0.05, .regrid_every = 100}.grid();
    for (const uint32_t rank : {0U, std::min(255U, ranks - 1), ranks - 1})
      expect_found(grid, {33, 1}, {rank, 1}, 1);
  }
}

TEST(Stalls, FoundWhereARegridMeetsTheBlocksEdge) {
  expect_found(Model{.steps = 61, .spread = 0.08}.grid(), {60, 1}, {7, 1}, 1, 1, 0.4);
}

TEST(Stalls, FoundInShortBlocks) {
  for (const size_t steps : {3, 5}) {
    for (size_t step = 0; step < steps; ++step)
      expect_found(Model{.steps = steps}.grid(), {step, 1}, {100, 1}, 2);
  }
}

TEST(Stalls, FoundInsideWidenedWindows) { expect_found(Model{}.grid(), {13, 1}, {5, 1}, 3, 32); }

TEST(Stalls, FoundWhenTheyLast) {
  const Grid grid = Model{.regrid_every = 100}.grid();
  for (const StepRange steps : {StepRange{0, 3}, {10, 2}, {30, 8}, {20, 24}, {59, 5}})
    expect_found(grid, steps, {77, 1}, 0);
  expect_found(Model{}.grid(), {18, 5}, {77, 1}, 0, 1, 0.4);  // Across a regrid.
}

TEST(Stalls, FoundOnManyRanksAtOnce) {
  expect_found(Model{}.grid(), {10, 4}, {64, 32}, 1);
  expect_found(Model{.ranks = 64}.grid(), {10, 1}, {32, 32}, 1);
  expect_found(Model{.ranks = 288}.grid(), {10, 1}, {256, 32}, 1);  // All of the last tile.
}

TEST(Stalls, FoundOnMostOfASmallRun) {
  expect_found(Model{.ranks = 40}.grid(), {10, 1}, {0, 32}, 1);
  expect_found(Model{.ranks = 4, .spread = 0.02}.grid(), {10, 3}, {1, 3}, 1);
}

TEST(Stalls, FoundAmongRegridsThatMoveSomeRanksOnly) {
  for (const size_t every : {2, 3, 4}) {
    Grid grid = Model{.spread = 0.05, .regrid_every = 100}.grid();
    for (size_t step = 0; step < 64; step += every) {
      const StepRange steps = {step, std::min(every, 64 - step)};
      const auto first = static_cast<uint32_t>(step / every % 6 * 40);
      slow_down(grid, steps, {first, 10}, {0, Model::kWork}, 1.5);
      slow_down(grid, steps, {first + 10, 10}, {0, Model::kWork}, 2.5);
      slow_down(grid, steps, {first + 20, 20}, {0, Model::kWork}, 0.6);
    }
    // The block's first and last steps are for the reader to judge, who sees beyond them.
    for (const size_t step : {0, 1, 2, 3, 60, 61, 62, 63})
      for (size_t region = 0; region < Model::kWork; ++region)
        std::ranges::copy(grid.line(step < 4 ? 4 : 59, region), grid.line(step, region).begin());
    expect_found(grid, {31, 1}, {250, 1}, 4);
  }
}

TEST(Stalls, ManyWritersLeaveRoomForOthers) {
  Grid grid = Model{.ranks = 1024}.grid();
  for (size_t step = 3; step < 64; step += 10) {
    for (uint32_t rank = 0; rank < 1024; rank += 4)
      slow_down(grid, {step, 1}, {rank, 1}, {1, 1}, 8);
  }
  slow_down(grid, {20, 1}, {77, 1}, {5, 1}, 3);
  EXPECT_THAT(places_of(stored_stalls(grid)), ::testing::Contains(Place{20, 77, 5}));
}

TEST(Stalls, FoundInARegionThatRunsEveryThirdStep) {
  for (const double idle : {0.0, 0.01}) {
    Grid grid = Model{}.grid();
    for (size_t step = 0; step < 64; ++step) {
      if (step % 3 != 0) slow_down(grid, {step, 1}, {0, 256}, {1, 1}, idle);
    }
    expect_found(grid, {30, 1}, {3, 1}, 1);
  }
}

TEST(Stalls, OneForAProcessThatIsSlowEverywhere) {
  Grid grid = Model{.spread = 0}.grid();
  slow_down(grid, {7, 1}, {40, 1}, {0, Model::kWork}, 3);
  const std::vector<Stall> stalls = stored_stalls(grid);
  ASSERT_THAT(places_of(stalls), ElementsAreArray({Place{7, 40, 0}}));
  EXPECT_NEAR(stalls[0].excess_ns(), 2 * 236.2e6, 20e6);
}

TEST(Stalls, ShortSetUpStepsAreNotTheUsualTime) {
  Grid grid = Model{.ranks = 4, .spread = 0}.grid();
  for (const StepRange idle : {StepRange{0, 8}, {9, 8}})
    slow_down(grid, idle, {1, 1}, {0, 1}, 0.001);
  slow_down(grid, {8, 1}, {1, 1}, {0, 1}, 3);
  const std::vector<Stall> stalls = stored_stalls(grid);
  ASSERT_EQ(stalls.at(0).step, 8U);
  EXPECT_NEAR(stalls[0].usual_ns, 150e6, 10e6);
}

TEST(Stalls, RegridsAndNoiseAreNone) {
  for (const size_t regrid_every : {1, 2, 3, 5, 9, 21}) {
    EXPECT_THAT(stored_stalls(Model{.ranks = 1024, .regrid_every = regrid_every}.grid()), IsEmpty())
        << regrid_every;
  }
  EXPECT_THAT(stored_stalls(Model{.noise = 0.05}.grid()), IsEmpty());
}

TEST(Stalls, WaitsSharedStepsOutputAndDipsAreNone) {
  Grid grid = Model{}.grid();
  slow_down(grid, {5, 1}, {3, 1}, {Model::kWait, 1}, 50);
  slow_down(grid, {11, 1}, {0, 256}, {1, 1}, 4);
  slow_down(grid, {15, 2}, {50, 1}, {0, 1}, 0.2);
  slow_down(grid, {0, 64}, {0, 256}, {5, 1}, 0);
  for (const size_t step : {2, 32, 62}) grid.line(step, 5)[0] = 100'000'000 + step * 3'000'000;
  EXPECT_THAT(stored_stalls(grid), IsEmpty());
}

TEST(Stalls, ACrowdLosesWholeRanksAndTheBlockSaysSo) {
  Grid grid = Model{.regrid_every = 100}.grid();
  slow_down(grid, {20, 10}, {0, 128}, {0, 1}, 3);
  const Summary summary = summary_of(grid);
  EXPECT_TRUE(summary.stalls_dropped);
  ASSERT_EQ(summary.stalls.size(), 380U);
  for (const Stall& stall : summary.stalls)
    EXPECT_EQ(std::ranges::count(summary.stalls, stall.rank, &Stall::rank), 10);
  EXPECT_FALSE(summary_of(Model{}.grid()).stalls_dropped);
}

TEST(Stalls, OneThatTowersOnItsRankIsKeptAmongFarLargerOnes) {
  Grid grid = Model{.regrid_every = 100}.grid();
  // Most ranks spike again and again, which fills the room and widens the error bound.
  for (uint32_t i = 0; i < 200 * 8; ++i)
    slow_down(grid, {(i / 200 * 8 + i % 200 * 3) % 64, 1}, {i % 200, 1}, {2, 1}, 200);
  std::vector<Place> planted;
  for (uint32_t rank = 200; rank < 256; ++rank) {
    slow_down(grid, {rank - 196, 1}, {rank, 1}, {2, 1}, 3);
    planted.emplace_back(rank - 196, rank, 2);
  }
  EXPECT_THAT(places_of(stored_stalls(grid)), ::testing::IsSupersetOf(planted));
}

TEST(Stalls, TheSameAreKeptWhateverTheBoundsAndWindows) {
  Grid grid = Model{.regrid_every = 100}.grid();
  for (uint32_t i = 0; i < 256 * 4; ++i)
    slow_down(grid, {i * 7 % 64, 1}, {i % 256, 1}, {2 + i / 256, 1}, 3 + i % 5);
  const Summary full = summary_of(grid);
  EXPECT_TRUE(full.stalls_dropped);
  EXPECT_EQ(summary_of(grid, 8).stalls, full.stalls);
  EXPECT_EQ(summary_of(grid, 1, {.region_ppm = std::nullopt}).stalls, full.stalls);
}

TEST(Stalls, TheLongestOutlastManySharperOnes) {
  Grid grid = Model{.ranks = 1024}.grid();
  for (uint32_t i = 0; i < 4000; ++i)
    slow_down(grid, {i * 7 % 64, 1}, {i % 1000, 1}, {2 + i % 2, 1}, 4);
  slow_down(grid, {9, 1}, {1020, 1}, {0, 1}, 1.8);
  EXPECT_THAT(places_of(stored_stalls(grid)), ::testing::Contains(Place{9, 1020, 0}));
}

TEST(Stalls, TheWorstOutlastAFlood) {
  Grid grid = Model{.ranks = 1024}.grid();
  for (uint32_t i = 0; i < 4000; ++i)
    slow_down(grid, {i * 7 % 64, 1}, {i % 1000, 1}, {4 + i % 2, 1}, 4);
  slow_down(grid, {9, 1}, {1020, 1}, {3, 1}, 3);
  const std::vector<Stall> stalls = stored_stalls(grid);
  EXPECT_LE(stalls.size(), 7 * 64U);
  EXPECT_THAT(places_of(stalls), ::testing::Contains(Place{9, 1020, 3}));
}

TEST(Stalls, AFloodThatTheValuesShowGetsNoMoreRoom) {
  Grid grid = Model{.ranks = 1024}.grid();
  for (uint32_t i = 0; i < 4000; ++i)
    slow_down(grid, {i * 7 % 64, 1}, {i % 1000, 1}, {i % 2, 1}, 6);
  EXPECT_EQ(stored_stalls(grid).size(), 7 * 64U);
}

}  // namespace
}  // namespace laggard
