// Sees to it that a report's figures add up. Each search prices its own findings, from decoded
// values and a replay; here all are held against the account, which comes from the exact sums.
// Pure functions.
#pragma once

#include "analysis/report/report.h"

namespace laggard::analysis {

// What the headline says that the imbalance cost.
struct ImbalanceCost {
  double least_ns = 0;
  double most_ns = 0;  // Also the most that dealing work out is said to save.
  // If it is no range, what makes up the difference between the two.
  std::vector<std::string_view> besides = {};
};

// Those of the longest part's pipelines, or one if it has none.
uint32_t stages_of(const Report& report);

ImbalanceCost imbalance_cost(const Report& report);

// Turns recorded time into the clock's, where that is `factor` times as much.
void scale_to_clock(double factor, Explanation& found);

// Cuts down whatever would count time twice, save more by moving work than the imbalance cost, or
// save more than the run took.
void settle_sums(Report& report);

}  // namespace laggard::analysis
