#include "agent/process_watch.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace laggard::tree {
namespace {

using namespace std::chrono_literals;

// A process with two busy threads and an idle one, under a made-up /proc.
class Watched : public ::testing::Test {
 protected:
  Watched() {
    status_.pid = 7;
    pass(0ms, 0ms, 0);
  }
  ~Watched() override { std::filesystem::remove_all(proc_); }

  // 100 ms go by, in which thread 8 and the idle thread wait that long for a core.
  void pass(net::Time waited, net::Time idle_waited, uint64_t steps, char state = 'R') {
    if (state == 'R') ran_ += 50ms;
    write("task/7/schedstat", ran_, 0ms);
    write("task/8/schedstat", ran_, waited_ += waited);
    write("task/9/schedstat", 1ms, idle_waited_ += idle_waited);
    std::ofstream(proc_ / "7/stat") << "7 (a) T b) " << state << " 1 7";
    status_.steps += steps;
    watch_.look(status_, true, now_ += 100ms);
  }

  void write(const char* file, net::Time ran, net::Time waited) const {
    std::filesystem::create_directories((proc_ / "7" / file).parent_path());
    std::ofstream(proc_ / "7" / file) << ran / 1ns << ' ' << waited / 1ns << " 5\n";
  }

  wire::Observation news(bool leaf_is_current = true, uint64_t released = 0) {
    batch_.Clear();
    watch_.describe(status_, released, leaf_is_current, false, now_, batch_);
    return batch_.observation();
  }

  const std::filesystem::path proc_ = ::testing::TempDir() + "proc" + std::to_string(getpid());
  ProcessWatch watch_{proc_};
  RingStatus status_;
  wire::Rows::Batch batch_;
  net::Time now_{}, ran_{}, waited_{}, idle_waited_{};
};

TEST_F(Watched, ABusyThreadsWaitIsAnIntervalOfTheStepsThatItFellIn) {
  for (int i = 0; i < 12; ++i) pass(1ms, 90ms, 1);
  pass(30ms, 0ms, 0);
  pass(20ms, 0ms, 2);
  const wire::Observation seen = news();
  EXPECT_EQ(seen.threads(), 2);
  ASSERT_EQ(seen.intervals_size(), 1);
  EXPECT_EQ(seen.intervals(0).first_step(), 12);
  EXPECT_EQ(seen.intervals(0).steps(), 2);
  EXPECT_EQ(seen.intervals(0).off_core_us(), 50'000);
}

TEST_F(Watched, AProcessThatStoodStillForAsLongAsItsAgentWasStoppedWithIt) {
  for (int i = 0; i < 5; ++i) pass(0ms, 0ms, 1);
  now_ += 15s;
  pass(0ms, 0ms, 1);
  const wire::Observation seen = news();
  ASSERT_EQ(seen.intervals_size(), 1);
  EXPECT_EQ(seen.intervals(0).first_step(), 5);
  EXPECT_EQ(seen.intervals(0).stopped_us(), 15'000'000);
  EXPECT_FALSE(batch_.stopped());
}

TEST_F(Watched, AProcessThatRanOnOrAlreadySleptWhileItsAgentStoodStillWasNotStopped) {
  for (int i = 0; i < 5; ++i) pass(0ms, 0ms, 1);
  now_ += 15s;
  ran_ += 3s;
  pass(0ms, 0ms, 1);
  pass(0ms, 0ms, 0, 'S');
  now_ += 15s;
  pass(0ms, 0ms, 1, 'S');
  pass(0ms, 0ms, 1);
  EXPECT_EQ(news().intervals_size(), 0);
}

TEST_F(Watched, AStoppedProcessIsSeenWhereItIsAndItsStepKeepsTheTime) {
  status_.open_region = 1;
  status_.open_for_ns = 3'000'000'000;
  for (int i = 0; i < 30; ++i) pass(0ms, 0ms, 0, 'T');
  news();
  EXPECT_TRUE(batch_.stopped());
  EXPECT_EQ(batch_.open_region(), 1);
  EXPECT_EQ(batch_.open_for_ms(), 3000);
  pass(0ms, 0ms, 1);
  EXPECT_NEAR(news().intervals(0).stopped_us(), 3e6, 1e5);
}

TEST_F(Watched, AStopThatBeganBetweenTwoLooksCountsFromTheLastCall) {
  for (int i = 0; i < 5; ++i) pass(0ms, 0ms, 1);
  now_ += 900ms;
  ran_ += 300ms;
  status_.open_for_ns = 400'000'000;
  pass(0ms, 0ms, 30, 'T');
  EXPECT_TRUE(watch_.is_stopped());
  pass(0ms, 0ms, 1);
  EXPECT_FALSE(watch_.is_stopped());
  const wire::Observation seen = news();
  ASSERT_EQ(seen.intervals_size(), 1);
  EXPECT_EQ(seen.intervals(0).first_step(), 35);
  EXPECT_EQ(seen.intervals(0).stopped_us(), 450'000);
}

TEST_F(Watched, ALossOrAnUnusualSilenceMakesASuspect) {
  status_.open_for_ns = 200'000'000;
  EXPECT_TRUE(watch_.is_suspect(status_));
  pass(0ms, 0ms, 1);
  EXPECT_FALSE(watch_.is_suspect(status_));
  pass(40ms, 0ms, 1);
  EXPECT_TRUE(watch_.is_suspect(status_));
  pass(0ms, 0ms, 1);
  EXPECT_FALSE(watch_.is_suspect(status_));
}

TEST_F(Watched, OneLongSleepHidesNoLaterStop) {
  status_.pace.lengths.usual_ns = 100'000'000;
  for (const int64_t silence_ms : {900, 2600}) {
    now_ += 10s;
    status_.open_for_ns = silence_ms * 1'000'000;
    pass(0ms, 0ms, 0, 'S');
  }
  now_ += 10s;
  ran_ += 9700ms;
  status_.open_for_ns = 300'000'000;
  EXPECT_TRUE(watch_.is_suspect(status_));
  pass(0ms, 0ms, 90, 'T');
  EXPECT_TRUE(watch_.is_stopped());
}

TEST_F(Watched, AHandleThatEndsStepsIsNotStuck) {
  status_.pid = 0;
  status_.open_for_ns = 26'000'000'000;
  pass(0ms, 0ms, 1);
  pass(0ms, 0ms, 0);
  news();
  EXPECT_EQ(batch_.open_for_ms(), 100);
}

TEST_F(Watched, AnIntervalIsSentOnceUnlessALeafMayLackIt) {
  pass(60ms, 0ms, 1);
  EXPECT_EQ(news().intervals_size(), 1);
  EXPECT_EQ(news().intervals_size(), 0);
  EXPECT_EQ(news(false).intervals_size(), 1);
  EXPECT_EQ(news(false, 1).intervals_size(), 0);
}

}  // namespace
}  // namespace laggard::tree
