#include "tree/run_settings.h"

#include <gtest/gtest.h>

#include "model/error.h"

namespace laggard::tree {
namespace {

TEST(Budget, RefusesOneThatHoldsNothing) {
  EXPECT_THROW(check_budget({.budget_bytes = 1000}), Error);
  EXPECT_THROW(check_budget({.budget_bytes = 20'000}, 32'768), Error);
  EXPECT_NO_THROW(check_budget({.expected_steps = 4'320'000}, 32'768));
}

TEST(RunSettings, TilesAreSmallWhereEachCanHaveAnAggregator) {
  EXPECT_EQ(RunSettings{}.tiling(32'768, 5).tile_ranks, 2048);
  EXPECT_EQ(RunSettings{}.tiling(32'768, 33).tile_ranks, 1024);
  EXPECT_EQ(RunSettings{.tile_ranks = 4096}.tiling(32'768, 33).tile_ranks, 4096);
}

}  // namespace
}  // namespace laggard::tree
