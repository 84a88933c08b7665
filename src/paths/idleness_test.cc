#include "paths/idleness.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

// Milliseconds of each 100.
struct Pattern {
  double running = 0;
  double runnable = 0;
  double between_polls = 0;
  double broken_spin = 0;
  bool other_thread_waits = false;
};

void run(Idleness& idleness, Idleness::Reading& reading, int looks, const Pattern& pattern) {
  for (int look = 0; look < looks; ++look) {
    reading.now_ns += 100e6;
    reading.scheduler.running_ns += pattern.running * 1e6;
    reading.scheduler.runnable_ns += pattern.runnable * 1e6;
    reading.between_polls_ns += pattern.between_polls * 1e6;
    reading.broken_spin_ns += pattern.broken_spin * 1e6;
    reading.other_thread_waits = pattern.other_thread_waits;
    idleness.note(reading);
  }
}

Idleness after(const Pattern& pattern) {
  Idleness idleness;
  Idleness::Reading reading;
  run(idleness, reading, 20, pattern);
  return idleness;
}

TEST(Idleness, SleepBetweenPollsIsWaiting) {
  EXPECT_EQ(after({.running = 32, .between_polls = 70}).share_of_naps(), 1);
  EXPECT_NEAR(after({.running = 60, .between_polls = 80}).share_of_naps(), 0.5, 0.01);
}

TEST(Idleness, WorkBetweenPollsStaysWorkEvenOnASharedCore) {
  EXPECT_EQ(after({.running = 100, .between_polls = 90}).share_of_naps(), 0);
  EXPECT_EQ(after({.running = 50, .runnable = 50, .between_polls = 90}).share_of_naps(), 0);
}

TEST(Idleness, ASpinThatLosesItsCoreStillWaits) {
  const Pattern pattern{.running = 50, .runnable = 50, .between_polls = 40, .broken_spin = 40};
  EXPECT_EQ(after(pattern).share_of_naps(), 1);
}

TEST(Idleness, SleepBehindAnotherThreadIsWaiting) {
  EXPECT_EQ(after({.other_thread_waits = true}).share_behind_other_threads(), 1);
  EXPECT_EQ(after({.running = 100, .other_thread_waits = true}).share_behind_other_threads(), 0);
  EXPECT_EQ(after({}).share_behind_other_threads(), 0);
}

TEST(Idleness, FollowsAProgramThatChanges) {
  Idleness idleness;
  Idleness::Reading reading;
  run(idleness, reading, 600, {.between_polls = 100});
  run(idleness, reading, 60, {.running = 100, .between_polls = 100});
  EXPECT_EQ(idleness.share_of_naps(), 0);
}

}  // namespace
}  // namespace laggard::paths
