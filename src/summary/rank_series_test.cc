#include "summary/rank_series.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace laggard {
namespace {

TEST(RankSeries, TakesMediansOfAnyLengthWithOrWithoutTies) {
  std::mt19937 random(1);
  for (const int different : {1, 3, 20'000}) {
    RankSeries series;
    std::vector<int> sorted;
    for (int size = 1; size <= 70; ++size) {
      sorted.push_back(static_cast<int>(random() % different) - different / 2);
      series.points.push_back({.level = sorted.back()});
      std::ranges::sort(sorted);
      EXPECT_EQ(series.level_from(0, 1, size), (sorted[(size - 1) / 2] + sorted[size / 2]) / 2);
    }
  }
}

}  // namespace
}  // namespace laggard
