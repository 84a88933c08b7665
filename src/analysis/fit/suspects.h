// Where to look for the next term: the regions that a model leaves most uneven, and the ranks that
// lead in them. Uses all workers.
#pragma once

#include <cstdint>
#include <vector>

#include "analysis/fit/model.h"

namespace laggard::analysis {

struct Suspects {
  Where where;
  std::vector<uint32_t> ranks;
  std::vector<double> leads_ns;  // For each plane, how far the slowest rank lay over its peers.
  double lead_ns = 0;            // The same over the whole run.
};

// The first is for all regions together. There are none if nothing is left that could matter.
std::vector<Suspects> find_suspects(const Team& team, const Model& model);

}  // namespace laggard::analysis
