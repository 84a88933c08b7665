// The searches for causes, in the order in which they run. Each takes what it finds out of the
// replay, so that the next sees what is left. They use all workers.
#pragma once

#include <vector>

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// Ranks that could not run, as the scheduler counted.
std::vector<Cause> take_interference(Replay& replay);

// Steps, spells and drifts in which all ranks were slower. These need no pricing. `known` are the
// causes so far, whose steps are left alone.
std::vector<Finding> take_long_steps(Replay& replay, std::span<const Cause> known);
std::vector<Finding> find_slowdowns(const Replay& replay, std::span<const Cause> known);

// Sets of ranks that stand out from their peers in some regions at some times, the largest first.
void take_slow_ranks(Replay& replay, std::vector<Cause>& causes);

// A group that the others wait for.
std::optional<Cause> take_slow_group(Replay& replay, std::span<const Cause> known);

// Joins those that a reader would take for one, such as two fits of the same ranks.
void join_causes(const Replay& replay, std::vector<Cause>& causes);

// The findings in the order in which to fix them. Those that would save too little are put back,
// and the rest stay taken away.
std::vector<Finding> price(Replay& replay, std::vector<Cause> causes);

// The imbalance that no cause explains.
struct Remainder {
  std::vector<Finding> findings;  // What can be said of it, if it is large.
  double unexplained_ns = 0;      // What those leave.
};

// `stalls` is what the episodes that no cause explains would cost by themselves.
Remainder describe_remainder(const Replay& replay, std::optional<Finding> stalls);

// What to call some ranks' excess.
Finding::Kind kind_of(const Replay& replay, const Finding& finding);

// The column that has most of these times, if one has.
std::optional<size_t> main_column(std::span<const double> ns_by_column);

}  // namespace laggard::analysis
