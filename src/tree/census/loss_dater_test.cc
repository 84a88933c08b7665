#include <gtest/gtest.h>

#include "support/rows_to_trace.h"

namespace laggard::tree {
namespace {

constexpr int64_t kMs = 1'000'000;
constexpr size_t kLoser = 2;

// The steps that the trace gives for a loss which the agent saw somewhere in steps 16 to 31.
StepRange dated(const std::function<void(testing::FakeProcess&, bool is_loser)>& shape,
                uint64_t tick_us = 0) {
  std::vector<testing::FakeProcess> ranks(4);
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    ranks[rank].regions = {{"solve"}, {"halo", RegionKind::kWait}};
    ranks[rank].ns = [](uint64_t, size_t) { return 125 * kMs; };
    shape(ranks[rank], rank == kLoser);
  }
  wire::Observation::Interval& interval = *ranks[kLoser].observation.add_intervals();
  interval.set_first_step(16);
  interval.set_steps(16);
  interval.set_off_core_us(300'000);
  testing::RowsToTrace run(ranks);
  run.add_block(64, {.steps = {}, .tick_us = tick_us});
  return run.open().block(0).interference.at(0).steps;
}

TEST(LossDater, FindsTheStepThatGrewLonger) {
  const auto shape = [](testing::FakeProcess& rank, bool) {
    rank.paused_step = 21;
    rank.pause_ns = 280 * kMs;
  };
  EXPECT_EQ(dated(shape), (StepRange{21, 1}));
}

TEST(LossDater, FindsTheTicksInWhichThePeersWaited) {
  const auto shape = [](testing::FakeProcess& rank, bool is_loser) {
    rank.ns = [is_loser](uint64_t step, size_t place) {
      const int64_t work_ms = step < 27 || step >= 30 ? 240 : is_loser ? 250 : 130;
      return (place == 0 ? work_ms : 250 - work_ms) * kMs;
    };
  };
  EXPECT_EQ(dated(shape, 250'000), (StepRange{27, 3}));
}

TEST(LossDater, KeepsAllStepsIfTheRowsShowTooLittle) {
  const auto shape = [](testing::FakeProcess& rank, bool) {
    rank.paused_step = 21;
    rank.pause_ns = 40 * kMs;
  };
  EXPECT_EQ(dated(shape), (StepRange{16, 16}));
}

}  // namespace
}  // namespace laggard::tree
