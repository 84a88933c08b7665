// Searches a long selection for stalls one stretch after another, so that the memory of the search
// does not grow with the run. A short one is one stretch. Uses all workers.
#pragma once

#include <optional>

#include "analysis/series/series.h"
#include "analysis/stalls/stragglers.h"

namespace laggard::analysis {

// A stretch has so many lists, which take the search about half a gigabyte.
inline constexpr size_t kListsOfStretch = 4'000'000;

struct StretchLimits {
  double most_values = kUsualSearchValues;  // Of all stretches together.
  // If it is set, each list keeps only the worst so many and the worst of so many series, and no
  // spells are kept.
  std::optional<size_t> most_kept = {};
  size_t lists = kListsOfStretch;
};

// Adds each block that it reads to `series` too, if that is given.
Stragglers search_stretches(const query::Trace& trace, const query::Selection& selection,
                            const StretchLimits& limits, Series* series = nullptr);

}  // namespace laggard::analysis
