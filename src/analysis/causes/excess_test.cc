#include "analysis/causes/excess.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "analysis/report/report.h"
#include "support/summaries.h"
#include "support/trace_builder.h"

namespace laggard::analysis {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using Model = testing::Run;
using testing::slow_down;

query::Trace trace_of(const Grid& grid, const query::BlockOptions& options = {},
                      const std::vector<Region>& regions = Model::regions()) {
  return query::TraceBuilder({.ranks = grid.ranks().count, .tile_ranks = 256}, 32,
                             {.has_clock = false})
      .add_steps(regions, grid, options)
      .end()
      .open();
}

std::string text_of(const query::Trace& trace) {
  const Report report(trace, query::Selection::all(trace));
  return to_terminal(to_document(report, "t", 3), &report.timeline);
}

// That of the costliest rank, whose bounds are checked against the exact values.
Excess checked_excess(const Grid& grid, const query::BlockOptions& options = {}) {
  const query::Trace trace = trace_of(grid, options);
  const Series series = read_series(trace, {0, trace.steps()}, [](size_t, const Summary&) {});
  const Culprit rank = find_culprits(trace, series, Unit::kRank).at(0);
  const Excess excess = find_excess(trace, series, rank, false).value();
  std::vector<double> true_ns(Model::kWork);
  for (const size_t moment : rank.slowest_moments) {
    const StepRange steps = series.moments[moment].steps;
    for (const size_t step : indexes(steps.first, steps.end())) {
      for (const size_t column : indexes(Model::kWork)) {
        const std::span line = grid.line(step, column);
        true_ns[column] += line[rank.id] - 1.0 * sum_of(line, std::identity()) / line.size();
      }
    }
  }
  EXPECT_LE(excess.least_ns, true_ns[excess.column] + 1);
  EXPECT_GE(excess.most_ns, true_ns[excess.column] - 1);
  EXPECT_NEAR(excess.ns / true_ns[excess.column], 1, 0.15);
  if (excess.is_proved) {
    EXPECT_EQ(true_ns[excess.column], std::ranges::max(true_ns));
  }
  return excess;
}

// Rank 7 has the most work. Most of its excess is in the first region, where a dozen others are
// slower still, so that it is only in the third one's lists.
Grid with_unlisted_excess(uint32_t ranks, size_t steps) {
  Grid grid = Model{.ranks = ranks, .steps = steps, .spread = 0, .noise = 0.005}.grid();
  slow_down(grid, {0, steps}, {7, 1}, {0, 1}, 1.4);
  slow_down(grid, {0, steps}, {7, 1}, {2, 1}, 2);
  slow_down(grid, {0, steps}, {20, 12}, {0, 1}, 1.45);
  return grid;
}

TEST(Excess, IsFoundInARegionWhoseListsLackTheRank) {
  const Grid grid = with_unlisted_excess(128, 160);
  for (const query::BlockOptions& options : {query::BlockOptions{},
                                             {.window_steps = 8},
                                             {.window_steps = 8, .work_steps = true},
                                             {.window_steps = 8, .step_lists = false}}) {
    const Excess excess = checked_excess(grid, options);
    EXPECT_EQ(excess.column, 0U);
    EXPECT_TRUE(excess.is_proved);
  }
  EXPECT_THAT(text_of(trace_of(grid)), HasSubstr("  work0 (~7"));
}

TEST(Excess, OfALongRunIsEstimatedFromSomeBlocks) {
  Grid grid = with_unlisted_excess(256, 150 * kBlockSteps);
  EXPECT_EQ(checked_excess(grid).column, 0U);
}

TEST(Excess, ThatTheBoundsLeaveOpenIsWordedAsAnEstimate) {
  Grid grid = Model{.ranks = 128, .steps = 64, .spread = 0, .noise = 0.005}.grid();
  slow_down(grid, {0, 64}, {7, 1}, {0, 1}, 1.1);
  slow_down(grid, {0, 64}, {7, 1}, {1, 1}, 1.25);
  slow_down(grid, {0, 64}, {20, 12}, {0, 1}, 1.15);
  slow_down(grid, {0, 64}, {40, 12}, {1, 1}, 1.37);
  EXPECT_FALSE(checked_excess(grid).is_proved);
  EXPECT_THAT(text_of(trace_of(grid)), HasSubstr("  probably work"));
}

TEST(Excess, WithinTheErrorOfACallersSamplesMayLieInsideIt) {
  Grid grid = Model{.ranks = 4, .steps = 20, .spread = 0}.grid();
  slow_down(grid, {0, 20}, {2, 1}, {1, 1}, 2);
  std::vector<Region> regions = Model::regions();
  regions[0].parent = regions[1].name;
  regions[1].sampling_error_ns = 10'000'000;
  EXPECT_THAT(text_of(trace_of(grid, {}, regions)), Not(HasSubstr("somewhere")));
  regions[1].sampling_error_ns = 1'000'000'000;
  const std::string text = text_of(trace_of(grid, {}, regions));
  EXPECT_THAT(text, HasSubstr("\n  somewhere inside work1  "));
  EXPECT_THAT(text, HasSubstr("somewhere inside work1 (~"));
}

TEST(Tables, SayWhenTheyAreCutShort) {
  const query::Trace trace = trace_of(Model{.ranks = 128, .steps = 160}.grid());
  const std::string text = text_of(trace);
  EXPECT_THAT(text, HasSubstr("Work region (3 of 6)"));
  EXPECT_THAT(text, HasSubstr("Who was the slowest (3 of "));
  const Report report(trace, query::Selection::all(trace));
  const Document whole = to_document(report, "t", 200);
  EXPECT_THAT(to_terminal(whole, &report.timeline), HasSubstr("Who was the slowest\n"));
  EXPECT_THAT(to_terminal(fit_to_screen(whole, report.timeline), &report.timeline),
              HasSubstr("Some tables did not fit"));
}

}  // namespace
}  // namespace laggard::analysis
