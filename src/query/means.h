// Means over ranks, of which some may leave inside a window. Safe on several threads at once.
#pragma once

#include <optional>
#include <vector>

#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::query {

// The mean of a sum that only `ranks` have a part in, over those that ran in its average step.
double mean_among(const Trace& trace, const std::vector<RankRange>& ranks, StepRange steps,
                  double sum_ns);

// The ranks that ran in the average step of one plane of tallies, which covers `steps`. Where ranks
// left after doing most of the work, it is as many more as keep each mean within its maximum.
double ranks_by_steps(const Trace& trace, StepRange steps, std::optional<size_t> group,
                      const Tallies& tallies, size_t plane);

// Those that stayed longest in some steps. It is worked out from decoded values.
struct LastRanks {
  double mean_ns = 0;      // Of all that each recorded.
  bool keep_pace = false;  // All ranks that ran equally many of the steps took equally long.
};
LastRanks last_ranks_in(const Trace& trace, StepRange steps, std::optional<size_t> group);

// What turns the sums of times in one plane into means. That is `ranks_by_steps` if its steps are
// alike. They may not be, and ranks that wait for each other show it: those that stay longest have
// the window's true length.
double ranks_in_mean(const Trace& trace, StepRange steps, std::optional<size_t> group,
                     const Tallies& tallies, size_t plane);

}  // namespace laggard::query
