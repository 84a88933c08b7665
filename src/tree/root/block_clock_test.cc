#include "tree/root/block_clock.h"

#include <gtest/gtest.h>

#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

wire::Progress running(uint64_t complete, uint64_t recorded, uint32_t silent = 0) {
  wire::Progress progress;
  progress.set_complete(complete);
  progress.set_recorded(recorded);
  progress.set_running(4);
  progress.set_silent(silent);
  progress.set_active(4 - silent);
  progress.set_ring_rows(1024);
  progress.set_may_drop(true);
  return progress;
}

class BlockClockTest : public testing::Test {
 protected:
  BlockClock clock_{RunSettings{.waits_while_rings_last = false}, 0s};
};

TEST(BlockClock, WithoutADeadlineWaitsForASilentHostHoweverFullTheRings) {
  BlockClock clock(RunSettings{}, 0s);
  clock.observe(running(0, 2, 1), 1s);
  clock.observe(running(0, 890, 1), 1h);
  EXPECT_FALSE(clock.due_block(2h));
  clock.observe(running(0, 9000, 1), 2h);
  EXPECT_FALSE(clock.due_block(3h));
  clock.observe(running(128, 9000), 3h);
  EXPECT_EQ(clock.due_block(3h).value().steps, (StepRange{0, 64}));
  EXPECT_FALSE(clock.due_block(3h).value().give_up_on_late_rows);
}

TEST(BlockClock, GivesAllHostsTimeToReturnOnceTheFirstHas) {
  BlockClock clock(RunSettings{}, 0s);
  clock.observe(running(0, 2, 4), 1s);
  wire::Progress progress = running(0, 900, 3);
  clock.observe(progress, 1h);
  EXPECT_FALSE(clock.due_block(2h));
  clock.observe(progress, 2h);
  progress.set_running(3);
  progress.set_active(0);
  progress.set_some_ended(true);
  clock.observe(progress, 2h + 1s);
  EXPECT_FALSE(clock.due_block(2h + 899s));
  EXPECT_TRUE(clock.due_block(2h + 900s).value().give_up_on_late_rows);
}

TEST(BlockClock, FallsBackOnlyOnceToStepsThatProveNotToBeWhole) {
  BlockClock clock(RunSettings{}, 0s);
  int changes = 0;
  for (net::Time now = 1s; now < 1min; now += 1s) {
    const bool by_clock = clock.schedule().by_clock();
    wire::Progress progress = running(by_clock ? 0 : 10, 20, 1);
    progress.set_silent_from(progress.complete());
    progress.mutable_pace()->mutable_most()->set_steps(20);
    progress.mutable_pace()->set_too_fast(true);
    clock.observe(progress, now);
    if (!by_clock) clock.keeper().end_rescue();
    clock.review_schedule(4, now);
    changes += clock.schedule().by_clock() != by_clock ? 1 : 0;
  }
  EXPECT_EQ(changes, 3);
}

TEST(BlockClock, TriesTicksOnlyOnceIfARankShowsOnlyThenThatItKeepsItsSteps) {
  BlockClock clock(RunSettings{}, 0s);
  int changes = 0;
  for (int review = 0; review < 10; ++review) {
    const bool by_clock = clock.schedule().by_clock();
    wire::Progress progress = running(0, 20);
    progress.mutable_pace()->mutable_most()->set_steps(20);
    progress.mutable_pace()->set_too_fast(true);
    progress.mutable_pace()->set_keeps_steps(by_clock);
    clock.observe(progress, 1s);
    clock.review_schedule(4, 1s);
    changes += clock.schedule().by_clock() != by_clock ? 1 : 0;
  }
  EXPECT_EQ(changes, 2);
}

TEST(BlockClock, ClosesALongBlockAfterHalfAMinuteOrAtOnceForAFlush) {
  BlockClock clock(RunSettings{}, 0s);
  clock.set_load({1, 1024});
  const auto see = [&](uint64_t steps, net::Time now) {
    wire::Progress progress = running(steps, steps);
    progress.set_ring_rows(2000);
    progress.set_row_bytes(160);
    clock.observe(progress, now);
  };
  see(10, 1s);
  see(64, 6400ms);
  clock.settle(64);
  clock.review_schedule(1024, 6400ms);
  ASSERT_EQ(clock.full_block_steps(), 256);
  for (net::Time now = 7s; now <= 36s; now += 1s) {
    see(64 + 3 * (now - 6s) / 1s, now);
    ASSERT_FALSE(clock.due_block(now));
  }
  BlockClock flushed = clock;
  flushed.flush_wishes().insist_on(154);
  EXPECT_EQ(flushed.due_block(36s).value().steps, (StepRange{64, 90}));
  see(157, 38s);
  EXPECT_EQ(clock.due_block(38s).value().steps, (StepRange{64, 93}));
}

TEST(BlockClock, JoinsShortBlocksOnceItIsTenSecondsBehind) {
  BlockClock clock(RunSettings{.block_steps = 3}, 0s);
  clock.observe(running(100, 200), 1s);
  EXPECT_EQ(clock.due_block(10s).value().steps, (StepRange{0, 3}));
  EXPECT_EQ(clock.due_block(11s).value().steps, (StepRange{0, 63}));
}

TEST_F(BlockClockTest, EndsWithoutASilentHostOnlyIfOthersHaveEndedSince) {
  const auto with_ended = [](uint32_t running_ranks, uint32_t silent) {
    wire::Progress progress = running(20, 20, silent);
    progress.set_running(running_ranks);
    progress.set_active(running_ranks - silent);
    progress.set_some_ended(true);
    return progress;
  };
  clock_.observe(with_ended(4, 0), 1s);
  clock_.observe(with_ended(2, 0), 2s);
  clock_.observe(with_ended(2, 0), 20s);
  clock_.observe(no_progress({0, 4}), 21s);
  clock_.observe(with_ended(2, 2), 21s);
  EXPECT_FALSE(clock_.run_is_over(10h));
  clock_.observe(with_ended(2, 0), 30s);
  clock_.observe(with_ended(1, 1), 31s);
  EXPECT_TRUE(clock_.run_is_over(930s));
}

TEST_F(BlockClockTest, TakesAnEndingThatIsToldLateForAsOldAsItIs) {
  clock_.observe(no_progress({0, 1}), 19s);  // Neither of these plans is an ending.
  clock_.observe(no_progress({0, 4}), 19s);
  wire::Progress progress = running(20, 200, 2);
  progress.mutable_pace()->set_sent_ns(net::Time(20s).count());
  BlockClock paused = clock_;
  paused.observe(progress, 30s);
  clock_.observe(progress, 20s);
  clock_.observe(running(20, 200, 4), 21s);
  progress.set_running(2);
  progress.set_active(0);
  progress.set_some_ended(true);
  progress.mutable_pace()->set_sent_ns(net::Time(30s).count());
  progress.mutable_pace()->set_ended_ns(net::Time(19s).count());
  BlockClock just_before = clock_;
  just_before.observe(progress, 30s);
  EXPECT_TRUE(just_before.run_is_over(1h));
  paused.observe(progress, 30s);
  EXPECT_TRUE(paused.run_is_over(1h));

  progress.mutable_pace()->set_ended_ns(net::Time(5s).count());
  clock_.observe(progress, 30s);
  EXPECT_FALSE(clock_.run_is_over(1h));
}

TEST_F(BlockClockTest, ASecondSilentHostDoesNotInheritTheFirstOnesTime) {
  clock_.observe(running(0, 500, 1), 1s);
  clock_.observe(running(64, 500, 1), 800s);
  clock_.settle(64);
  EXPECT_FALSE(clock_.due_block(1699s));
  EXPECT_TRUE(clock_.due_block(1700s));
}

TEST_F(BlockClockTest, ClosesAFullBlockAtOnceAndAShortOneAtItsTimeLimit) {
  clock_.observe(running(70, 71), 1s);
  EXPECT_EQ(clock_.due_block(1s)->steps, (StepRange{0, 64}));
  clock_.settle(64);
  clock_.observe(running(71, 71), 119s);
  EXPECT_FALSE(clock_.due_block(120s));
  EXPECT_EQ(clock_.due_block(121s)->steps, (StepRange{64, 7}));
  EXPECT_FALSE(clock_.due_block(121s)->give_up_on_late_rows);
}

TEST_F(BlockClockTest, SavesWhatASilentAgentHeldUpAsSoonAsItHasArrived) {
  clock_.observe(running(63, 63), 1s);
  clock_.observe(running(63, 70, 1), 8s);
  EXPECT_EQ(clock_.due_block(8s)->steps, (StepRange{0, 63}));
  clock_.settle(63);
  clock_.observe(running(63, 74, 1), 12s);
  clock_.observe(running(67, 74), 13s);
  EXPECT_FALSE(clock_.due_block(13s));
  clock_.observe(running(75, 75), 14s);
  EXPECT_EQ(clock_.due_block(14s)->steps, (StepRange{63, 12}));
  clock_.settle(75);
  clock_.observe(running(77, 77), 15s);
  EXPECT_FALSE(clock_.due_block(15s));
}

TEST_F(BlockClockTest, CountsAHangFromTheLastStepAndNotFromWhenItWasSent) {
  wire::Progress held = running(20, 20);
  held.mutable_pace()->set_stepped_ns(1s / 1ns);
  held.mutable_pace()->set_sent_ns(2s / 1ns);
  clock_.observe(held, 2s);
  EXPECT_FALSE(clock_.due_block(6900ms));
  EXPECT_TRUE(clock_.due_block(7s));
}

TEST_F(BlockClockTest, SavesWhatIsWholeSoonAfterAHang) {
  clock_.observe(running(20, 21), 1s);
  EXPECT_FALSE(clock_.due_block(3s));
  EXPECT_EQ(clock_.due_block(8s)->steps, (StepRange{0, 20}));
  EXPECT_FALSE(clock_.due_block(8s)->give_up_on_late_rows);
}

TEST_F(BlockClockTest, AWideBlockLeavesARingItsRoomForAnOutage) {
  wire::Progress progress = running(1600, 1600);
  progress.set_ring_rows(1600);
  clock_.observe(progress, 1s);
  clock_.widen_to(1024);
  EXPECT_EQ(clock_.due_block(1s)->steps.count, 1600 - kOutageSteps);
}

TEST_F(BlockClockTest, WidensAsFarAsHalfARingAndWaitsForThat) {
  clock_.observe(running(100, 100), 1s);
  EXPECT_TRUE(clock_.due_block(1s)->can_widen);
  clock_.widen_to(128);
  EXPECT_FALSE(clock_.due_block(6s));
  clock_.observe(running(110, 110), 499s);
  EXPECT_FALSE(clock_.due_block(500s));
  clock_.observe(running(600, 600), 501s);
  EXPECT_EQ(clock_.due_block(501s)->steps, (StepRange{0, 128}));
  clock_.widen_to(1024);
  EXPECT_EQ(clock_.due_block(501s)->steps, (StepRange{0, 512}));
  EXPECT_FALSE(clock_.due_block(501s)->can_widen);
  EXPECT_EQ(clock_.widest_block_steps(), 512);
}

TEST_F(BlockClockTest, DoesNotCutABacklogIntoShortBlocks) {
  clock_.observe(running(0, 300), 1s);
  clock_.observe(running(4, 300), 200s);
  EXPECT_FALSE(clock_.due_block(200s));
  EXPECT_EQ(clock_.due_block(200s + kStall)->steps, (StepRange{0, 4}));
}

TEST_F(BlockClockTest, UsesHalfOfASmallRing) {
  wire::Progress progress = running(10, 10);
  progress.set_ring_rows(16);
  clock_.observe(progress, 1s);
  EXPECT_EQ(clock_.due_block(1s)->steps, (StepRange{0, 8}));
}

TEST_F(BlockClockTest, WaitsForeverForASlowProcessButNotForASilentHost) {
  clock_.observe(running(0, 2), 1s);
  EXPECT_FALSE(clock_.due_block(10h));
  clock_.observe(running(0, 2, 1), 5s);
  EXPECT_FALSE(clock_.due_block(900s));
  EXPECT_TRUE(clock_.due_block(901s)->give_up_on_late_rows);
}

TEST_F(BlockClockTest, GivesUpRowsOnlyAtTheDeadlineAndWhenNothingMoves) {
  clock_.observe(running(0, 890, 1), 1s);
  EXPECT_FALSE(clock_.due_block(60s));
  clock_.observe(running(0, 1024, 1), 60s);
  EXPECT_FALSE(clock_.due_block(900s));
  EXPECT_TRUE(clock_.due_block(901s).value().give_up_on_late_rows);
  // After an outage every agent must get the time to reconnect.
  clock_.patience().restart(901s);
  EXPECT_FALSE(clock_.due_block(901s + kStall - 1ms));
}

TEST_F(BlockClockTest, NeverGivesUpForRingsThatWait) {
  wire::Progress progress = running(0, 1024);
  progress.set_may_drop(false);
  clock_.observe(progress, 1s);
  EXPECT_FALSE(clock_.due_block(10h));
}

TEST_F(BlockClockTest, EndsAtOnceWhenAllHaveFinishedAndLaterWhenTold) {
  clock_.observe(running(3, 5, 1), 1s);
  clock_.patience().end_run(2s);
  EXPECT_FALSE(clock_.run_is_over(2s + kStall - 1ms));
  EXPECT_TRUE(clock_.run_is_over(2s + kStall));
  wire::Progress finished;
  finished.set_complete(kNever);
  finished.set_recorded(5);
  clock_.observe(finished, 3s);
  EXPECT_EQ(clock_.due_block(3s)->steps, (StepRange{0, 5}));
  EXPECT_TRUE(clock_.due_block(3s)->is_last);
}

TEST_F(BlockClockTest, KeepsEveryStepOfProcessesThatFinishAfterTheRunWasToldToEnd) {
  clock_.observe(running(3, 5), 1s);
  clock_.patience().end_run(2s);
  clock_.observe(running(20, 20), 2s + kLastRows);
  EXPECT_EQ(clock_.progress().recorded(), 5);
  EXPECT_TRUE(clock_.progress().died());
  wire::Progress finished;
  finished.set_complete(kNever);
  finished.set_recorded(30);
  clock_.observe(finished, 3s + kLastRows);
  EXPECT_EQ(clock_.due_block(3s + kLastRows)->steps, (StepRange{0, 30}));
  EXPECT_FALSE(clock_.progress().died());
}

TEST_F(BlockClockTest, GivesUpNoSlowProcessForAnotherHostsSilence) {
  clock_.observe(running(10, 60), 1s);
  clock_.settle(10);
  wire::Progress other_away = running(10, 60, 2);
  other_away.set_silent_from(60);
  clock_.observe(other_away, 1h);
  EXPECT_FALSE(clock_.due_block(1h));
  other_away.set_silent_from(10);  // As it is at first for a leaf that has moved.
  clock_.observe(other_away, 1h + 1s);
  EXPECT_FALSE(clock_.due_block(1h + 899s));
  EXPECT_TRUE(clock_.due_block(1h + 900s)->give_up_on_late_rows);
}

TEST_F(BlockClockTest, KeepsAWishUntilEveryAgentHasReportedSince) {
  const auto reported = [](uint64_t complete, int64_t sent_ns) {
    wire::Progress progress = running(complete, 60);
    add_report(progress, sent_ns);
    return progress;
  };
  clock_.flush_wishes().ask(60, 100, 1s);
  clock_.observe(reported(10, 99), 3s);
  clock_.settle(10);
  clock_.observe(reported(14, 100), 4s);
  EXPECT_EQ(clock_.due_block(4s).value().steps, (StepRange{10, 4}));
  clock_.settle(14);
  clock_.observe(reported(18, 101), 5s);
  EXPECT_FALSE(clock_.due_block(5s));
}

TEST_F(BlockClockTest, FlushesWhatIsWholeWithinABeatAndDoesNotChaseTheFastestRank) {
  const auto asking = [](uint64_t complete) {
    wire::Progress progress = running(complete, 60);
    progress.set_flush_through(60);
    return progress;
  };
  clock_.observe(asking(10), 1s);
  EXPECT_EQ(clock_.due_block(1s)->steps, (StepRange{0, 10}));
  clock_.settle(10);
  clock_.observe(asking(14), 3s);
  EXPECT_EQ(clock_.due_block(3s)->steps, (StepRange{10, 4}));
  clock_.settle(14);
  clock_.observe(asking(18), 4s);
  EXPECT_FALSE(clock_.due_block(4s));
  clock_.observe(asking(60), 9s);
  EXPECT_EQ(clock_.due_block(9s)->steps, (StepRange{14, 46}));
}

TEST_F(BlockClockTest, ANewPlanDoesNotPutOffAHang) {
  clock_.observe(running(20, 20), 1s);
  clock_.observe(no_progress({0, 4}), 6s);
  clock_.patience().restart(6s);
  clock_.observe(running(7, 20), 7s);
  EXPECT_FALSE(clock_.due_block(7s));
  clock_.observe(running(20, 20), 7s);
  EXPECT_EQ(clock_.due_block(7s)->steps, (StepRange{0, 20}));
}

TEST_F(BlockClockTest, ANewRootCountsAHangFromTheLastStep) {
  wire::Progress old = running(20, 20);
  old.mutable_pace()->set_stepped_ns(1s / 1ns);
  old.mutable_pace()->set_sent_ns(8s / 1ns);
  clock_.observe(old, 1s);
  EXPECT_TRUE(clock_.due_block(1s));
}

TEST_F(BlockClockTest, AHangClosesAWideBlockButLongStepsDoNotWhileThatIsOwed) {
  clock_.observe(running(100, 100), 1s);
  clock_.widen_to(256);
  EXPECT_FALSE(clock_.due_block(7s)->can_widen);
  format::Ledger ledger;
  ledger.set_next_step(100);
  clock_.note_ledger(ledger, /*is_in_debt=*/true);
  clock_.observe(running(101, 101), 11s);
  EXPECT_FALSE(clock_.due_block(21s));
  EXPECT_TRUE(clock_.due_block(31s));
  clock_.note_ledger(ledger, /*is_in_debt=*/false);
  EXPECT_TRUE(clock_.due_block(17s));
}

TEST_F(BlockClockTest, FlushesAgainForALaterRequestWithALowerMark) {
  clock_.flush_wishes().ask(60, 1, 1s);
  clock_.observe(running(10, 60), 3s);
  clock_.settle(10);
  clock_.observe(running(20, 60), 5s);
  EXPECT_FALSE(clock_.due_block(5s));
  clock_.flush_wishes().ask(20, 2, 5s);
  EXPECT_EQ(clock_.due_block(5s)->steps, (StepRange{10, 10}));
}

TEST_F(BlockClockTest, DoesNotTakeItsOwnSlowSaveForLateRows) {
  clock_.observe(running(100, 400), 1s);
  clock_.patience().end_run(2s);
  clock_.settle(64);
  clock_.patience().discount_block(16s, 17s);
  EXPECT_FALSE(clock_.run_is_over(17s));
  EXPECT_FALSE(clock_.due_block(17s)->give_up_on_late_rows);
}

TEST_F(BlockClockTest, WritesALongOutageInFewRecords) {
  int records = 0;
  uint64_t settled = 0;
  for (uint64_t second = 1; second <= 900 + 256; ++second) {
    wire::Progress progress = running(settled, second, 1);
    progress.set_ring_rows(4096);
    clock_.observe(progress, second * 1s);
    if (const auto order = clock_.due_block(second * 1s)) {
      clock_.settle(settled = order->steps.end());
      ++records;
    }
  }
  EXPECT_EQ(settled, 256);
  EXPECT_LE(records, 10);
}

TEST_F(BlockClockTest, AHangWaitsIfTheBudgetSaysSoButAFlushDoesNot) {
  clock_.observe(running(20, 20), 1s);
  EXPECT_TRUE(clock_.due_block(8s)->can_wait);
  clock_.hangs().put_off();
  EXPECT_FALSE(clock_.due_block(9s));
  clock_.flush_wishes().ask(20, 1, 9s);
  EXPECT_FALSE(clock_.due_block(9s)->can_wait);
}

TEST_F(BlockClockTest, AFlushOutlastsALeafThatMoves) {
  clock_.flush_wishes().ask(60, 1, 1s);
  clock_.observe(running(10, 60), 3s);
  clock_.observe(running(0, 60), 4s);
  clock_.observe(running(10, 60), 5s);
  EXPECT_EQ(clock_.due_block(5s).value().steps, (StepRange{0, 10}));
}

TEST_F(BlockClockTest, AFlushWaitsForTheStepThatSavesADeparture) {
  clock_.review_schedule(/*ranks=*/6, 0s);
  clock_.flush_wishes().ask(3, 1, 1s);
  clock_.observe(running(2, 2), 3s);
  clock_.settle(2);
  clock_.observe(running(3, 3), 5s);
  EXPECT_EQ(clock_.due_block(5s)->steps, (StepRange{2, 1}));
}

}  // namespace
}  // namespace laggard::tree
