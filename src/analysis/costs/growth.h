// Tells from the counts' exact sums whether all ranks got slower because they had more to do. Uses
// all workers.
#pragma once

#include <optional>

#include "analysis/causes/finding.h"
#include "analysis/series/series.h"

namespace laggard::analysis {

// Empty unless the time follows a count, which grew at least as much. Its `times` are the mean
// rank's units in the claim's steps, over those in its usual ones.
std::optional<Reason> reason_of_slowdown(const query::Trace& trace, const Series& series,
                                         const Claim& claim);

}  // namespace laggard::analysis
