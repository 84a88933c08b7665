#include <gtest/gtest.h>

#include <cstdlib>

#include "launch/site/slurm.h"

namespace laggard::launch {
namespace {

std::string rack_at(const char* address, const char* pattern) {
  setenv("SLURM_TOPOLOGY_ADDR", address, 1);
  setenv("SLURM_TOPOLOGY_ADDR_PATTERN", pattern, 1);
  std::string rack = slurm_rack();
  unsetenv("SLURM_TOPOLOGY_ADDR");
  unsetenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  return rack;
}

TEST(Rack, IsTheSwitchesAboveTheNode) {
  EXPECT_EQ(rack_at("top.leaf3.n17", "switch.switch.node"), "top.leaf3");
  EXPECT_EQ(rack_at("leaf3.n17.example.org", "switch.node"), "leaf3");
}

TEST(Rack, IsUnknownWithoutATopology) {
  EXPECT_EQ(rack_at("n17.example.org", "node"), "");
  EXPECT_EQ(slurm_rack(), "");
}

}  // namespace
}  // namespace laggard::launch
