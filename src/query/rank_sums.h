// Adds up each rank's time over some steps and regions. Uses all workers.
#pragma once

#include <vector>

#include "query/selection.h"

namespace laggard::query {

// One sum for each selected rank, over the saved windows. They are estimates, like the values.
std::vector<double> sum_by_rank(const Trace& trace, const Selection& selection);

// The same for the selected work regions, as a partitioner takes them: whole numbers from 1 whose
// mean is 1,000, so that a million ranks' add up within 32 bits. Throws Error if there is no work.
std::vector<int64_t> weights_of(const Trace& trace, Selection selection);

}  // namespace laggard::query
