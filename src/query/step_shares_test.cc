#include "query/step_shares.h"

#include <gtest/gtest.h>

#include <numeric>

#include "query/values.h"
#include "support/codec_blocks.h"
#include "support/grids.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

constexpr uint32_t kRanks = 100;
constexpr int64_t kMs = 1'000'000;

// Each rank has a level of its own, every fourth step is five times as heavy, and rank 3 stalls.
Grid uneven_steps() {
  Grid grid(16, 1, {0, kRanks});
  for (size_t step = 0; step < grid.windows(); ++step) {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      grid.line(step, 0)[rank] = (100 + rank) * kMs * (step % 4 == 1 ? 5 : 1);
    }
  }
  grid.line(6, 0)[3] = 900 * kMs;
  return grid;
}

Grid shared_out(const Grid& truth, const BlockOptions& options) {
  const Trace trace = TraceBuilder({.ranks = kRanks}).add_steps({{"a"}}, truth, options).open();
  const BlockReader reader(trace, 0);
  Grid steps(truth.windows(), 1, truth.ranks());
  decode_steps(reader, 0, {{0}}, [&](size_t step, size_t, std::span<const int64_t> ns) {
    std::ranges::copy(ns, steps.line(step, 0).begin());
  });
  return steps;
}

TEST(StepShares, FollowTheStepsSumsAndKeepListedValuesExact) {
  const Grid truth = uneven_steps();
  const Grid steps = shared_out(truth, {.window_steps = 8});
  EXPECT_EQ(steps.line(6, 0)[3], 900 * kMs);
  for (size_t step = 0; step < truth.windows(); ++step) {
    const auto ns = truth.line(step, 0);
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      EXPECT_NEAR(steps.line(step, 0)[rank], ns[rank], rank >= 91 ? 0 : ns[kRanks - 1] / 30)
          << "step " << step << ", rank " << rank;
    }
  }
}

TEST(StepShares, KeepWorkThatManyRanksDoNowAndThenInItsOwnStep) {
  Grid truth(16, 1, {0, kRanks});
  for (size_t step = 0; step < truth.windows(); ++step) {
    for (uint32_t rank = 0; rank < kRanks; ++rank)
      truth.line(step, 0)[rank] = (step % 4 == 1 && rank % 3 == 0 ? 400 : 100) * kMs;
  }
  const Grid steps = shared_out(truth, {.window_steps = 4});
  for (size_t step = 0; step < truth.windows(); ++step) {
    for (uint32_t rank = 0; rank < kRanks; ++rank)
      EXPECT_NEAR(steps.line(step, 0)[rank], truth.line(step, 0)[rank], 15 * kMs) << step;
  }
}

TEST(StepShares, AreEvenWithoutStepLists) {
  const Grid steps = shared_out(uneven_steps(), {.window_steps = 8, .step_lists = false});
  EXPECT_EQ(steps.line(9, 0)[99], 2 * 199 * kMs);
  EXPECT_EQ(steps.line(10, 0)[99], 2 * 199 * kMs);
}

// Work, and a wait that is longer still. Both are noise.
Grid noise(size_t steps) {
  Grid grid(steps, 2, {0, kRanks});
  for (size_t line = 0; line < 2 * steps; ++line) {
    for (uint32_t rank = 0; rank < kRanks; ++rank)
      grid.line(line / 2, line % 2)[rank] = codec::draw((1 + line % 2) * 100 * kMs, line, rank);
  }
  return grid;
}

const std::vector<Region> kWorkAndWait = {{"work"}, {"wait", RegionKind::kWait}};

TEST(WorkSteps, AreWithinTheirStepsBoundWhileWaitsAreEstimates) {
  const Grid truth = noise(18);
  const BlockOptions options = {.window_steps = 8, .work_steps = true, .gaps = {{1, 1}}};
  const Trace trace = TraceBuilder({kRanks, 32, 2}).add_steps(kWorkAndWait, truth, options).open();
  const BlockReader reader(trace, 0);
  EXPECT_TRUE(reader.step_tolerance_ns(0, 1));  // The gap leaves that step a window of its own.
  EXPECT_FALSE(reader.step_tolerance_ns(1, 1));

  const Selection some = {.steps = {3, 14}, .ranks = {{20, 50}}, .columns = {1, 0}};
  std::vector<double> ns(size_t{14} * 50 * 2), error_ns(ns.size());
  read_values(trace.by_step(some.steps), some, ns, error_ns);
  for (size_t i = 0; i < ns.size(); ++i) {
    const size_t step = 3 + i / 100, column = some.columns[i % 2];
    ASSERT_NEAR(ns[i], truth.line(step, column)[20 + i / 2 % 50], error_ns[i]);
    ASSERT_TRUE(column == 1 || error_ns[i] <= 0.02 * std::ranges::max(truth.line(step, 1)));
  }
}

TEST(WorkSteps, CostNothingForWaits) {
  const Grid truth = noise(64);
  const auto bytes = [&](const BlockOptions& options, size_t section) {
    const Trace trace = TraceBuilder({kRanks}).add_steps(kWorkAndWait, truth, options).open();
    return trace.block(0).sections[section].bytes;
  };
  EXPECT_LT(bytes({.window_steps = 8, .work_steps = true}, 3), 0.5 * bytes({}, 1));
}

}  // namespace
}  // namespace laggard::query
