// Finds hosts whose network link is slow, without knowing who waits for whom. It runs before the
// partners are learned, since a slow link makes the true partners fit worse than wrong ones. Pure
// functions that use all workers.
#pragma once

#include <vector>

#include "analysis/waits/following.h"

namespace laggard::analysis {

struct SlowLinks {
  std::vector<SlowTransfers> transfers;
  // The input's values, with those transfers moved from their waits to the work that comes next.
  Sample as_work;
};

// A hidden link keeps nobody waiting, since some other rank's work takes longer still.
enum class Hidden : bool { kLeftOut, kIncluded };

// The `meetings` are those of a step, in their order.
SlowLinks find_slow_links(const Input& input, const std::vector<Meeting>& meetings,
                          Hidden hidden = Hidden::kLeftOut);

// Of the transfers that a model needs to give the recorded waits, those that show without it. If
// the model `is_exact` to within decoding, its word is enough for a whole host.
std::vector<SlowTransfers> borne_out(const Input& input, std::vector<SlowTransfers> all,
                                     bool is_exact);

}  // namespace laggard::analysis
