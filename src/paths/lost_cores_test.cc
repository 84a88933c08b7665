#include "paths/lost_cores.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

using enum Sampler::State;

// A pause from 1 ms to 5 ms. The switches' times are in microseconds.
bool is_lost_core(std::vector<Sampler::Switch> switches) {
  for (Sampler::Switch& each : switches) each.at_ns *= 1000;
  return !LostCores::find({{.begin_ns = 1'000'000, .end_ns = 5'000'000}}, switches).empty();
}

TEST(LostCores, APauseThatWasAllSpentInTheQueueIsOne) {
  EXPECT_TRUE(is_lost_core({{1010, kQueued}, {4990, kAwake}}));
  EXPECT_TRUE(is_lost_core({{5, kQueued}, {9, kAwake}, {998, kQueued}, {5002, kAwake}}));
  EXPECT_TRUE(is_lost_core({{1010, kQueued}, {3000, kAwake}, {3010, kQueued}, {4990, kAwake}}));
}

TEST(LostCores, ATaskIsNoneEvenIfItLostItsCoreToo) {
  EXPECT_FALSE(is_lost_core({}));
  EXPECT_FALSE(is_lost_core({{1300, kQueued}, {4990, kAwake}}));
  EXPECT_FALSE(is_lost_core({{1010, kAsleep}, {4990, kAwake}}));
}

TEST(LostCores, LostRecordsProveNothing) {
  EXPECT_FALSE(is_lost_core({{500, kUnknown}, {4990, kAwake}}));
  EXPECT_FALSE(is_lost_core({{1010, kQueued}}));
}

}  // namespace
}  // namespace laggard::paths
