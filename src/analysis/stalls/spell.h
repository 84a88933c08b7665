// What the searches for stragglers find, before ranks are joined into episodes. Plain data.
#pragma once

#include <cstdint>

#include "model/range.h"

namespace laggard::analysis {

// Up to this many steps, a rise whose end the trace does not show may still be a stall.
inline constexpr uint64_t kBriefSteps = 3;
// Load is new, and no stall, if it is there beside a spell and still there this many steps on.
inline constexpr uint64_t kLastingSteps = 8;
// Two figures are alike if they are within this ratio of each other.
inline constexpr double kLikeness = 1.5;

// Consecutive steps in which one rank took far longer in a work region than it usually does.
struct Spell {
  StepRange steps;
  uint32_t rank = 0;
  uint32_t column = 0;
  // These are summed over the steps.
  int64_t ns = 0;
  int64_t usual_ns = 0;
  int64_t elsewhere_ns = 0;
  bool exact = true;  // Whether `ns` is.

  int64_t excess_ns() const { return ns - usual_ns + elsewhere_ns; }
  double ratio() const { return static_cast<double>(ns) / static_cast<double>(usual_ns + 1); }
  // Regions, or ranks, that were slowed by one cause have about the same ratio.
  bool has_ratio_like(const Spell& other) const {
    return ratio() - 1 < kLikeness * (other.ratio() - 1) &&
           other.ratio() - 1 < kLikeness * (ratio() - 1);
  }
  // A step that takes this long is more like the spell than like the usual.
  double halfway_ns() const { return static_cast<double>(ns + usual_ns) / 2 / steps.count; }
};

}  // namespace laggard::analysis
