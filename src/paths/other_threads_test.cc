#include "paths/other_threads.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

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

TEST(Mark, KnowsItsSlotAndGoesRound) {
  constexpr int64_t kSlot = int64_t{1} << 33;
  const Mark mark = Mark::of(kSlot, (uint64_t{1} << 36) + 5, 0);
  EXPECT_TRUE(mark.is_of(kSlot));
  EXPECT_FALSE(mark.is_of(kSlot + Mark::kSlots));
  EXPECT_EQ(mark.ticks_since((uint64_t{1} << 36) - 2), 7);
  EXPECT_EQ(mark.ticks_since((uint64_t{1} << 40) + 9), -4);
}

using Slot = OtherThreads::Slot;
using testing::DoubleNear;
using testing::Pointwise;

auto are_about(const std::vector<double>& ns) { return Pointwise(DoubleNear(10), ns); }

TEST(OtherThreads, EitherTimeDecidesIfTheOtherIsAllOfIt) {
  OtherThreads threads;
  EXPECT_THAT(threads.behind_ns({1e9, 1e9, 1e9, {{1e9, 0.4e9}}}), are_about({0.4e9}));
  EXPECT_THAT(threads.behind_ns({1e9, 1e9, 0.3e9, {{1e9, 1e9}}}), are_about({0.3e9}));
  EXPECT_THAT(threads.behind_ns({1e9, 1e9, 0.7e9, {{1e9, 0}}}), are_about({0}));
  EXPECT_FALSE(threads.needs_peeks());
}

TEST(OtherThreads, PeeksSettleAnOpenOverlap) {
  const OtherThreads::Interval interval{1e9, 1e9, 0.4e9, {{0.6e9, 0}, {0.4e9, 0.4e9}}};
  for (const bool overlaps : {false, true}) {
    OtherThreads threads;
    EXPECT_THAT(threads.behind_ns(interval), are_about({0, 0.4e9}));
    EXPECT_TRUE(threads.needs_peeks());
    for (int peek = 0; peek < 10; ++peek) threads.note_peek(overlaps);
    EXPECT_THAT(threads.behind_ns(interval), are_about({0, overlaps ? 0.4e9 : 0}));
  }
}

TEST(OtherThreads, BesideAThreadThatAlwaysWaitsOnlyTheSlotsOfSleepAreWaiting) {
  const Slot asleep{1e9, 1e9, 1e9, 0};
  const Slot awake{1e9, 1e9, 0, 1e9};
  OtherThreads threads;
  EXPECT_THAT(threads.behind_ns({3e9, 3e9, 2e9, {asleep, awake, asleep}}),
              are_about({1e9, 0, 1e9}));
  EXPECT_FALSE(threads.needs_peeks());
}

TEST(OtherThreads, SleepWhileAThreadStartsAndEndsIsNoWait) {
  const Slot starting{1e9, 0, 1e9, 0};
  const Slot in_call{1e9, 1e9, 1e9, 0};
  EXPECT_THAT(OtherThreads().behind_ns({3e9, 3e9, 3e9, {starting, in_call, starting}}),
              are_about({0, 1e9, 0}));
}

TEST(OtherThreads, SleepBesideAPoolThatWorksIsNoWait) {
  OtherThreads threads;
  EXPECT_THAT(threads.behind_ns({1e9, 1e9, 1e9, {{1e9, 1e9, 1e9}}, 2e9}), are_about({0}));
  EXPECT_TRUE(threads.needs_peeks());
}

TEST(OtherThreads, AWaitFillsTheSlotsThatItLastedThrough) {
  std::vector<Slot> slots(7, {100});
  spread_wait(30, 1, 2, slots);
  spread_wait(240, 3, 5, slots);
  std::vector<double> waited(slots.size());
  std::ranges::transform(slots, waited.begin(), &Slot::others_waited_ns);
  EXPECT_THAT(waited, testing::ElementsAre(0, 0, 30, 100, 100, 40, 0));
}

TEST(OtherThreads, OnlyASleepThatLastsUntilAnAnswerIsForTheOtherThread) {
  const Slot asleep{9, 9, 9, 0};
  const Slot awake{9, 9, 0, 9};
  std::vector<Slot> slots{asleep, awake, asleep, {9, 9, 4, 5, {}, true}, awake, asleep};
  forget_unanswered(/*may_be_answered=*/false, slots);
  EXPECT_EQ(slots[0].others_waited_ns, 0);
  EXPECT_EQ(slots[2].others_waited_ns, 9);
  EXPECT_EQ(slots[5].others_waited_ns, 0);
}

TEST(OtherThreads, ASleepInAnotherRegionThanTheAnswersIsNotForIt) {
  std::vector<Slot> slots{{9, 9, 9, 0, 1}, {9, 9, 8, 1, 1}, {9, 9, 9, 0, 2}, {9, 9, 4, 5, 2, true}};
  forget_unanswered(/*may_be_answered=*/false, slots);
  EXPECT_EQ(slots[0].others_waited_ns, 0);
  EXPECT_EQ(slots[1].region, 2);
  EXPECT_EQ(slots[2].others_waited_ns, 9);
}

TEST(OtherThreads, ASleepThatEndsWithAnAnswerWasForIt) {
  for (const bool at_once : {true, false}) {
    std::vector<Slot> slots(30, {9, 9, 9, 0});
    slots[at_once ? 28 : 5].has_answer = true;
    EXPECT_EQ(wakes_at_answers(slots), std::nullopt);
    slots.back() = {9, 9, 0, 9};
    EXPECT_EQ(wakes_at_answers(slots), at_once);
  }
}

TEST(OtherThreads, ARegionHoldsBackToTheStartOfTheSleep) {
  std::vector<Slot> slots{{9, 9, 9, 0}, {9, 9, 4, 5}, {9, 9, 9, 0}, {9, 9, 8, 1, 7}};
  extend_regions(slots);
  EXPECT_EQ(slots[0].region, std::nullopt);
  EXPECT_EQ(slots[1].region, 7);
}

TEST(OtherThreads, OnlyASpinForTheTeamIsAsGoodAsSleep) {
  const OtherThreads::Slot waited{.ns = 2e6, .others_waited_ns = 1e6, .least_awake_ns = 2e6};
  // Half of the slot is waiting, so a thread that spins through that is idle in every other sample.
  for (const int idle_in : {2, 5}) {
    OtherThreads threads;
    for (int sample = 1; sample <= 100; ++sample) {
      threads.note_sample(waited, sample % idle_in == 0);
      threads.note_sample({.ns = 2e6}, /*was_idle=*/true);
    }
    std::vector slots{waited};
    EXPECT_EQ(threads.take_spin_for_sleep(slots), idle_in == 2 ? 1e6 : 0);
    EXPECT_EQ(slots[0].least_asleep_ns, idle_in == 2 ? 1e6 : 0);
  }
}

}  // namespace
}  // namespace laggard::paths
