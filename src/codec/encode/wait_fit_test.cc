#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "codec/encode/fits.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

using testing::ElementsAre;

constexpr uint32_t kRanks = 600;
constexpr size_t kWindows = 8;

std::vector<Phase> phases_of(size_t regions, size_t waits, const ValueAt& value) {
  const TestBlock block(shape_of({kRanks, 1024, 16}, kWindows, regions, waits), value);
  const Frame frame(block.shape, block.tallies);
  TileSource source;
  source.load(block.shape, frame, block.tiles[0]);
  return fit_phases({block.shape, block.tallies, frame, {0, kRanks}, {}}, source);
}

TEST(WaitFit, LearnsNeighboursAndPhases) {
  const auto phases =
      phases_of(Stencil::kRegions, Stencil::kWaits, Stencil(kRanks, kWindows, 1, 20'000));
  ASSERT_EQ(phases.size(), 3);
  EXPECT_THAT(phases[0].members, ElementsAre(0, 1, 2));
  EXPECT_THAT(phases[0].distances, ElementsAre(1, 9));
  EXPECT_THAT(phases[1].members, ElementsAre(3, 4, 5));
  EXPECT_THAT(phases[1].distances, ElementsAre(1, 9));
  EXPECT_TRUE(phases[2].waits_for_all(kRanks));
}

TEST(WaitFit, FindsTeamsAndPassesOverAWaitThatIsOnlyNoise) {
  const auto work = [](uint32_t rank) { return 50'000'000 + draw(30'000'000, rank); };
  const auto phases = phases_of(3, 2, [&](size_t window, size_t region, uint32_t rank) {
    if (region == 0) return work(rank);
    if (region == 1) return draw(20'000'000, window, rank);
    int64_t latest = 0;
    for (uint32_t i = 0; i < 24; ++i) latest = std::max(latest, work(rank / 24 * 24 + i));
    return latest - work(rank);
  });
  ASSERT_EQ(phases.size(), 1);
  EXPECT_EQ(phases[0].wait, 2);
  EXPECT_EQ(phases[0].team, (RankRange{0, 24}));
}

TEST(WaitFit, TakesNoRhythmForNoise) {
  const auto work = [](size_t window, size_t region, uint32_t rank) {
    return region == 1 && window % 3 != 0 ? 0 : 20'000'000 + draw(60'000'000, region, rank);
  };
  const auto phases = phases_of(3, 1, [&](size_t window, size_t region, uint32_t rank) {
    const auto arrival = [&](uint32_t of) { return work(window, 0, of) + work(window, 1, of); };
    return region < 2 ? work(window, region, rank) : 170'000'000 - arrival(rank);
  });
  ASSERT_EQ(phases.size(), 1);
  EXPECT_EQ(phases[0].softness, 0);
}

}  // namespace
}  // namespace laggard::codec
