// The search for the next set of ranks that stands out in some regions at some times. Uses all
// workers.
#pragma once

#include <optional>

#include "analysis/causes/replay.h"
#include "analysis/causes/who.h"

namespace laggard::analysis {

struct Candidate {
  size_t group = 0;
  Where where;  // Where it was seen. It may be in other regions too.
  Who who;
  When when;
  double excess_ns = 0;  // Of one of its ranks, over the whole run.
};

// The one that explains most of what is left in the replay, if any is worth taking away.
std::optional<Candidate> find_candidate(const Replay& replay);

}  // namespace laggard::analysis
