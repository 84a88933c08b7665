// The searches only propose. This gate measures what a finding would say, before it is said, and a
// claim that fails gives way to a plainer one or to silence. Uses all workers.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// What the ranks' sums over the run show of a region's load.
struct Habit {
  bool lasts = false;  // Those that are heavy in the first half are so in the second too.
  bool moves = false;  // No one rank is nearly as far ahead as the slowest of each step are.
};

Habit habit_of(const Replay& replay, const Peers& peers, Where where);

// Keeps the moments at which the ranks of a path are about as heavy as any, and gives their
// figures.
void measure_path(const Replay& replay, const Peers& peers, Finding& finding);

// Leaves the causes that a reader gets: their ranks named, their figures measured, and their kinds
// no more than those bear out. All must have been put back.
void confirm(const Replay& replay, std::vector<Cause>& causes);

}  // namespace laggard::analysis
