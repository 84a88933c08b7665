#include "paths/idleness.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

TEST(Idleness, AThreadThatSleepsThroughALookHasNotQueued) {
  Idleness idleness;
  const ThreadTimes counts{.running_ns = 400'000'000, .runnable_ns = 600'000'000};
  idleness.note({.now_ns = 1e9, .scheduler = counts});
  EXPECT_NEAR(idleness.share_unqueued(), 0.4, 0.01);
  idleness.note({.now_ns = 2e9, .scheduler = counts});
  EXPECT_EQ(idleness.share_unqueued(), 1);
  EXPECT_NEAR(idleness.asleep_ns(), 1e9, 1e7);
}

}  // namespace
}  // namespace laggard::paths
