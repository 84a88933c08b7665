// Where a rank was ahead of the mean in the steps in which it was the slowest. The lists alone
// cannot tell: with many regions, the rank with the most work is in few of them. So its own values
// are decoded. Uses all workers.
#pragma once

#include <optional>

#include "analysis/causes/culprits.h"

namespace laggard::analysis {

// The largest part of a rank's time over the mean, summed over those steps.
struct Excess {
  size_t column = 0;
  double ns = 0;  // An estimate, unless the next two are equal.
  double least_ns = 0;
  double most_ns = 0;
  double all_work_ns = 0;  // The same of its total work.
  bool is_proved = false;  // The bounds show that no other region has more.
};

// Empty for a rank that was never the slowest, or whose blocks cannot be read. A series that was
// narrowed `to_a_group` has no exact means, so it proves nothing.
std::optional<Excess> find_excess(const query::Trace& trace, const Series& series,
                                  const Culprit& rank, bool to_a_group);

}  // namespace laggard::analysis
