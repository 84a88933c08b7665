#include "analysis/diff/spread.h"

#include <gtest/gtest.h>

#include <random>

namespace laggard::analysis {
namespace {

struct Machine {
  double noise = 0.03;
  double disturbance = 1;  // One run of a side that has several takes so many times as long.
  double plain_change = kPlainChange;
};

// The share of trials with that verdict, where B takes `factor` times as long.
double share_called(std::string_view verdict, double factor, std::array<size_t, 2> runs,
                    Machine machine = {}) {
  constexpr int kTrials = 4000;
  std::mt19937_64 random(runs[0]);
  std::lognormal_distribution<double> noise(0, machine.noise);
  int count = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    std::array<std::vector<double>, 2> ns;
    while (ns[0].size() < runs[0]) ns[0].push_back(1e9 * noise(random));
    while (ns[1].size() < runs[1]) ns[1].push_back(1e9 * noise(random) * factor);
    ns[runs[1] > 1 ? trial % 2 : 0][0] *= machine.disturbance;
    count += Spread(ns, machine.plain_change).verdict() == verdict ? 1 : 0;
  }
  return 1.0 * count / kTrials;
}

TEST(Spread, LikeRunsAreSeldomCalledDifferent) {
  for (const auto& runs : {std::array<size_t, 2>{2, 1}, {2, 2}, {3, 3}, {9, 1}, {5, 5}})
    EXPECT_GT(share_called("same", 1, runs), 0.98) << runs[0] << " against " << runs[1];
}

TEST(Spread, AChangeBeyondItIsFound) {
  EXPECT_GT(share_called("slower", 1.1, {5, 5}), 0.9);
  EXPECT_GT(share_called("faster", 0.8, {9, 1}), 0.98);
  EXPECT_GT(share_called("slower", 2, {2, 1}), 0.99);
}

TEST(Spread, OneDisturbedRunNeitherHidesAChangeNorMakesOne) {
  for (const auto& runs : {std::array<size_t, 2>{3, 1}, {3, 2}, {4, 1}, {3, 3}, {9, 1}}) {
    for (const double disturbance : {1.15, 1.5, 4.0}) {
      const Machine machine = {0.01, disturbance, 0.05};
      // It is found about as often as if that run had not been made.
      const double without = share_called("slower", 1.1, {runs[0] - 1, runs[1]}, {0.01, 1, 0.05});
      EXPECT_GT(share_called("slower", 1.1, runs, machine), std::max(without - 0.05, 0.75))
          << runs[0] << runs[1];
      EXPECT_LT(share_called("slower", 1, runs, machine), 0.01) << runs[0] << runs[1];
    }
  }
}

}  // namespace
}  // namespace laggard::analysis
