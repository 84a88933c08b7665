// Cuts a run into the program's own parts, such as set-up, solve and output, from its exact series.
// A pure function.
#pragma once

#include <vector>

#include "analysis/series/series.h"

namespace laggard::analysis {

// In a step, ranks may work for little of the time and yet one after another.
bool stands_still(const Load& work, double recorded_ns, bool in_ticks);

// Ranges of moments, in order. Two neighbours do their work in different regions, or one does none.
std::vector<Range<size_t>> find_parts(const query::Trace& trace, const Series& series);

}  // namespace laggard::analysis
