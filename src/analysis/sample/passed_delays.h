// In ticks, one rank's delays that pass from neighbour to neighbour. Each rank in turn then works
// while others wait, but only the source keeps its lead. A pure function.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

struct PassedDelays {
  uint32_t rank = 0;
  double lead_ns = 0;                 // Its work over the middle rank's, in the whole run.
  std::vector<uint32_t> planes = {};  // In which it gained that.
  std::vector<uint32_t> others = {};  // Some of its peers.

  // Over their mean, in those planes.
  double lead_in(const Replay& replay, Where where) const;
};

std::optional<PassedDelays> find_passed_delays(const Replay& replay);

// Stalls of several ranks, each of which passes through the others and dies down before the next.
// There is one for each stall, whose lead is that of its own planes. Empty unless they make most of
// the imbalance.
std::vector<PassedDelays> find_passed_stalls(const Replay& replay);

}  // namespace laggard::analysis
