// Where to decode a trace that is too large to search whole: the steps in which a region's slowest
// time rose more than its mean did, and the stored stalls do not say why. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

// What a block's lists show beyond its stalls.
struct BlockPeaks {
  struct Peak {
    float slowest_ns = 0;  // Of the ranks that have no stall there, in the window's mean step.
    float mean_ns = 0;
  };

  BlockPeaks() = default;
  BlockPeaks(const query::Trace& trace, const query::Block& block, const Summary& summary);

  std::vector<std::vector<Peak>> columns;  // One for each window. None for a wait.
  float work_ns = 0;                       // The mean rank's, in the mean step.
};

// `peaks` are those of consecutive blocks from `first_block`, and empty for an unreadable one. The
// result is whole blocks, the most promising first. Some may overlap.
std::vector<Range<size_t>> find_leads(const query::Trace& trace, size_t first_block,
                                      std::span<const BlockPeaks> peaks);

}  // namespace laggard::analysis
