#include "model/endings.h"

#include <gtest/gtest.h>

namespace laggard {
namespace {

TEST(Deaths, TheFirstOnesJoinNoneThatSurelyCameLater) {
  std::vector<Death> deaths;
  for (uint32_t rank = 0; const int64_t ms : {1000, 1001, 1120, 1240, 1360})
    deaths.push_back({{{rank++, 1}}, ms * 1'000'000, ms * 1'000'000, "solve"});
  const std::vector<Death> events = joined(deaths);
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[2].ranks, (std::vector<RankRange>{{2, 3}}));
  EXPECT_EQ(joined(events), events);
}

}  // namespace
}  // namespace laggard
