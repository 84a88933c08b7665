// Adds up each rank's time over some steps and regions. Uses all workers.
#pragma once

#include <vector>

#include "query/selection.h"

namespace laggard::query {

// One sum for each selected rank, over the saved windows. They are estimates, like the values.
std::vector<double> sum_by_rank(const Trace& trace, const Selection& selection);

}  // namespace laggard::query
