#include "model/nesting.h"

#include <gtest/gtest.h>

#include <map>

namespace laggard {
namespace {

std::string common(const Nesting& one, const Nesting& other) {
  std::map<std::string, std::string> parents = {
      {"ocean", "step"}, {"ice", "step"}, {"advect", "ocean"}, {"a", "b"}, {"b", "a"}};
  const Nesting both =
      common_nesting(one, other, [&](const std::string& of) { return parents[of]; });
  return both.at_top ? "(top)" : both.parent;
}

TEST(Nesting, IsTheInnermostRegionAroundEveryCaller) {
  EXPECT_EQ(common({"ocean"}, {"ocean"}), "ocean");
  EXPECT_EQ(common({"advect"}, {"ocean"}), "ocean");
  EXPECT_EQ(common({"advect"}, {"ice"}), "step");
  EXPECT_EQ(common({"ocean"}, {"output"}), "(top)");
  EXPECT_EQ(common({"ocean"}, {"", true}), "(top)");
  EXPECT_EQ(common({"a"}, {"ice"}), "(top)");
}

TEST(Nesting, TakesNothingFromARankThatNeverBeganTheRegion) {
  EXPECT_EQ(common({}, {"ice"}), "ice");
  EXPECT_EQ(common({"ice"}, {}), "ice");
  EXPECT_EQ(common({}, {}), "");
}

}  // namespace
}  // namespace laggard
