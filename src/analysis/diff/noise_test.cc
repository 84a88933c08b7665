#include "analysis/diff/noise.h"

#include <gtest/gtest.h>

#include <random>

#include "support/summaries.h"
#include "support/trace_builder.h"

namespace laggard::analysis {
namespace {

// As collectives cut an adaptive code: a long step, a short one, and now and then a second short
// one.
RunProfile alternating(double short_ms, double noise, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<double> lengths_ms;
  for (int cycle = 0; cycle < 300; ++cycle) {
    lengths_ms.push_back(20);
    lengths_ms.insert(lengths_ms.end(), random() % 12 == 0 ? 2 : 1, short_ms);
  }
  Grid grid(lengths_ms.size(), 7, {0, 4});
  std::normal_distribution<double> factor(1, noise);
  for (size_t step = 0; step < lengths_ms.size(); ++step)
    std::ranges::fill(grid.line(step, 0), std::llround(1e6 * lengths_ms[step] * factor(random)));
  const query::Trace trace = query::TraceBuilder({.ranks = 4}, 32, {.has_clock = false})
                                 .add_steps(testing::Run::regions(), grid)
                                 .end()
                                 .open();
  return {trace, query::Selection::all(trace), "t"};
}

TEST(DiffNoise, StepsOfTwoLengthsThatShiftAgainstEachOtherAreNoNoise) {
  for (uint64_t seed = 0; seed < 20; seed += 2) {
    const auto share = [&](double short_ms, double noise) {
      return noise_share(
          {alternating(short_ms, noise, seed), alternating(short_ms, noise, seed + 1)}, false);
    };
    EXPECT_EQ(share(0.05, 0.003), kLeastChange) << seed;
    EXPECT_LT(share(5, 0.003), 0.05) << seed;
    // Three standard errors of the ratio of two sums of 300 such steps are 4.9%.
    EXPECT_GT(share(0.05, 0.2), 0.035) << seed;
  }
}

}  // namespace
}  // namespace laggard::analysis
