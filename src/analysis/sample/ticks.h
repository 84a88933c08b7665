// Ticks of the clock may be shorter than a program's own steps. Then a rank that is always a little
// slower seems far slower in a few ticks, and the others seem to take turns. A pure function.
#pragma once

#include <cstddef>

#include "analysis/series/series.h"

namespace laggard::analysis {

// Over how many ticks on each side values must be averaged to hold whole steps of the program. Zero
// if the clock cut nothing, or its ticks are long enough. Moments without a weight are left out.
size_t reach_of_steps(const Series& series, std::span<const double> weights);

}  // namespace laggard::analysis
