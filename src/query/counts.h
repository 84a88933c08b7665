// Decodes the counts of a selection's steps and ranks on all workers. Callable from any thread.
#pragma once

#include "query/values.h"

namespace laggard::query {

// Like for_each_portion() with errors, but a row has each of the trace's counts in place of the
// selected regions. A portion is one window or gap.
void for_each_portion_of_counts(const Trace& trace, const Selection& selection,
                                const std::function<void(const Portion&)>& visit,
                                size_t most_bytes = 256 << 20);

}  // namespace laggard::query
