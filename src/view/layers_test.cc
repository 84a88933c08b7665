#include "view/layers.h"

#include <gtest/gtest.h>

#include "support/trace_builder.h"

namespace laggard::view {
namespace {

TEST(Sketch, OfTotalWorkFollowsAKindThatWasSettledLater) {
  Grid grid(64, 2, {0, 64});
  for (size_t step = 0; step < 64; ++step) {
    std::ranges::fill(grid.line(step, 0), 5'000'000);
    std::ranges::fill(grid.line(step, 1), 8'000'000);
  }
  const query::Trace trace =
      query::TraceBuilder({.ranks = 64})
          .add_steps({{"solve"}, {"io", RegionKind::kWait}}, grid)
          .add_steps({{"solve"}, {.name = "io", .kind_disputed = true}}, grid)
          .end()
          .open();
  EXPECT_NEAR(make_sketch(trace, 0, kTotalWork, kAllRanks).means[0].ns(), 13e6, 0.4e6);
}

}  // namespace
}  // namespace laggard::view
