// How long a run without a clock took. Uses all workers.
#pragma once

#include <optional>

#include "analysis/sample/sample.h"

namespace laggard::analysis {

// Such a run lasts as long as its longest rank, but only the mean rank's time is exact. This
// lengthens the series if the decoded values show a longer one. Returns the exact length if the run
// may have been longer than that.
std::optional<double> measure_longest_rank(const query::Trace& trace, std::optional<size_t> group,
                                           const Sample& sample, Series& series);

}  // namespace laggard::analysis
