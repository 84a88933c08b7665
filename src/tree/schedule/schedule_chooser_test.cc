#include "tree/schedule/schedule_chooser.h"

#include <gtest/gtest.h>

#include "tree/timing.h"

namespace laggard::tree {
namespace {

constexpr net::Time kStart = 1280s;

// All ranks have ended 60 steps, which are settled.
class ScheduleChooserTest : public testing::Test {
 protected:
  ScheduleChooserTest() {
    progress_.set_ring_rows(4096);
    pace_.set_opened_ns(kStart / 1ns);
    pace_.set_unreleased_ns((kStart + 12s) / 1ns);
    pace_.set_released(60);
    *pace_.mutable_most() = *pace_.mutable_fewest_running() = count(60, 12s);
  }

  static wire::Pace::Count count(uint64_t steps, net::Time at, net::Time usual_step = 200ms) {
    wire::Pace::Count count;
    count.set_steps(steps);
    count.set_at_ns((kStart + at) / 1ns);
    count.set_usual_step_ns(usual_step / 1ns);
    return count;
  }

  Advice advise(const Schedule& schedule = {}) { return tree::advise(schedule, at_); }

  wire::Progress progress_;
  wire::Pace& pace_ = *progress_.mutable_pace();
  Situation at_{.progress = progress_, .settled = 60, .saved_through = 60, .ranks = 4};
};

TEST_F(ScheduleChooserTest, TicksAfterAGapBeginLaterIfARingHasFreedTheirTimeWithIt) {
  at_.saved_through = 50;
  pace_.set_too_fast(true);
  const Schedule ticks = advise().change.value();
  EXPECT_FALSE(advise(ticks).change);
  progress_.set_freed_until(63);
  const Schedule later = advise(ticks).change.value();
  EXPECT_EQ(later.first_step, 60);
  EXPECT_EQ(later.begin, ticks.mark_of(63));
  EXPECT_EQ(later.first_end, ticks.mark_of(64));
  // After a saved step, that is a sign that the stores have lost records.
  at_.saved_through = 60;
  EXPECT_FALSE(advise(ticks).change);
}

TEST_F(ScheduleChooserTest, TicksWaitForAWholeStepThatFollowsAGap) {
  pace_.set_wants_clock(true);
  at_.saved_through = 59;
  progress_.set_complete(70);
  progress_.set_recorded(90);
  EXPECT_FALSE(advise().change);
  EXPECT_EQ(advise().save_below, 61);
  at_.saved_through = at_.settled = 61;
  pace_.set_released(61);
  EXPECT_EQ(advise().change.value().begin, (Mark{61, 0}));
}

TEST_F(ScheduleChooserTest, TicksWaitToHearWhereTheSettledStepsEnd) {
  pace_.set_too_fast(true);
  pace_.set_released(0);
  pace_.set_unreleased_ns(kStart / 1ns);
  EXPECT_FALSE(advise().change);
  EXPECT_TRUE(advise().will_change);
  pace_.set_released(60);
  pace_.set_unreleased_ns((kStart + 12s) / 1ns);
  const Schedule ticks = advise().change.value();
  EXPECT_EQ(ticks.begin, (Mark{60, 0}));
  EXPECT_EQ(ticks.first_end.ns, (kStart + 12010ms) / 1ns);
}

TEST_F(ScheduleChooserTest, TicksAfterAGapBeginAtOneMomentForAll) {
  pace_.set_too_fast(true);
  at_.saved_through = 5;
  EXPECT_EQ(advise().change.value().begin, (Mark{5, (kStart + 12010ms) / 1ns}));
  *pace_.mutable_fewest_running() = count(5, 12s);
  EXPECT_EQ(advise().change.value().begin, (Mark{5, (kStart + 12010ms) / 1ns}));
}

TEST_F(ScheduleChooserTest, LongerTicksAfterAGapBeginWhereEveryPieceDoes) {
  pace_.set_wants_clock(true);
  const Schedule ticks = advise().change.value();
  pace_.set_tick_level(7);
  at_.saved_through = at_.settled = 70;
  EXPECT_EQ(advise(ticks).change.value().begin.ns, (kStart + 12100ms) / 1ns);
  at_.saved_through = 65;
  EXPECT_EQ(advise(ticks).change.value().begin.ns, (kStart + 12800ms) / 1ns);
}

TEST_F(ScheduleChooserTest, ARankThatKeepsItsStepsTakesTheRunBackFromTheClock) {
  pace_.set_too_fast(true);
  const Schedule ticks = advise().change.value();
  pace_.set_keeps_steps(true);
  EXPECT_EQ(advise(ticks).change, Schedule{});
  at_.saved_schedule = ticks;
  at_.settled = 70;
  EXPECT_EQ(advise(ticks).change.value().kind, Schedule::Kind::kBackToSteps);
}

TEST_F(ScheduleChooserTest, OneLongStepDoesNotMakeAnEarlyFinishAnotherComponent) {
  *pace_.mutable_fewest_ended() = count(62, 20s);
  for (uint64_t steps = 65; steps < 200; steps += 13) {
    const net::Time now = 20s + (steps - 62) * 100ms;
    pace_.set_sent_ns((kStart + now) / 1ns);
    *pace_.mutable_most() = *pace_.mutable_fewest_running() = count(steps, now, 400ms);
    pace_.mutable_most()->set_quickest_step_ns(100ms / 1ns);
    EXPECT_FALSE(advise().change) << steps;
  }
}

TEST_F(ScheduleChooserTest, TicksThatTheBudgetLengthenedShortenOnceRecordersCutThem) {
  pace_.set_wants_clock(true);
  pace_.set_busy(true);
  Schedule ticks = advise().change.value();
  at_.budget_level = 5;
  ticks = advise(ticks).change.value();
  pace_.set_tick_level(5);
  pace_.set_latest_tick_level(5);
  at_.budget_level = 4;
  ticks = advise(ticks).change.value();
  EXPECT_EQ(std::pair(ticks.tick_level, ticks.least_tick_level), std::pair(5U, 4U));
  pace_.set_tick_level(4);
  EXPECT_EQ(advise(ticks).change.value().tick_level, 4);
}

TEST_F(ScheduleChooserTest, LongerTicksWaitForNobodyAndEndWhereShorterOnesDid) {
  pace_.set_wants_clock(true);
  pace_.set_unreleased_ns((kStart + 12075ms) / 1ns);
  const Schedule ticks = advise().change.value();
  pace_.set_tick_level(2);
  pace_.set_unreleased_ns((kStart + 12s) / 1ns);  // The rank that ended its step last is silent.
  progress_.set_silent(1);
  EXPECT_EQ(advise(ticks).change.value().first_end.ns, ticks.first_end.ns);
}

TEST_F(ScheduleChooserTest, StepsReturnOnceSteadyAndCommonAndLaterEachTime) {
  pace_.set_too_fast(true);
  Schedule ticks = advise().change.value();
  pace_.set_too_fast(false);
  *pace_.mutable_most() = *pace_.mutable_fewest_running() = count(90, 18s);
  pace_.set_last_step_end_ns((kStart + 18s) / 1ns);
  pace_.set_steady_for_ns(2s / 1ns);
  EXPECT_FALSE(advise(ticks).change);
  pace_.set_steady_for_ns(4s / 1ns);
  EXPECT_TRUE(advise(ticks).way_back && !advise(ticks).hurry && !advise(ticks).change);
  progress_.set_complete(660);
  progress_.set_recorded(660);
  EXPECT_TRUE(advise(ticks).hurry && !advise(ticks).change);
  at_.settled = at_.saved_through = advise(ticks).save_below;
  pace_.set_released(at_.settled);
  EXPECT_EQ(at_.settled, 659);
  EXPECT_EQ(advise(ticks).change.value().returns, 1);
  pace_.mutable_fewest_running()->set_usual_step_ns(400ms / 1ns);
  EXPECT_FALSE(advise(ticks).change);
  *pace_.mutable_fewest_running() = pace_.most();
  ticks.returns = 1;
  EXPECT_FALSE(advise(ticks).change);
}

TEST_F(ScheduleChooserTest, CrowdedRingsHaveTheirTicksSavedAtOnce) {
  pace_.set_wants_clock(true);
  pace_.set_busy(true);
  const Schedule ticks = advise().change.value();
  EXPECT_FALSE(advise(ticks).hurry);
  pace_.set_crowded(true);
  EXPECT_TRUE(advise(ticks).hurry);
}

}  // namespace
}  // namespace laggard::tree
