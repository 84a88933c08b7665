#include "paths/lost_cores.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

using enum Sampler::State;

// A pause from 1 ms to 5 ms. The switches' times are in microseconds, and their record begins at 0.
std::vector<Pause> found_in(std::vector<Sampler::Switch> switches, int64_t stolen_ns = 0) {
  LostCores::Losses losses{INT64_MAX, stolen_ns};
  switches.insert(switches.begin(), {0, kAwake});
  for (Sampler::Switch& each : switches) each.at_ns *= 1000;
  return LostCores::find({{.begin_ns = 1'000'000, .end_ns = 5'000'000}}, switches, losses);
}
bool is_lost_core(std::vector<Sampler::Switch> switches) {
  const std::vector<Pause> found = found_in(std::move(switches));
  return !found.empty() && !found[0].is_undecided;
}

TEST(LostCores, APauseThatWasAllSpentInTheQueueIsOne) {
  EXPECT_TRUE(is_lost_core({{1010, kQueued}, {4990, kAwake}}));
  EXPECT_TRUE(is_lost_core({{5, kQueued}, {9, kAwake}, {998, kQueued}, {5002, kAwake}}));
  EXPECT_TRUE(is_lost_core({{1010, kQueued}, {3000, kAwake}, {3010, kQueued}, {4990, kAwake}}));
}

TEST(LostCores, ATaskIsNoneEvenIfItLostItsCoreToo) {
  EXPECT_TRUE(found_in({}).empty());
  EXPECT_TRUE(found_in({{1300, kQueued}, {4990, kAwake}}).empty());
  EXPECT_TRUE(found_in({{1010, kAsleep}, {4990, kAwake}}).empty());
}

TEST(LostCores, AVerySlowSwitchIsUndecided) {
  EXPECT_TRUE(found_in({{1200, kQueued}, {4990, kAwake}}).at(0).is_undecided);
}

TEST(LostCores, APauseWithNoSwitchIsUndecidedIfThatMuchWasStolen) {
  EXPECT_TRUE(found_in({}, /*stolen_ns=*/4'000'000).at(0).is_undecided);
  EXPECT_TRUE(found_in({}, /*stolen_ns=*/3'000'000).empty());
}

TEST(LostCores, ShortPausesAreUndecidedOnlyIfInterruptsCanExplainAll) {
  const std::vector<Sampler::Switch> switches{{0, kAwake}};
  std::vector<Pause> pauses;
  for (int64_t ms = 1; ms <= 100; ++ms) {
    pauses.push_back({.begin_ns = ms * 1'000'000, .end_ns = ms * 1'000'000 + 100'000});
    LostCores::Losses losses{.interrupted_ns = 5'000'000};
    EXPECT_EQ(LostCores::find(pauses, switches, losses).size(), ms <= 50 ? ms : 0);
  }
}

TEST(LostCores, LostRecordsProveNothing) {
  EXPECT_TRUE(found_in({{500, kUnknown}, {4990, kAwake}}).at(0).is_undecided);
  EXPECT_TRUE(found_in({{1010, kQueued}}).at(0).is_undecided);
}

TEST(LostCores, WithNoRecordOnlyAsMuchIsUndecidedAsTheThreadHasQueued) {
  constexpr int64_t kMs = 1'000'000;
  std::vector<Pause> pauses{{.begin_ns = 0, .end_ns = 50 * kMs}};
  for (int64_t ms = 100; ms < 200; ms += 10)
    pauses.push_back({.begin_ns = ms * kMs, .end_ns = (ms + 4) * kMs});
  const auto undecided_ms = [&](int64_t queued_ms) {
    int64_t ns = 0;
    LostCores::Losses losses{.queued_ns = queued_ms * kMs};
    for (const Pause& pause : LostCores::find(pauses, {}, losses)) {
      EXPECT_TRUE(pause.is_undecided);
      ns += pause.end_ns - pause.begin_ns;
    }
    return ns / kMs;
  };
  EXPECT_EQ(undecided_ms(0), 0);
  EXPECT_EQ(undecided_ms(13), 12);
  EXPECT_EQ(undecided_ms(1000), 90);
}

}  // namespace
}  // namespace laggard::paths
