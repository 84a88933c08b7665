#include "tree/root/liveness.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tree/root/failure_timeout.h"

namespace laggard::tree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A first root that starts then has only the usual patience left at zero.
constexpr net::Time kEarly = kFailure - kFirstContact;

TEST(Liveness, DropsTheSilentAtOnceAndTakesThemBackBetweenBlocks) {
  Liveness liveness(3, 0, {}, kEarly);
  liveness.heard_from(1, 1s);
  EXPECT_THAT(liveness.review({}, 8, false, kFailure), ElementsAre(2));
  liveness.heard_from(1, 4s);
  liveness.heard_from(2, 4s);
  EXPECT_THAT(liveness.review({2}, 8, false, 4s), ElementsAre(2));
  EXPECT_THAT(liveness.review({2}, 8, true, 4s), IsEmpty());
}

TEST(Liveness, KeepsOneThatFlapsOutForLongerEachTime) {
  Liveness liveness(2, 0, {}, kEarly);
  for (const net::Time at : {2s, 4s, 6s}) {
    liveness.heard_from(1, at);
    liveness.note_heartbeat(1, at + kHeartbeat);
  }
  for (net::Time at = 7s; at <= 16s; at += 1s) {
    liveness.heard_from(1, at);
    EXPECT_EQ(liveness.review({1}, 8, true, at).empty(), at == 16s);
  }
}

TEST(Liveness, NeverPilesMoreTilesOnSurvivorsThanTheyCanHold) {
  Liveness liveness(64, 0, {}, 0s);
  EXPECT_THAT(liveness.review({}, 1024, true, 10s), IsEmpty());
  EXPECT_EQ(liveness.review({}, 32, true, 10s).size(), 63);
}

TEST(Liveness, WaitsLongerForAFirstReplyAndForSeveralAtOnce) {
  Liveness liveness(4, 0, {}, 0s);
  for (const uint32_t aggregator : {1, 2}) liveness.heard_from(aggregator, 3s);
  EXPECT_THAT(liveness.review({}, 8, true, 3s), IsEmpty());
  liveness.heard_from(3, 3s);
  for (const uint32_t aggregator : {1, 2, 3}) liveness.note_heartbeat(aggregator, 3s + kHeartbeat);
  EXPECT_THAT(liveness.review({}, 8, true, 5s), IsEmpty());
  EXPECT_THAT(liveness.review({}, 8, true, 5500ms), ElementsAre(1, 2, 3));
}

TEST(Liveness, WaitsWhileFirstRepliesTrickleInButNotForManyThatWereLostTogether) {
  wire::Plan inherited;
  inherited.set_epoch(1);
  for (const net::Time between : {1ms, 300ms}) {
    Liveness liveness(128, 1, inherited, 0s);
    for (uint32_t aggregator = 1; aggregator <= 32 && aggregator * between < 3s; ++aggregator)
      liveness.heard_from(aggregator, aggregator * between);
    liveness.review({0}, 128, true, 2900ms);
    EXPECT_EQ(liveness.review({0}, 128, true, 3s).size(), between == 1ms ? 96 : 1);
    EXPECT_EQ(liveness.is_opening_links(), between != 1ms);
    liveness.review({0}, 128, true, 3s + kReconnection);
    EXPECT_FALSE(liveness.is_opening_links());
  }
}

TEST(Liveness, BenchesSuspectsOnceNodesHaveSettledButNeverEveryone) {
  Liveness liveness(3, 0, {}, 0s);
  std::vector<uint32_t> absent;
  for (net::Time now = 0s; now <= 2 * kSettling; now += kHeartbeat) {
    for (const uint32_t aggregator : {1, 2}) {
      liveness.heard_from(aggregator, now);
      if (now <= kSettling) liveness.suspect(aggregator, now);
    }
    absent = liveness.review(absent, 8, true, now);
    EXPECT_EQ(absent.size(), now < kSettling ? 0 : 2);
  }
  liveness.suspect(0, 2 * kSettling);
  EXPECT_THAT(liveness.review(absent, 8, true, 2 * kSettling), ElementsAre(0, 2));
}

TEST(FailureTimeout, GrowsWithDelaysThatFollowEachOtherAndForgetsThem) {
  FailureTimeout timeout;
  timeout.note_delay(200ms, 1s);
  timeout.note_delay(2s, 2s);
  EXPECT_EQ(timeout.at(2s), kFailure);
  for (net::Time now = 3s; now <= 9s; now += 1s) timeout.note_delay(1500ms, now);
  EXPECT_EQ(timeout.at(9s), 5s);
  EXPECT_GT(timeout.at(70s), 3s);
  EXPECT_EQ(timeout.at(5min), kFailure);
}

TEST(FailureTimeout, GrowsOnlyOnceWithShortFaults) {
  FailureTimeout timeout;
  for (net::Time now = 5s; now <= 60s; now += 5s) {
    for (int peer = 0; peer < 3; ++peer) timeout.note_delay(1500ms, now);
  }
  EXPECT_EQ(timeout.at(60s), kFailure + 1s);
}

TEST(FailureTimeout, IsNotStretchedByNewSchedules) {
  FailureTimeout timeout;
  Plan plan(3);
  wire::Plan next;
  next.set_epoch(1);
  for (int version = 1; version <= 8; ++version) {
    next.set_version(version);
    timeout.note(plan.learn(next), version * 1s);
  }
  EXPECT_EQ(timeout.at(9s), kFailure);
  EXPECT_TRUE(timeout.is_calm(9s));
  next.set_version(9);
  next.add_absent(2);
  EXPECT_TRUE(plan.learn(next).failover);
}

TEST(FailureTimeout, StretchesTheTimeoutOnlyWhileChangesSaveNothing) {
  FailureTimeout timeout;
  for (int i = 0; i < 4; ++i) timeout.note({.owners = true, .failover = true}, i * 3s);
  EXPECT_EQ(timeout.at(10s), kFailure);
  for (int i = 4; i < 6; ++i) timeout.note({.owners = true, .failover = true}, i * 3s);
  EXPECT_EQ(timeout.at(16s), 4 * kFailure);
  EXPECT_EQ(timeout.at(60s), kFailure);
  timeout.note({.settled = true}, 17s);
  EXPECT_EQ(timeout.at(17s), kFailure);
}

TEST(Liveness, WaitsNoLongerUnderLoadForOneThatSharedTheOldRootsHost) {
  wire::Plan inherited;
  inherited.set_epoch(1);
  Liveness liveness(4, 2, inherited, 0s);
  liveness.set_timeout(kFailure + 1s);
  liveness.expect_failure(1);
  EXPECT_EQ(liveness.review({}, 4, false, 800ms), (std::vector<uint32_t>{0, 1}));
}

}  // namespace
}  // namespace laggard::tree
