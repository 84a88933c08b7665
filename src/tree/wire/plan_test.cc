#include "tree/wire/plan.h"

#include <gtest/gtest.h>

namespace laggard::tree {
namespace {

wire::Plan plan_of(uint64_t epoch, uint64_t version, const std::vector<uint32_t>& absent = {}) {
  wire::Plan plan;
  plan.set_epoch(epoch);
  plan.set_version(version);
  plan.set_ranks(32'768);
  plan.set_tile_ranks(1024);
  plan.set_fan_in(16);
  plan.mutable_absent()->Assign(absent.begin(), absent.end());
  return plan;
}

TEST(Plan, MovesOnlyTheTilesOfAnAbsentAggregatorAndSpreadsThem) {
  Plan before(8), after(8);
  before.learn(plan_of(1, 1));
  after.learn(plan_of(1, 2, {3}));
  std::vector<int> tiles(8);
  for (uint32_t tile = 0; tile < 32; ++tile) {
    const uint32_t owner = after.owner({0, tile});
    ++tiles[owner];
    EXPECT_EQ(owner == before.owner({0, tile}), before.owner({0, tile}) != 3);
  }
  EXPECT_EQ(tiles[3], 0);
  EXPECT_EQ(std::ranges::max(tiles), 5);
}

TEST(Plan, GivesEachTileToItsStandInThoughSeveralFailAtOnce) {
  Plan before(33), after(33);
  before.learn(plan_of(1, 1));
  after.learn(plan_of(1, 2, {1, 7, 20}));
  for (const uint32_t tile : {0, 6, 19})
    EXPECT_EQ(after.owner({0, tile}), before.stand_in({0, tile})) << tile;
}

TEST(Plan, KeepsEachPlacesLatestMoveWhicheverRootItComesWith) {
  const auto moved = [](uint64_t epoch, uint32_t place, uint64_t generation, const char* address) {
    wire::Plan plan = plan_of(epoch, 1);
    wire::Move& move = *plan.add_moves();
    move.set_place(place);
    move.set_generation(generation);
    move.set_address(address);
    return plan;
  };
  Plan plan(2);
  EXPECT_TRUE(plan.learn(moved(2, 4, 2, "second")).addresses);
  EXPECT_FALSE(plan.learn(moved(3, 4, 1, "stale")).addresses);
  EXPECT_TRUE(plan.learn(moved(1, 1, 1, "store")).addresses);
  plan.learn(moved(4, 5, 1, "no such place"));
  net::Cluster cluster{
      .secret_file = {}, .stores = {"a", "b", "c"}, .aggregators = {"d", "e"}, .run = {}};
  plan.relocate(cluster);
  EXPECT_EQ(cluster.stores, (std::vector<net::Address>{"a", "store", "c"}));
  EXPECT_EQ(cluster.aggregators, (std::vector<net::Address>{"d", "second"}));
}

TEST(Plan, KeepsTheLatestRestAndItsEarliestEndInAnyOrder) {
  const auto rest = [](uint64_t epoch, net::Time from, int64_t until_ns) {
    wire::Plan plan = plan_of(epoch, 1);
    plan.mutable_rest()->set_from_ns(from / 1ns);
    plan.mutable_rest()->set_until_ns(until_ns);
    return plan;
  };
  const std::array heard = {rest(3, 10s, 15s / 1ns), rest(1, 20s, kNoEnd), rest(2, 20s, 29s / 1ns),
                            rest(1, 20s, 25s / 1ns)};
  std::array order = {0, 1, 2, 3};
  do {
    Plan plan(2);
    for (const int next : order) plan.learn(heard.at(next));
    EXPECT_EQ(plan.wire().rest().until_ns(), 25s / 1ns);
    EXPECT_FALSE(plan.learn(heard[1]).rest);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Plan, KeepsAnInnerNodeAndItsTilesTogether) {
  Plan plan(2);
  plan.learn(plan_of(1, 1));
  for (uint32_t tile = 0; tile < 32; ++tile) {
    EXPECT_EQ(plan.owner({0, tile}), tile < 16 ? 1 : 0);
    EXPECT_EQ(plan.owner({0, tile}), plan.owner({1, tile / 16}));
  }
}

TEST(Plan, GivesTheFirstRootNoMoreTilesThanAnyOther) {
  for (uint32_t aggregators = 1; aggregators <= 40; ++aggregators) {
    Plan plan(aggregators);
    plan.learn(plan_of(1, 1));
    std::vector<int> tiles(aggregators);
    for (uint32_t tile = 0; tile < 32; ++tile) ++tiles.at(plan.owner({0, tile}));
    EXPECT_EQ(tiles[0], std::ranges::min(tiles));
    EXPECT_LE(std::ranges::max(tiles), tiles[0] + 1);
  }
}

TEST(Plan, TakesOwnersFromTheNewestAndSettledStepsFromAny) {
  Plan plan(4);
  plan.learn(plan_of(2, 1));
  wire::Plan older = plan_of(1, 9, {1});
  older.set_released(64);
  const Plan::Change change = plan.learn(older);
  EXPECT_FALSE(change.owners);
  EXPECT_TRUE(change.settled);
  EXPECT_TRUE(plan.learn(plan_of(2, 2)).owners);
  EXPECT_EQ(plan.released(), 64);
}

TEST(Plan, IgnoresOneWithNobodyPresent) {
  Plan plan(2);
  EXPECT_FALSE(plan.learn(plan_of(1, 1, {0, 1})).owners);
  EXPECT_FALSE(plan.has_tree());
}

TEST(Plan, NamesTheAggregatorThatAFailureGivesEachNodeTo) {
  wire::Plan all;
  all.set_epoch(1);
  all.set_ranks(46);
  all.set_tile_ranks(2);
  all.set_fan_in(4);
  Plan plan(7);
  plan.learn(all);
  for (uint32_t tile = 0; tile < 23; ++tile) {
    wire::Plan without = all;
    without.set_version(1);
    without.add_absent(plan.owner({0, tile}));
    Plan after = plan;
    after.learn(without);
    EXPECT_EQ(plan.stand_in({0, tile}), after.owner({0, tile}));
  }
}

}  // namespace
}  // namespace laggard::tree
