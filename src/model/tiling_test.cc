#include "model/tiling.h"

#include <gtest/gtest.h>

#include "model/limits.h"

namespace laggard {
namespace {

TEST(Tiling, ALargeRunGetsLargerTilesUnderTheSameInnerNodes) {
  EXPECT_EQ(choose_tiling(32'767, 0, 0), (Tiling{32'767, 1024, 16}));
  const Tiling large = choose_tiling(32'768, 0, 0);
  EXPECT_EQ(large.tiles(), 16);
  EXPECT_EQ(large.weighted_tiles(), 32);
  EXPECT_EQ(large.nodes_at(1), Tiling{32'768}.nodes_at(1));
}

TEST(Tiling, TheUsersChoicesHoldUnlessThereAreTooManyTiles) {
  EXPECT_EQ(choose_tiling(32'768, 1024, 0), (Tiling{32'768, 1024, 16}));
  EXPECT_EQ(choose_tiling(32'768, 0, 4), (Tiling{32'768, 2048, 4}));
  EXPECT_EQ(choose_tiling(100, 16, 2).weighted_tiles(), 7);
  EXPECT_TRUE(choose_tiling(kMaxRanks, 1, 0).valid());
}

}  // namespace
}  // namespace laggard
