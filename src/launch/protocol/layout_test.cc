#include "launch/protocol/layout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <span>

namespace laggard::launch {
namespace {

using testing::ElementsAre;

TEST(Layout, StoresTakeThreeHostsEvenIfOnlyOneIsSpare) {
  EXPECT_THAT(place_stores({{"s"}, {"a", "b", "c"}}), ElementsAre("s", "c", "b"));
  EXPECT_THAT(place_stores({{}, {"a", "b"}}), ElementsAre("b", "a", "b"));
}

TEST(Layout, RolesOfOneKindLieFarApart) {
  const std::vector<std::string> nine = {"a", "b", "c", "d", "e", "f", "g", "h", "i"};
  EXPECT_THAT(place_stores({{}, nine}), ElementsAre("i", "f", "c"));
  EXPECT_THAT(place_stores({nine, {"z"}}), ElementsAre("a", "d", "g"));
  EXPECT_THAT(place_aggregators({{}, nine}, 1, 0), ElementsAre("i", "e"));
  EXPECT_THAT(place_aggregators({nine, {"z"}}, 16, 0), ElementsAre("a", "d", "g"));
}

TEST(Layout, RolesOfOneKindTakeEachRackInTurn) {
  const std::vector<std::string> six = {"a", "b", "c", "d", "e", "f"};
  const Racks racks = {{"a", 1}, {"b", 2}, {"c", 3}, {"d", 3}, {"e", 3}, {"f", 3}};
  EXPECT_THAT(place_stores({{}, six, racks}), ElementsAre("f", "b", "a"));
  EXPECT_THAT(place_aggregators({{}, six, racks}, 3, 0), ElementsAre("f", "b", "a", "d"));
}

TEST(Layout, StoresLeaveSpareHostsThatShareARack) {
  const Racks racks = {{"s", 1}, {"t", 1}, {"u", 1}, {"a", 2}, {"b", 3}, {"c", 1}};
  EXPECT_THAT(place_stores({{"s", "t", "u"}, {"a", "b", "c"}, racks}), ElementsAre("s", "a", "b"));
  EXPECT_THAT(place_stores({{"s", "t", "u"}, {"c"}, racks}), ElementsAre("s", "t", "u"));
}

TEST(Layout, AllSpareHostsTogetherGetOneStore) {
  const std::vector<std::string> spare = {"s", "t", "u"};
  EXPECT_THAT(place_stores({spare, {"a", "b"}}), ElementsAre("s", "b", "a"));
  EXPECT_THAT(place_stores({spare, {"a", "b", "c", "d"}}), ElementsAre("s", "d", "b"));
  const Racks racks = {{"s", 1}, {"t", 3}, {"u", 4}, {"a", 1}, {"b", 2}};
  EXPECT_THAT(place_stores({spare, {"a", "b"}, racks}), ElementsAre("t", "b", "a"));
}

TEST(Layout, SpareHostsGetASecondStoreRatherThanOneRackDoes) {
  const Racks racks = {{"s", 1}, {"t", 2}, {"a", 3}, {"b", 3}};
  EXPECT_THAT(place_stores({{"s", "t"}, {"a", "b"}, racks}), ElementsAre("s", "b", "t"));
}

TEST(Layout, TheOnlySpareHostNeverGetsTwoStores) {
  EXPECT_THAT(place_stores({{"s"}, {"a"}}), ElementsAre("s", "a", "a"));
}

TEST(Layout, AggregatorsStayOnSpareHostsWhileTheyFit) {
  EXPECT_THAT(place_aggregators({{"s", "t"}, {"a"}}, 32, 0), ElementsAre("s", "t", "s", "t", "s"));
}

TEST(Layout, SomeAggregatorsOutliveTheOnlySpareHost) {
  EXPECT_THAT(place_aggregators({{"s"}, {"a", "b"}}, 1, 0), ElementsAre("s", "s", "b"));
  EXPECT_THAT(place_aggregators({{"s"}, {"a"}}, 32, 3), ElementsAre("s", "s", "a"));
  const std::vector<std::string> hosts = place_aggregators({{"s"}, {"a", "b", "c"}}, 64, 0);
  EXPECT_EQ(std::ranges::count(hosts, "s"), kMaxAggregatorsOnHost);
  EXPECT_THAT(std::span(hosts).subspan(kMaxAggregatorsOnHost), ElementsAre("c", "b"));
}

TEST(Layout, BesideTheApplicationEachAggregatorTakesOneTile) {
  EXPECT_THAT(place_aggregators({{}, {"a", "b", "c", "d"}}, 3, 0), ElementsAre("d", "c", "b", "a"));
  EXPECT_THAT(place_aggregators({{}, {"a"}}, 1, 0), ElementsAre("a", "a"));
}

TEST(Layout, NoHostGetsMoreAggregatorsThanItHasPorts) {
  const std::vector<std::string> hosts = place_aggregators({{"s"}, {"a"}}, 1024, 0);
  EXPECT_EQ(std::ranges::count(hosts, "s"), kMaxAggregatorsOnHost);
  EXPECT_EQ(std::ranges::count(hosts, "a"), kMaxAggregatorsOnHost);
}

}  // namespace
}  // namespace laggard::launch
