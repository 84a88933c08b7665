// Which groups work in a region. The others are left out of its balance. Callable from any thread.
#pragma once

#include <algorithm>
#include <vector>

#include "analysis/sample/peers.h"

namespace laggard::analysis {

struct ShareFrom {
  uint64_t first_step = 0;
  double share = 1;
};

struct Workers {
  std::vector<size_t> groups = {};  // Places in those that were given.
  size_t ranks = 0;
  double share = 1;  // Of all time there. Many others with a moment each can have much of it.
  std::vector<ShareFrom> shares =
      {};  // The same for each stretch of the run in which it is steady.
  // The region's mean over those that still ran, as a multiple of that over all.
  double over_all = 1;

  Load narrowed(const Load& of_all) const {
    return {of_all.max_ns, std::min(of_all.mean_ns * over_all, of_all.max_ns)};
  }
};

// Their places in `groups`.
std::vector<size_t> groups_in(const Sample& sample, const std::vector<Peers>& groups,
                              size_t column);
Workers workers_in(const query::Trace& trace, const Series& series, const Sample& sample,
                   const std::vector<Peers>& groups, size_t column);

}  // namespace laggard::analysis
