#include "paths/polling_loop.h"

#include <gtest/gtest.h>

#include <random>

namespace laggard::paths {
namespace {

constexpr int64_t kMs = 1'000'000;

// A tick is a nanosecond. It adds up what lies between calls.
class PollingLoopTest : public testing::Test {
 protected:
  void call(CallKind kind, bool in_vain, int64_t ns = 80, uint64_t pc = 1) {
    idle_ns_ += loop_.begin_call({0, kind, {pc, 0, 0}}, now_);
    loop_.end_call(in_vain, now_ += ns);
  }
  void poll(int64_t ns = 80) { call(CallKind::kPoll, /*in_vain=*/true, ns); }
  void spin(int polls) {
    for (; polls > 0; --polls, now_ += 20) poll();
  }
  void nap(int64_t ns, uint64_t pc = 7, Nap kind = Nap::kSleep, bool has_slept = true) {
    if (!loop_.may_nap() || !loop_.may_be_nap(kind, now_)) return void(now_ += ns);
    idle_ns_ += loop_.begin_nap(kind, pc, now_).value_or(0);
    if (loop_.end_nap(has_slept, now_ += ns)) idle_ns_ += ns;
  }

  PollingLoop loop_{TickRate()};
  int64_t now_ = 1;
  int64_t idle_ns_ = 0;
};

TEST_F(PollingLoopTest, WorkBetweenPollsIsNeverWaiting) {
  for (int piece = 0; piece < 100; ++piece, now_ += kMs) poll();
  EXPECT_EQ(idle_ns_, 0);
}

TEST_F(PollingLoopTest, OneSidedCallsPollOnlyIfNoneWritesAndEachReadIsCompleted) {
  const auto idle_in_rounds_of = [&](std::initializer_list<CallKind> round) {
    loop_.end();
    idle_ns_ = 0;
    for (int rounds = 0; rounds < 10; ++rounds) {
      for (const CallKind kind : round) {
        now_ += 100;
        call(kind, /*in_vain=*/false);
      }
    }
    return idle_ns_;
  };
  using enum CallKind;
  EXPECT_EQ(idle_in_rounds_of({kRemoteRead, kOnWindow}), 1900);
  EXPECT_EQ(idle_in_rounds_of({kOnWindow, kRemoteRead, kOnWindow}), 2800);
  EXPECT_EQ(idle_in_rounds_of({kOnWindow}), 600);
  EXPECT_EQ(idle_in_rounds_of({kRemoteRead}), 0);
  EXPECT_EQ(idle_in_rounds_of({kOnWindow, kOther, kOnWindow}), 0);
}

TEST_F(PollingLoopTest, OfWorkAndANapOnlyTheNapIsWaiting) {
  for (int piece = 0; piece < 100; ++piece) {
    poll();
    now_ += 3 * kMs;
    nap(kMs);
  }
  EXPECT_EQ(idle_ns_, 100 * kMs);
}

TEST_F(PollingLoopTest, AYieldOrATimedWaitIsANapOnlyStraightAfterThePoll) {
  for (const Nap kind : {Nap::kYield, Nap::kTimedWait}) {
    for (const int64_t work_ns : {int64_t{2'000}, 2 * kMs}) {
      idle_ns_ = 0;
      for (int round = 0; round < 10; ++round, poll()) {
        poll();
        now_ += work_ns;
        nap(kMs, 7, kind);
      }
      EXPECT_EQ(idle_ns_, work_ns < kMs ? 10 * kMs : 0);
    }
  }
}

TEST_F(PollingLoopTest, ATimedWaitThatIsAnsweredIsWork) {
  for (int round = 0; round < 10; ++round) {
    poll();
    nap(kMs, 7, Nap::kTimedWait, /*has_slept=*/false);
  }
  EXPECT_EQ(idle_ns_, 0);
}

TEST_F(PollingLoopTest, SleepThatNoPollFollowsIsWork) {
  poll();
  nap(kMs);
  poll();
  nap(40 * kMs, /*pc=*/8);
  call(CallKind::kOther, false);
  nap(40 * kMs);
  poll();
  EXPECT_EQ(idle_ns_, kMs);
}

TEST_F(PollingLoopTest, ASleepFromALoopsPlaceIsWorkUnlessItIsLikeItsNaps) {
  for (const auto& [work_ns, sleep_ns] : {std::pair{5 * kMs, kMs}, {0, 100 * kMs}}) {
    for (int round = 0; round < 3; ++round, poll()) nap(kMs);
    idle_ns_ = 0;
    now_ += work_ns;
    nap(sleep_ns);
    call(CallKind::kOther, false);
    EXPECT_EQ(idle_ns_, 0);
  }
}

TEST_F(PollingLoopTest, WorkAfterANapStaysAfterIt) {
  poll();
  for (const int64_t idle_ns : {int64_t{0}, kMs}) {  // Once, it is no nap.
    nap(kMs);
    now_ += 7 * kMs;
    poll();
    EXPECT_EQ(idle_ns_, idle_ns);
  }
  EXPECT_EQ(loop_.worked_after_idle(), 7 * kMs);
}

TEST_F(PollingLoopTest, BothNapsOfARoundAreWaiting) {
  poll();
  for (int round = 0; round < 5; ++round, poll()) {
    nap(20 * kMs);
    now_ += kMs;
    nap(kMs, /*pc=*/8);
  }
  EXPECT_EQ(idle_ns_, 5 * 21 * kMs);
}

TEST_F(PollingLoopTest, ALoopGoesOnUntilItsOpenRequestIsDone) {
  const auto test = [&](uint64_t request, bool in_vain) {
    idle_ns_ += loop_.begin_call({0, CallKind::kPoll, {1, 0, 0}, request}, now_ += 10);
    loop_.end_call(in_vain, now_ += 80);
  };
  for (int round = 0; round <= 10; ++round) {
    test(/*request=*/1, round < 10);
    test(/*request=*/2, false);
    nap(kMs);
  }
  test(/*request=*/1, true);
  EXPECT_NEAR(idle_ns_, 10 * kMs, 1000);
}

TEST_F(PollingLoopTest, SleepBetweenTwoDifferentSyncsIsWork) {
  for (uint64_t sync = 0; sync < 10; ++sync) {
    call(CallKind::kSync, true, 80, 1 + sync % 2);
    nap(kMs);
  }
  EXPECT_EQ(idle_ns_, 0);
}

TEST_F(PollingLoopTest, WorkAmidASpinThatKeepsItsCoreIsWork) {
  for (int task = 0; task < 100; ++task, now_ += 2 * kMs) spin(1000);
  EXPECT_LT(idle_ns_, 100 * 1000 * 21);
}

TEST_F(PollingLoopTest, WorkAfterARoundOfRequestsIsWorkOnASharedCoreToo) {
  for (int piece = 0; piece < 100; ++piece, now_ += 3 * kMs) {
    spin(4);
    poll(3 * kMs);
  }
  EXPECT_LT(idle_ns_, kMs);
}

TEST_F(PollingLoopTest, RepeatsThatAreToldAtOnceAreASpinToo) {
  poll();
  loop_.note_repeats({.until = now_ += 100'000, .polls = 1000, .last_gap = 20});
  poll(3 * kMs);
  now_ += 3 * kMs;
  poll();
  EXPECT_EQ(idle_ns_, 3 * kMs);
}

TEST_F(PollingLoopTest, ASpinThatLosesItsCoreStillWaits) {
  std::mt19937 random(1);
  int64_t lost_between_ns = 0;
  for (int slice = 0; slice < 1000; ++slice) {
    spin(1000);
    const bool is_in_poll = random() % 100 < 80;
    poll(is_in_poll ? 3 * kMs : 80);
    now_ += is_in_poll ? 20 : 3 * kMs;
    lost_between_ns += is_in_poll ? 0 : 3 * kMs;
  }
  EXPECT_GT(idle_ns_, 0.95 * lost_between_ns);
  spin(1000);
  idle_ns_ = 0;
  EXPECT_FALSE(loop_.has_paused());
  now_ += 40 * kMs;
  poll();
  EXPECT_EQ(idle_ns_, 0);
  EXPECT_TRUE(loop_.has_paused());
}

}  // namespace
}  // namespace laggard::paths
