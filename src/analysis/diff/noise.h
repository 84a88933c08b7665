// How far the totals of two runs may differ by chance, judged from their own steps. docs/diff.md
// has the rules. Pure functions.
#pragma once

#include <array>

#include "analysis/diff/run_profile.h"

namespace laggard::analysis {

// Smaller differences than this share are never a change.
inline constexpr double kLeastChange = 0.005;

// As a share of the first run's total.
double noise_share(const std::array<RunProfile, 2>& runs, bool by_wall_clock);

}  // namespace laggard::analysis
