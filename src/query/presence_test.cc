#include "query/presence.h"

#include <gtest/gtest.h>

namespace laggard::query {
namespace {

using Ranks = std::vector<RankRange>;

TEST(Presence, ARankIsAbsentFromItsEndOnHoweverItEnded) {
  Presence presence(8);
  EXPECT_TRUE(presence.all_stay());
  presence.add({.ranks = {{6, 1}}, .step = 20, .how = ProcessState::kDied});
  presence.add({.ranks = {{2, 2}}, .step = 10});

  EXPECT_TRUE(presence.has(2, 9));
  EXPECT_FALSE(presence.has(2, 10));
  EXPECT_FALSE(presence.has(6, 20));
  EXPECT_EQ(presence.end_of(0), Presence::kNoEnd);
  EXPECT_EQ(presence.among({{0, 8}}, 20), (Ranks{{0, 2}, {4, 2}, {7, 1}}));
  EXPECT_EQ(presence.end_of(Ranks{{2, 2}, {6, 1}}), 20);
  EXPECT_EQ(presence.departures().front().step, 10);
}

TEST(Presence, ARankThatIsListedAgainKeepsItsFirstEnd) {
  Presence presence(4);
  presence.add({.ranks = {{1, 1}}, .step = 5});
  presence.add({.ranks = {{1, 2}}, .step = 9});

  EXPECT_EQ(presence.end_of(1), 5);
  EXPECT_EQ(presence.departures().back().ranks, (Ranks{{2, 1}}));
  EXPECT_EQ(presence.mean_among({{0, 4}}, {9, 1}), 2);
}

TEST(Presence, AMeanLeavesOutTheStepsInWhichNoneIsPresent) {
  Presence presence(4);
  presence.add({.ranks = {{0, 1}}, .step = 2});
  presence.add({.ranks = {{1, 1}}, .step = 4});

  EXPECT_EQ(presence.mean_among({{0, 2}}, {0, 100}), 1.5);
  EXPECT_EQ(presence.mean_among({{0, 2}}, {4, 100}), 0);
}

}  // namespace
}  // namespace laggard::query
