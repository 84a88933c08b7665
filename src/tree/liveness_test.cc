#include "tree/liveness.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tree/failure_timeout.h"

namespace laggard::tree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Liveness, DropsTheSilentAtOnceAndTakesThemBackBetweenBlocks) {
  Liveness liveness(3, 0, {}, 0s);
  liveness.heard_from(1, 1s);
  EXPECT_THAT(liveness.review({}, 8, false, kFailure), ElementsAre(2));
  liveness.heard_from(1, 4s);
  liveness.heard_from(2, 4s);
  EXPECT_THAT(liveness.review({2}, 8, false, 4s), ElementsAre(2));
  EXPECT_THAT(liveness.review({2}, 8, true, 4s), IsEmpty());
}

TEST(Liveness, KeepsOneThatFlapsOutForLongerEachTime) {
  Liveness liveness(2, 0, {}, 0s);
  for (const net::Time at : {2s, 4s, 6s}) liveness.heard_from(1, at);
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

TEST(Liveness, BenchesSuspectsButNeverEveryone) {
  Liveness liveness(3, 0, {}, 0s);
  liveness.suspect(1, 1s);
  liveness.suspect(2, 1s);
  EXPECT_THAT(liveness.review({}, 8, true, 1s), ElementsAre(1, 2));
  liveness.suspect(0, 1100ms);
  EXPECT_THAT(liveness.review({1, 2}, 8, true, 1100ms), ElementsAre(0, 2));
}

TEST(FailureTimeout, StretchesTheTimeoutOnlyWhileChangesSaveNothing) {
  FailureTimeout timeout;
  for (int i = 0; i < 4; ++i) timeout.note({.owners = true}, i * 3s);
  EXPECT_EQ(timeout.at(10s), kFailure);
  for (int i = 4; i < 6; ++i) timeout.note({.owners = true}, i * 3s);
  EXPECT_EQ(timeout.at(16s), 4 * kFailure);
  EXPECT_EQ(timeout.at(60s), kFailure);
  timeout.note({.settled = true}, 17s);
  EXPECT_EQ(timeout.at(17s), kFailure);
}

}  // namespace
}  // namespace laggard::tree
