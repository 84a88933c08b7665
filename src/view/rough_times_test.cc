#include "view/rough_times.h"

#include <gtest/gtest.h>

namespace laggard::view {
namespace {

TEST(RoughTimes, KeepZeroAndEveryMagnitude) {
  std::vector<float> ns = {0, 1};
  while (ns.back() < 0x1p61F) ns.push_back(ns.back() * 1.37F);
  const std::vector<float> kept = RoughTimes(ns).ns();
  for (size_t i = 0; i < ns.size(); ++i) EXPECT_NEAR(kept[i], ns[i], (ns[i] + 1) / 2048);
  EXPECT_EQ(kept[0], 0);
}

}  // namespace
}  // namespace laggard::view
