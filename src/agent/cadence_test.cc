#include "agent/cadence.h"

#include <gtest/gtest.h>

namespace laggard::tree {
namespace {

// An agent that spoke at `now_`, on a long beat. Its blocks have 64 steps.
class CadenceTest : public testing::Test {
 protected:
  CadenceTest() {
    wire::Plan plan;
    plan.set_epoch(1);
    plan.set_block_steps(64);
    plan_.learn(plan);
    plan_.clock().start(now_, /*calendar=*/0s);
    EXPECT_TRUE(look());
  }

  void rest() {
    wire::Plan plan;
    plan.mutable_rest()->set_from_ns(plan_.clock().ns_at(now_));
    plan.mutable_rest()->set_until_ns(kNoEnd);
    plan_.learn(plan);
  }

  void rest_in_large_run() {
    wire::Plan plan = plan_.wire();
    plan.set_version(1);
    plan.set_ranks(4096);
    plan.set_tile_ranks(1024);
    plan.set_fan_in(4);
    plan_.learn(plan);
    rest();
  }

  bool look() {
    speech_ = cadence_.take(sight_, plan_, now_);
    if (speech_ != Speech::kNone) sight_.sent = std::min(sight_.ready, sight_.credited);
    return speech_ == Speech::kExchange;
  }

  // Sleeps until the next look, while a step ends each second.
  bool sleep_and_look() {
    now_ = std::max(cadence_.idle_until(plan_), now_ + 100ms);
    sight_.ready = now_ / 1s;
    return look();
  }

  net::Time now_{};
  Plan plan_{1};
  Cadence cadence_;
  Speech speech_{};
  Sight sight_{.ready = 0, .sent = 0, .credited = 128, .ring_rows = 4096};
};

TEST_F(CadenceTest, SpeaksOnEachBeatAndSleepsBetween) {
  for (int beat = 1; beat <= 10; ++beat) {
    EXPECT_TRUE(sleep_and_look());
    EXPECT_EQ(now_, beat * kBeat);
  }
}

TEST_F(CadenceTest, InARestLooksOnEachBeatAndSpeaksOnTheLongOne) {
  rest();
  for (int beat = 1; beat <= 20; ++beat) {
    EXPECT_EQ(sleep_and_look(), beat * kBeat % kLongBeat == 0s) << beat;
    EXPECT_EQ(now_, beat * kBeat);
  }
  EXPECT_TRUE(plan_.rests());
}

TEST_F(CadenceTest, InARestSendsRowsOnEachBeatIfOtherHostsWouldOutliveThisOne) {
  rest_in_large_run();
  for (int beat = 1; beat <= 20; ++beat) {
    sight_.has_other_hosts = beat < 12;
    if (sleep_and_look()) continue;
    EXPECT_EQ(now_, beat * kBeat);
    EXPECT_EQ(speech_, sight_.has_other_hosts ? Speech::kRowsOnly : Speech::kNone) << beat;
  }
  EXPECT_TRUE(plan_.rests());
}

TEST_F(CadenceTest, SendsABlocksLastRowWithoutWaitingForTheBeat) {
  while (sight_.sent < 64) sleep_and_look();
  EXPECT_LE(now_, 64s + 100ms);
}

TEST_F(CadenceTest, EndsARestForABlocksLastRowButLeavesTimeToSaveIt) {
  rest();
  while (sight_.sent < 64) sleep_and_look();
  EXPECT_LE(now_, 64s + kBeat / 4);
  EXPECT_FALSE(plan_.rests());
  EXPECT_GE(plan_.next_report(now_), now_ + kSavePatience);
}

TEST_F(CadenceTest, EndsARestAtOnceForAHangAStopOrADeath) {
  for (const Sight sight :
       {Sight{.still_for = kSilence}, Sight{.has_ending = true}, Sight{.is_in_trouble = true}}) {
    now_ += 1s;
    rest();
    EXPECT_EQ(cadence_.take(sight, plan_, now_), Speech::kExchange);
    EXPECT_FALSE(plan_.rests());
  }
}

TEST(HeldUp, InTicksByOneSilentProcessOnlyWhileThatIsNews) {
  const auto held_up = [](net::Time one, net::Time other, bool by_clock) {
    return time_held_up(std::array{one, other}, by_clock);
  };
  EXPECT_EQ(held_up(4s, 1ms, true), 4s);
  EXPECT_EQ(held_up(60s, 1ms, true), 1ms);
  EXPECT_EQ(held_up(60s, 50s, true), 50s);
  EXPECT_EQ(held_up(60s, 1ms, false), 60s);
}

TEST_F(CadenceTest, SpeaksWhenAnotherEndsTheRest) {
  rest();
  EXPECT_FALSE(sleep_and_look());
  plan_.learn(plan_.roused(now_ + 200ms));
  EXPECT_TRUE(sleep_and_look());
  EXPECT_EQ(now_, kBeat + 200ms);
}

TEST_F(CadenceTest, LooksBeforeSuddenlyShortStepsCouldFillARing) {
  sight_.ring_rows = 300;
  look();
  EXPECT_EQ(cadence_.idle_until(plan_), 300ms);
}

TEST_F(CadenceTest, DoesNotOfferRowsThatTheLeafWouldRefuse) {
  sight_ = {.ready = 200, .sent = 128, .credited = 128, .ring_rows = 4096};
  EXPECT_FALSE(look());
  sight_.credited = 192;
  EXPECT_TRUE(look());
}

}  // namespace
}  // namespace laggard::tree
