#include "tree/fitting/ladder.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>
#include <utility>

#include "model/error.h"
#include "tree/fitting/noise.h"
#include "tree/fitting/rung_search.h"

namespace laggard::tree {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;

constexpr uint32_t kRanks = 2000;
constexpr uint64_t kOddStep = 21, kGapStep = 40;
enum Column : uint8_t { kLarge, kNoisy, kQuiet };

// A large region with some noise, and two small ones. In one step every rank has another load.
Measured measured_block(RegionKind of_large = RegionKind::kWork) {
  Measured block;
  block.shape.tiling = {.ranks = kRanks, .tile_ranks = kRanks};
  block.shape.regions = {{"large", of_large}, {"noisy"}, {"quiet"}};
  for (uint64_t step = 0; step < kBlockSteps; ++step) {
    if (step != kGapStep) block.shape.windows.push_back({step, 1});
  }
  Grid steps(block.shape.windows.size(), 3, {0, kRanks});
  std::minstd_rand random(1);
  for (size_t step = 0; step < steps.windows(); ++step) {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      steps.line(step, kLarge)[rank] = 900'000 + random() % (step == kOddStep ? 900'000 : 100'000);
      steps.line(step, kNoisy)[rank] = random() % 5000;
      steps.line(step, kQuiet)[rank] = 5000 + random() % 50;
    }
  }
  const Summary summary = summarize_tile(block.shape, steps);
  block.tallies = summary.windows;
  block.noise = measure_noise(block.shape, block.tallies, steps);
  block.summary_bytes = encode_summary(block.shape, summary).size();
  return block;
}

TEST(Ladder, LoosensOnlyNoisyRegionsThenWidensThenDropsLists) {
  const std::vector<Rung> ladder = ladder_for(measured_block(), 1);
  EXPECT_THAT(ladder.front().region_ppm, Each(100'000));
  const auto widened =
      std::ranges::find_if(ladder, [](auto& rung) { return !rung.widths.empty(); });
  ASSERT_NE(widened, ladder.end());
  EXPECT_THAT(widened[-1].region_ppm, ElementsAre(100'000, testing::Gt(250'000), 100'000));
  EXPECT_EQ(widened->region_ppm, widened[-1].region_ppm);
  EXPECT_TRUE(std::ranges::is_partitioned(ladder, &Rung::step_lists));
  EXPECT_TRUE(std::ranges::is_sorted(ladder, std::greater{}, &Rung::bytes));
  EXPECT_EQ(ladder.back().window_steps, kBlockSteps);
  EXPECT_FALSE(ladder.back().step_lists);
}

TEST(Ladder, SumsWaitsAndGivesWorkItsBoundsBackBeforeWorkIsSummed) {
  std::vector<Rung> ladder = ladder_for(measured_block(RegionKind::kWait), 10);
  std::erase_if(ladder, [](const Rung& rung) { return rung.widths.empty(); });
  EXPECT_TRUE(std::ranges::is_partitioned(ladder, &Rung::work_steps));
  ASSERT_TRUE(ladder.front().work_steps);
  const auto last =
      std::ranges::find_if(ladder, [](auto& of) { return !of.work_steps || of.step_ppm != 0; }) - 1;
  EXPECT_LT(ladder.front().region_ppm[kNoisy] - 1,
            last->region_ppm[kNoisy] - 1);  // Zero is loosest.
  EXPECT_THAT(last->widths, ElementsAre(kGapStep, kBlockSteps - kGapStep - 1));
}

TEST(Ladder, WidensALittleAtATimeAndNotAcrossAGapOrAnOddStep) {
  size_t windows = kBlockSteps - 1;
  for (const Rung& rung : ladder_for(measured_block(), 1)) {
    if (rung.widths.empty() || !rung.step_lists) continue;
    EXPECT_LE(std::exchange(windows, rung.widths.size()), rung.widths.size() + 3);
    std::vector<uint64_t> ends(rung.widths.size());
    std::partial_sum(rung.widths.begin(), rung.widths.end(), ends.begin());
    EXPECT_EQ(ends.back(), kBlockSteps - 1);
    EXPECT_THAT(ends, Contains(kGapStep));
    if (ends.size() >= 10) {
      EXPECT_THAT(ends, testing::IsSupersetOf({kOddStep, kOddStep + 1}));
    }
  }
  EXPECT_EQ(windows, 2);
}

TEST(Ladder, RefusesTheNoiseOfAnotherBlock) {
  const Measured block = measured_block();
  wire::Noise sum = no_noise(block.shape), more = block.noise;
  more.set_unlikeness(3, NAN);
  EXPECT_THROW(add_noise(sum, more), Error);
  EXPECT_THROW(add_noise(sum, {}), Error);
}

struct Outcome {
  double bytes = 0;
  int attempts = 0;
};

Outcome search(const std::vector<Rung>& ladder, uint64_t most_bytes, const auto& bytes_of) {
  RungSearch search(ladder, most_bytes * 96 / 100, most_bytes);
  Outcome outcome;
  for (; const std::optional<size_t> rung = search.next(); ++outcome.attempts) {
    const double value_bytes = bytes_of(ladder[*rung].value_bytes);
    const double bytes = value_bytes + ladder[*rung].other_bytes;
    search.note(*rung, {static_cast<uint64_t>(value_bytes), static_cast<uint64_t>(bytes)},
                bytes <= most_bytes);
    if (bytes <= most_bytes) outcome.bytes = bytes;
  }
  return outcome;
}

TEST(RungSearch, SpendsItsRoomInFewAttemptsThoughTheEstimatesAreOff) {
  const std::vector<Rung> ladder = ladder_for(measured_block(), 1);
  for (uint64_t most_bytes = 15'000; most_bytes < 30'000; most_bytes += 997) {
    const Outcome right = search(ladder, most_bytes, std::identity{});
    EXPECT_GT(right.bytes, 0.96 * most_bytes);
    EXPECT_LE(right.attempts, 2);
    for (const double power : {0.9, 1.05}) {
      const Outcome off = search(ladder, most_bytes, [&](double b) { return std::pow(b, power); });
      const double full_detail = std::pow(ladder[0].value_bytes, power) + ladder[0].other_bytes;
      EXPECT_GT(off.bytes, std::min(0.95 * most_bytes, full_detail - 1));
      EXPECT_LE(off.attempts, 4);
    }
  }
}

TEST(RungSearch, KeepsTheStepsListsIfAnyRungWithThemFits) {
  const std::vector<Rung> ladder = ladder_for(measured_block(), 1000);
  const auto least = std::ranges::partition_point(ladder, &Rung::step_lists) - 1;
  const auto most_bytes = static_cast<uint64_t>(least->other_bytes) + 10;
  EXPECT_EQ(RungSearch(ladder, most_bytes / 2, most_bytes).next(), least - ladder.begin());
}

TEST(RungSearch, TriesTheLastRungBeforeItGivesUp) {
  const std::vector<Rung> ladder = ladder_for(measured_block(), 1);
  RungSearch search(ladder, 19'000, 20'000);
  std::vector<size_t> tried;
  while (const std::optional<size_t> rung = search.next()) {
    search.note(tried.emplace_back(*rung), {15'000, 20'001}, false);
  }
  EXPECT_EQ(tried.back(), ladder.size() - 1);
  EXPECT_LE(tried.size(), 12);
}

}  // namespace
}  // namespace laggard::tree
