// What the searches for stragglers find, before ranks are joined into episodes. Plain data.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "model/range.h"

namespace laggard::analysis {

// A rise of up to this many steps is a stall wherever it is. A longer one must be seen to fall
// back, and must stand above the load that moves among the ranks.
inline constexpr uint64_t kBriefSteps = 3;
// A spell's surroundings are this many steps on each side.
inline constexpr uint64_t kSideSteps = 8;
// A long stall is over within so many steps.
inline constexpr size_t kSoonSteps = 5;
// Two figures are alike if they are within this ratio of each other.
inline constexpr double kLikeness = 1.5;
// Anything less than this ratio over a usual time is no rise.
inline constexpr double kLeastRise = 1.2;

// The steps with up to `reach` more on each side.
inline StepRange widened_by(StepRange steps, uint64_t reach) {
  const uint64_t before = std::min(steps.first, reach);
  return {steps.first - before, before + steps.count + reach};
}

// Whether a spell needs no earlier steps to be judged by: it begins with the run, and as many
// steps follow, up to `end`. Otherwise the spell is what is usual, and the rest a change.
inline bool is_start_up(StepRange steps, uint64_t end) {
  return steps.first == 0 && 2 * steps.count <= end;
}

// Consecutive steps in which one rank took far longer in a work region than it usually does.
struct Spell {
  StepRange steps;
  uint32_t rank = 0;
  uint32_t column = 0;
  // These are summed over the steps.
  int64_t ns = 0;
  int64_t usual_ns = 0;
  int64_t elsewhere_ns = 0;
  bool exact = true;    // Whether `ns` is.
  bool stored = false;  // The writer found it, in the values as they were recorded.

  std::pair<uint32_t, uint32_t> who() const { return {rank, column}; }
  int64_t excess_ns() const { return ns - usual_ns + elsewhere_ns; }
  double ratio() const { return static_cast<double>(ns) / static_cast<double>(usual_ns + 1); }
  // Regions, or ranks, that were slowed by one cause have about the same ratio.
  bool has_ratio_like(const Spell& other) const {
    return ratio() - 1 < kLikeness * (other.ratio() - 1) &&
           other.ratio() - 1 < kLikeness * (ratio() - 1);
  }
  double per_step(int64_t sum_ns) const {
    return static_cast<double>(sum_ns) / static_cast<double>(steps.count);
  }
  // Whether it has an edge towards steps that take `side_ns` each. A long spell that runs on into a
  // rise of all ranks has none there, and nothing shows when it ended.
  bool falls_to(double side_ns) const {
    return steps.count <= kBriefSteps || side_ns < per_step(ns - (ns - usual_ns) / 3);
  }
};

// Joins the spells of one rank and region that follow each other, and sorts them by those.
std::vector<Spell> joined(std::vector<Spell> spells);

}  // namespace laggard::analysis
