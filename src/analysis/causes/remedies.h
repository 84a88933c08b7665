// What a partitioner could do about a run's imbalance, whatever its causes. Uses all workers.
#pragma once

#include "analysis/causes/regrids.h"
#include "analysis/sample/replay.h"

namespace laggard::analysis {

struct Interval {
  uint64_t steps = 0;
  double saved_ns =
      0;  // Against the run as it was, and less the rebalances' cost if that is known.
};

struct Remedies {
  StepRange steps;
  uint64_t saved_steps = 0;
  double uneven_ns = 0;                  // Saved if every phase were even within each group.
  Saving weights = {};                   // Of the best fixed weights.
  std::optional<Saving> spot = {};       // The same, if the load that moves is too small to be cut.
  double unsavable_ns = 0;               // Changes faster than any partition can follow.
  std::vector<Interval> intervals = {};  // Of rebalancing, the shortest first.
  std::optional<Interval> advice = {};   // Empty if none is worth its trouble.
  Saving advised = {};                   // What that would save.
  Regrids rebalances = {};               // The program's own, if it has any.

  void scale_savings(double factor) {
    uneven_ns *= factor;
    unsavable_ns *= factor;
    weights = weights.times(factor);
    advised = advised.times(factor);
    if (spot) spot = spot->times(factor);
    for (Interval& interval : intervals) interval.saved_ns *= factor;
  }
};

// The causes must have been put back, but for turns. Unless one shows that load moves, what changes
// may be noise, and rebalancing is advised only if it saves much, and most of that.
Remedies price_remedies(const Replay& replay, const Regrids& regrids,
                        std::span<const Cause> causes);

}  // namespace laggard::analysis
