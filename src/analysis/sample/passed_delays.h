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

}  // namespace laggard::analysis
