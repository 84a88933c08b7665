#include "paths/polling_loop.h"

#include <gtest/gtest.h>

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

TEST_F(PollingLoopTest, BriefPausesMayBeInterruptsOnlyWhileTheyAreRare) {
  const auto interrupts_of_100 = [&](int polls_between) {
    int interrupts = 0;
    for (int pause = 0; pause < 100; ++pause) {
      spin(polls_between);
      now_ += 30'000;
      poll();
      interrupts += loop_.was_interrupted() ? 1 : 0;
    }
    return interrupts;
  };
  EXPECT_EQ(interrupts_of_100(/*polls_between=*/1000), 0);
  EXPECT_EQ(interrupts_of_100(/*polls_between=*/10'000), 100);
  EXPECT_LT(interrupts_of_100(/*polls_between=*/1000), 10);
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

TEST_F(PollingLoopTest, ReadsPollOnlyIfTheyComeBackToAFewPlaces) {
  for (const uint64_t places : {1, 6, 1000}) {
    int64_t idle_ns = 0;
    for (uint64_t read = 0; read < 1000; ++read) {
      for (const CallKind kind : {CallKind::kRemoteRead, CallKind::kOnWindow}) {
        idle_ns += loop_.begin_call({0, kind, {1, 0, 0}, places + read % places}, now_ += 500);
        loop_.end_call(/*polled_in_vain=*/false, now_ += 80);
      }
    }
    EXPECT_NEAR(idle_ns, places < 1000 ? kMs : 0, 10'000);
  }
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
  for (const int64_t spun_ns : {1'000, 100'000}) {
    loop_.end();
    poll();
    loop_.note_repeats({.until = now_ += spun_ns, .polls = spun_ns / 100});
    now_ += 3 * kMs;
    poll();
    EXPECT_EQ(loop_.has_paused(), spun_ns > 1'000);
  }
}

TEST_F(PollingLoopTest, EachPauseAmidASpinIsLeftToTheAgent) {
  for (int slice = 0; slice < 100; ++slice) {
    spin(1000);
    poll(3 * kMs);  // It loses its core inside its polls too.
    EXPECT_FALSE(loop_.has_paused());
    idle_ns_ = 0;
    now_ += 3 * kMs;
    poll();
    EXPECT_EQ(idle_ns_, 0);
    EXPECT_TRUE(loop_.has_paused());
  }
}

TEST_F(PollingLoopTest, WorkIsAmidPollsOnlyBetweenOneInVainAndAnother) {
  for (const bool is_first_in_vain : {false, true}) {
    for (const CallKind next : {CallKind::kPoll, CallKind::kOther}) {
      loop_.end();
      call(CallKind::kPoll, is_first_in_vain);
      now_ += kMs;
      call(next, /*in_vain=*/false);
      EXPECT_EQ(loop_.is_amid_polls(), is_first_in_vain && next == CallKind::kPoll);
    }
  }
}

TEST_F(PollingLoopTest, ARestIsOpenUntilItsEndOrTheNextCallDecides) {
  poll();
  loop_.begin_nap(Nap::kTimedWait, 7, now_);
  EXPECT_EQ(loop_.open_rest().from, now_);
  EXPECT_EQ(loop_.open_rest().sure_until, 0);
  loop_.end_nap(/*has_slept=*/false, now_ += kMs);
  EXPECT_EQ(loop_.open_rest().from, 0);

  // One that has come round before is a nap if a poll follows, after however much work.
  for (int round = 0; round < 2; ++round) {
    poll();
    nap(kMs, 7, Nap::kTimedWait);
  }
  EXPECT_EQ(loop_.open_rest().from, now_ - kMs);
  EXPECT_EQ(loop_.open_rest().until, now_);
  poll();
  EXPECT_EQ(loop_.open_rest().from, 0);
}

TEST_F(PollingLoopTest, AKnownNapIsSureOnlyWhileItIsLikeTheOthers) {
  poll();
  for (int round = 0; round < 3; ++round, poll()) nap(kMs);
  loop_.begin_nap(Nap::kSleep, 7, now_);
  const int64_t sure_until = loop_.open_rest().sure_until;
  EXPECT_TRUE(PollingLoop(loop_).end_nap(/*has_slept=*/true, sure_until));
  EXPECT_FALSE(loop_.end_nap(/*has_slept=*/true, sure_until + 1));
}

}  // namespace
}  // namespace laggard::paths
