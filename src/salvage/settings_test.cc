#include "salvage/settings.h"

#include <gtest/gtest.h>

#include <vector>

namespace laggard::salvage {
namespace {

std::vector<uint64_t> shape_of(const std::vector<std::string>& flags) {
  const tree::RunSettings settings = settings_of(flags);
  return {settings.block_steps, settings.block_seconds, settings.tile_ranks, settings.fan_in};
}

TEST(KeptSettings, ShapeTheBlocks) {
  EXPECT_EQ(shape_of({"--block-steps=1", "--block-seconds=9", "--tile-ranks=8192", "--fan-in=2"}),
            (std::vector<uint64_t>{1, 9, 8192, 2}));
}

TEST(KeptSettings, ThatCannotWorkGiveWayToTheDefaults) {
  for (const char* flag : {"--block-steps=0", "--block-steps=x", "--block-steps=257",
                           "--block-seconds=0", "--tile-ranks=-1", "--fan-in=1"})
    EXPECT_EQ(shape_of({flag}), shape_of({})) << flag;
}

}  // namespace
}  // namespace laggard::salvage
