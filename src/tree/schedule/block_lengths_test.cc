#include "tree/schedule/block_lengths.h"

#include <gmock/gmock.h>

#include "model/sequences.h"
#include "support/codec_blocks.h"
#include "support/summaries.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// The target: one tile of 100 regions for each aggregator, and ten steps a second.
constexpr BlockLengths::Facts kTarget = {.settled = 64,
                                         .ranks = 98'304,
                                         .load = {1, 2048, 340},
                                         .steps_for_rings = 648,
                                         .step_time = 100ms};

uint32_t steps_if(const std::function<void(BlockLengths::Facts&)>& change,
                  const RunSettings& settings = {}) {
  BlockLengths::Facts facts = kTarget;
  change(facts);
  BlockLengths lengths(settings);
  lengths.review(facts);
  return lengths.steps();
}

TEST(BlockLengths, AreLongWhileTheyLastUnderHalfAMinute) {
  EXPECT_EQ(steps_if([](auto&) {}), 256);
  EXPECT_EQ(steps_if([](auto& facts) { facts.step_time = 200ms; }), 128);
  EXPECT_EQ(steps_if([](auto& facts) { facts.step_time = 1s; }), 64);
  EXPECT_EQ(steps_if([](auto& facts) { facts.step_time = {}; }), 64);
}

TEST(BlockLengths, LastUpToTheTimeLimitIfTheBudgetIsShort) {
  const auto short_of_budget = [](auto& facts) {
    facts.step_time = 1s;
    facts.is_short_of_budget = true;
  };
  EXPECT_EQ(steps_if(short_of_budget), 96);
  EXPECT_EQ(steps_if(short_of_budget, {.block_seconds = 300}), 256);
}

TEST(BlockLengths, NeverTakeFromTheRingsOutage) {
  EXPECT_EQ(steps_if([](auto& facts) { facts.steps_for_rings = 150; }), 128);
  EXPECT_EQ(steps_if([](auto& facts) { facts.steps_for_rings = 0; }), 64);
}

TEST(BlockLengths, StayUsualInSmallRunsAndInTicksAndAsTheUserSays) {
  EXPECT_EQ(steps_if([](auto& facts) { facts.ranks = 255; }), 64);
  EXPECT_EQ(steps_if([](auto& facts) { facts.is_by_clock = true; }), 64);
  EXPECT_EQ(steps_if([](auto& facts) { facts.has_late_rows = true; }), 64);
  EXPECT_EQ(steps_if([](auto&) {}, {.block_steps = 8}), 8);
  EXPECT_EQ(steps_if([](auto& facts) { facts.ranks = 4; }, {.block_steps = 200}), 200);
}

TEST(BlockLengths, ChangeWithinABlockOnlyIfAnAggregatorGetsMoreTiles) {
  BlockLengths lengths({});
  BlockLengths::Facts facts = kTarget;
  lengths.review(facts);
  facts.step_time = 1s;
  lengths.review(facts);
  EXPECT_EQ(lengths.steps(), 256);
  EXPECT_EQ(lengths.room_steps(), 256);
  facts.load.tiles = 2;
  lengths.review(facts);
  EXPECT_EQ(lengths.steps(), 128);
  EXPECT_EQ(lengths.room_steps(), 128);
}

TEST(Regrids, EndABlockOnceTheyHaveAPeriod) {
  Regrids regrids;
  regrids.note({{7, 27}});
  EXPECT_EQ(regrids.steps_to_last(64, 64), 64);
  regrids.note({{47}});
  EXPECT_EQ(regrids.steps_to_last(64, 64), 63);
  regrids.note({{67, 107}});
  EXPECT_EQ(regrids.steps_to_last(127, 64), 60);
  EXPECT_EQ(regrids.steps_to_last(127, 256), 240);
  regrids.note({{128}});
  EXPECT_EQ(regrids.steps_to_last(187, 64), 64);
}

TEST(Regrids, NeverHalveABlock) {
  Regrids regrids;
  regrids.note({{10, 110, 210}});
  EXPECT_EQ(regrids.steps_to_last(290, 64), 64);
  EXPECT_EQ(regrids.steps_to_last(270, 64), 40);
}

TEST(Regrids, AreFoundInTheListsUnlessNoiseHidesThem) {
  const auto found_with = [](int64_t noise_ns) {
    const BlockShape shape = codec::shape_of({500, 1024, 2}, 64, 4);
    Grid steps(64, 4, {0, 500});
    for (size_t line = 0; line < size_t{64} * 4; ++line) {
      for (uint32_t rank = 0; rank < 500; ++rank) {
        steps.line(line / 4, line % 4)[rank] = codec::draw(1'000'000, (line / 4 + 13) / 20, rank) +
                                               codec::draw(noise_ns, line, rank, 1);
      }
    }
    return mapped(find_regrids(shape, testing::summarize(shape, steps).windows),
                  [&](uint64_t step) { return step - shape.windows[0].first; });
  };
  EXPECT_THAT(found_with(10'000), ::testing::ElementsAre(7, 27, 47));
  EXPECT_THAT(found_with(100'000'000), ::testing::IsEmpty());
}

}  // namespace
}  // namespace laggard::tree
