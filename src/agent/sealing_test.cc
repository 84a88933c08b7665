#include "agent/sealing.h"

#include <gtest/gtest.h>

#include "model/packed_regions.h"

namespace laggard::tree {
namespace {

TEST(Sealing, TakesTurnsOnlyIfAllHostsTogetherWouldSwampTheStores) {
  const std::string regions = pack_regions(std::vector<Region>(100, {"advect", RegionKind::kWork}));
  const auto turn_of = [&](uint32_t rank, uint64_t saved_steps) {
    return turn_to_seal({.rank = rank, .capacity_rows = 4096, .steps = 4100, .regions = regions},
                        saved_steps);
  };
  EXPECT_EQ(turn_of(0, 3900), 0s);
  EXPECT_EQ(turn_of(1'000, 4036), 0s);
  EXPECT_EQ(turn_of(98'000, 4100), 0s);
  // The ranks before it have 4 GB, which take 200 s.
  EXPECT_EQ(turn_of(50'000, 3900), 198s);
}

}  // namespace
}  // namespace laggard::tree
