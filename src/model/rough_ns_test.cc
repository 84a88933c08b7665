#include "model/rough_ns.h"

#include <gtest/gtest.h>

#include <cmath>

namespace laggard {
namespace {

TEST(RoughNs, KeepsZeroAndEveryMagnitude) {
  EXPECT_EQ(RoughNs(0).ns(), 0);
  EXPECT_EQ(RoughNs(-5).ns(), 0);
  for (int power = 0; power < 135; ++power) {
    const auto ns = static_cast<float>(std::pow(1.37, power));
    EXPECT_NEAR(RoughNs(ns).ns(), ns, (ns + 1) / 2048);
  }
}

}  // namespace
}  // namespace laggard
