#include "query/selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/error.h"
#include "model/text.h"
#include "query/rank_sums.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

using ::testing::DoubleNear;
using ::testing::ElementsAre;

// Each step takes a second. Rank r works for r + 1 ms in "mesh", and waits for the rest.
Trace trace_of(RunOptions options = {}) {
  Grid grid(200, 3, {0, 24});
  for (size_t step = 0; step < 200; ++step) {
    for (uint32_t rank = 0; rank < 24; ++rank) {
      grid.line(step, 0)[rank] = (rank + 1) * 1'000'000;
      grid.line(step, 1)[rank] = step >= 100 && rank == 0 ? 24'000'000 : 0;
      grid.line(step, 2)[rank] = (24 - rank) * 1'000'000;
    }
  }
  return TraceBuilder({.ranks = 24, .tile_ranks = 16}, 8, options)
      .add_steps({{"mesh"}, {"ice"}, {"halo", RegionKind::kWait}}, grid, {.gaps = {{20, 10}}})
      .end()
      .open();
}

TEST(Selection, TakesTimesForSteps) {
  const Trace trace = trace_of();
  const auto steps = [&](const std::string& text) {
    return to_text(select(trace, {text, "", {}}).steps.within({0, 200}));
  };
  EXPECT_EQ(steps("10s-1min"), "10-59");
  EXPECT_EQ(steps("10-60s"), "10-59");
  EXPECT_EQ(steps("1:30-2:00.500"), "90-120");
  EXPECT_EQ(steps("0:00:25.5"), "25");
  EXPECT_EQ(steps("1500ms"), "1");
  EXPECT_EQ(steps("3min-"), "180-199");
  EXPECT_EQ(steps("3min-1h"), "180-199");
  for (const std::string text : {"1h", "20s-10s", "1:xx", "10 parsecs", "-5s", "10s-20"})
    EXPECT_THROW(steps(text), Error) << text;
  EXPECT_THROW(select(trace_of({.has_clock = false}), {"10s", "", {}}), Error);
}

TEST(Selection, TakesTheLastStepsAndTheProgramsOwnNumbers) {
  const Trace trace = trace_of();
  const auto steps = [&](const std::string& text) {
    return to_text(select(trace, {text, "", {}}).steps.within({0, 200}));
  };
  EXPECT_EQ(steps("last:1min"), "140-199");
  EXPECT_EQ(steps("last:1.5s"), "198-199");
  EXPECT_EQ(steps("last:10min"), "0-199");
  EXPECT_EQ(steps("last:7"), "193-199");
  EXPECT_EQ(steps("last:999"), "0-199");
  EXPECT_EQ(steps("label:1043"), "43");
  EXPECT_EQ(steps("label:1010-1039"), "10-39");
  EXPECT_EQ(steps("label:1190-"), "190-199");
  for (const std::string text :
       {"last:", "last:0", "last:0s", "last:1-2", "last:x", "label:", "label:43", "label:5s"})
    EXPECT_THROW(steps(text), Error) << text;
}

TEST(Selection, AwaitsLabelsThatALiveRunHasNotReached) {
  const Trace live = TraceBuilder({.ranks = 2, .tile_ranks = 16})
                         .add_steps({{"mesh"}}, Grid(10, 1, {0, 2}))
                         .open();
  const auto steps = [&](const std::string& text) {
    return select(live, {text, "", {}, "", "", true}).steps;
  };
  EXPECT_EQ(to_text(steps("label:1002-1004")), "2-4");
  EXPECT_EQ(to_text(steps("label:1005-1050").within({0, 99})), "5-98");
  EXPECT_EQ(to_text(steps("label:1040-1050").within({0, 99})), "10-98");
}

TEST(Selection, TakesPatchesOfAGrid) {
  const Trace trace = trace_of();
  const auto ranks = [&](const std::string& text, const std::string& grid) {
    return to_text(select(trace, {"", text, {}, "", grid}).ranks);
  };
  EXPECT_EQ(ranks("1-2x0,5", "4x6"), "6,11-12,17");
  EXPECT_EQ(ranks("0-x2", "4x6"), "2,8,14,20");
  EXPECT_EQ(ranks("1x0-x0-1", "2x3x4"), "12-13,16-17,20-21");
  EXPECT_EQ(ranks("7", "4x6"), "7");
  for (const auto& [text, grid] : {std::pair("1x1", ""),
                                   {"4x0", "4x6"},
                                   {"1x1x1", "4x6"},
                                   {"", "5x5"},
                                   {"", "24"},
                                   {"", "0x0"}})
    EXPECT_THROW(ranks(text, grid), Error) << text << " in " << grid;
}

TEST(RankGrid, NamesRowsColumnsAndPatches) {
  const auto named = [](const std::vector<uint32_t>& ranks) {
    return RankGrid{{4, 6}}.describe(ranks);
  };
  EXPECT_EQ(named({6, 7, 8, 9, 10, 11}), "row 1");
  EXPECT_EQ(named({0, 5, 6, 11, 12, 17, 18, 23}), "columns 0,5");
  EXPECT_EQ(named({8}), "row 1, column 2");
  EXPECT_EQ(named({2, 7, 8, 9, 14}), "a patch in rows 0-2, columns 1-3");
  EXPECT_EQ(named({0, 7, 14, 21}), "");
  EXPECT_EQ(RankGrid{}.describe(std::vector<uint32_t>{1}), "");
}

TEST(Weights, AreEachRanksShareOfTheSelectedWork) {
  const Trace trace = trace_of();
  const auto weights = [&](const SelectionText& text) {
    const std::vector<int64_t> found = weights_of(trace, select(trace, text));
    return std::vector<double>(found.begin(), found.end());
  };
  const auto about = [](double weight) { return DoubleNear(weight, 30); };
  EXPECT_THAT(weights({"0-99", "7,23", {}}), ElementsAre(about(500), about(1500)));
  EXPECT_THAT(weights({"100-", "0,23", {}}), ElementsAre(about(1020), about(980)));
  EXPECT_THAT(weights({"", "0,23", {"ice"}}), ElementsAre(2000, 1));
  EXPECT_THROW(weights({"", "", {"halo"}}), Error);
  EXPECT_THROW(weights({"20-29", "", {}}), Error);
}

}  // namespace
}  // namespace laggard::query
