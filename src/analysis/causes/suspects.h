// Where to look for causes: the ranks that set the pace of a replay's phases. Uses all workers.
#pragma once

#include <cstdint>
#include <vector>

#include "analysis/causes/replay.h"

namespace laggard::analysis {

struct Suspect {
  size_t group = 0;
  uint32_t rank = 0;
  size_t column = 0;  // Where it was furthest over its peers.
};

struct Suspects {
  std::vector<Suspect> ranks;
  // By group and plane: how far the slowest ranks lay over their peers, summed over the phases.
  std::vector<std::vector<double>> lead_ns;
};

Suspects find_suspects(const Replay& replay);

// What the quicker of some peers took. Unlike the median, it is not that of the slow ranks even if
// those are the majority.
double yardstick_ns(const Replay& replay, size_t plane, Where where, const Peers& peers);

}  // namespace laggard::analysis
