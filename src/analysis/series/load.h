// The slowest rank's time beside the mean, from which all imbalance figures follow. Plain data.
#pragma once

#include "summary/summary.h"

namespace laggard::analysis {

// Both are summed step by step, because totals over a run would hide a straggler that moves.
struct Load {
  double max_ns = 0;
  double mean_ns = 0;

  static Load of(const Tally& tally, double ranks) {
    return {static_cast<double>(tally.max_ns()), static_cast<double>(tally.sum_ns) / ranks};
  }
  double imbalance_ns() const { return max_ns - mean_ns; }
  double balance() const { return max_ns > 0 ? mean_ns / max_ns : 1; }
  // Percent imbalance, as a fraction.
  double over_mean() const { return mean_ns > 0 ? max_ns / mean_ns - 1 : 0; }
  Load& operator+=(const Load& other) {
    max_ns += other.max_ns;
    mean_ns += other.mean_ns;
    return *this;
  }
};

}  // namespace laggard::analysis
