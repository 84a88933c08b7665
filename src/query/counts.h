// Reads the counts of a selection: their lists, and their values, which are decoded on all
// workers. Callable from any thread.
#pragma once

#include "query/lists.h"
#include "query/values.h"

namespace laggard::query {

// Like for_each_portion() with errors, but a row has each of the trace's counts in place of the
// selected regions. A portion is one window or gap.
void for_each_portion_of_counts(const Trace& trace, const Selection& selection,
                                const std::function<void(const Portion&)>& visit,
                                size_t most_bytes = 256 << 20);

// Like BlockLists::for_each(), for saved windows of one block. A list is over all ranks, and its
// column is a place in the trace's counts.
void for_each_list_of_counts(const Trace& trace, std::span<const Window> windows,
                             StepRange selected, std::span<const size_t> counts,
                             const std::function<void(const List&)>& visit);

}  // namespace laggard::query
