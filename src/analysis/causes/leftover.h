// The imbalance that is in no finding, and what patterns it has all the same. Nothing is said to
// have no pattern before it has been examined here. Uses all workers.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

struct Leftover {
  double ns = 0;
  // So much of it lies on the same ranks all the time, comes at even intervals, and stays on ranks
  // for some steps before it moves on. Each is zero unless it is a good part of the whole.
  double lasting_ns = 0;
  double periodic_ns = 0;
  double moving_ns = 0;

  Leftover& operator+=(const Leftover& other);
  // With its parts cut down in proportion.
  Leftover at_most(double top_ns) const;
};

// Of the replay's sums, from which the causes have been taken.
Leftover examine_leftover(const Replay& replay);

}  // namespace laggard::analysis
