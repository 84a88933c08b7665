#include "query/whereabouts.h"

#include <gtest/gtest.h>

namespace laggard::query {
namespace {

TEST(Whereabouts, ASampledFunctionIsAGuessUnlessTheRankHasStayedThere) {
  using enum Whereabouts::State;
  const std::vector<Region> regions = {{.name = "advect", .sampling_error_ns = 1}, {"solve"}};
  const auto text = [&](Whereabouts::State state, const char* region, int64_t ms) {
    return whereabouts_text({{{{0, 1}}, 1, state, region, false, ms, ms}}, 1, regions);
  };
  EXPECT_EQ(text(kDead, "advect", 0), "rank 0 died in advect (a guess from earlier samples)");
  EXPECT_EQ(text(kDead, "solve", 0), "rank 0 died in solve");
  EXPECT_EQ(text(kRunning, "advect", 90'000), "rank 0 has been in advect for 90.0 s");
}

}  // namespace
}  // namespace laggard::query
