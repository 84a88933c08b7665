#include "query/step_shares.h"

#include <gtest/gtest.h>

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
  Grid windows;
  reader.decode_tile(0, windows);
  Grid steps(truth.windows(), 1, truth.ranks());
  for (size_t plane = 0; plane < windows.windows(); ++plane) {
    share_out_line(reader, 0, plane, 0, windows.line(plane, 0),
                   [&](size_t step, size_t, std::span<const int64_t> ns) {
                     std::ranges::copy(ns, steps.line(step, 0).begin());
                   });
  }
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

}  // namespace
}  // namespace laggard::query
