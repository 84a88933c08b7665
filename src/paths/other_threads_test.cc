#include "paths/other_threads.h"

#include <gtest/gtest.h>

#include "paths/layout.h"

namespace laggard::paths {
namespace {

TEST(SharedStopwatch, RunsWhileAnyThreadIsInside) {
  SharedStopwatch watch{};
  uint64_t reading = 0;
  constexpr int64_t kStart = int64_t{1} << 55;  // Far more than it has bits for.
  watch.begin(kStart + 100);
  watch.begin(kStart + 120);
  watch.end(kStart + 130);
  EXPECT_EQ(watch.ticks_since(reading, kStart + 140), 40);
  watch.end(kStart + 150);
  EXPECT_EQ(watch.ticks_since(reading, kStart + 900), 10);
  EXPECT_EQ(watch.ticks_since(reading, kStart + 9000), 0);
}

TEST(OtherThreads, EitherTimeDecidesIfTheOtherIsAllOfIt) {
  OtherThreads threads;
  EXPECT_DOUBLE_EQ(threads.share_behind({1e9, 1e9, 1e9, 0.4e9}), 0.4);
  EXPECT_DOUBLE_EQ(threads.share_behind({1e9, 1e9, 0.3e9, 1e9}), 0.3);
  EXPECT_DOUBLE_EQ(threads.share_behind({1e9, 1e9, 0.7e9, 0}), 0);
  EXPECT_FALSE(threads.needs_peeks());
}

TEST(OtherThreads, AnOpenOverlapIsWorkUntilPeeksShowIt) {
  const OtherThreads::Interval interval{1e9, 1e9, 0.4e9, 0.4e9};
  for (const bool overlaps : {false, true}) {
    OtherThreads threads;
    EXPECT_DOUBLE_EQ(threads.share_behind(interval), 0);
    EXPECT_TRUE(threads.needs_peeks());
    for (int peek = 0; peek < 10; ++peek) threads.note_peek(overlaps);
    EXPECT_DOUBLE_EQ(threads.share_behind(interval), overlaps ? 0.4 : 0);
  }
}

}  // namespace
}  // namespace laggard::paths
