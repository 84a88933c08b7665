// Sorts a program's regions into phases. A phase is work that no wait interrupts. Uses all workers.
#pragma once

#include <vector>

#include "analysis/sample/peers.h"
#include "analysis/sample/sample.h"
#include "model/sequences.h"

namespace laggard::analysis {

struct Phases {
  // The columns of each phase. They are those that set the pace: work as a rule, but also a wait in
  // which some ranks are slow for no other's sake.
  std::vector<std::vector<size_t>> columns;
  // Those that take up the slack: waits as a rule, but also work with waiting hidden in it. A wait
  // is in both if its slow transfers were told from the rest of it.
  std::vector<size_t> slack;

  std::vector<size_t> pace_columns() const { return flattened(columns); }
  size_t phase_of(size_t column) const;
};

// Whether signals or debuggers stopped processes for long enough to matter.
bool was_any_stopped(const query::Trace& trace, const Series& series);

// With all the pace-setting columns in one phase.
Phases find_roles(const query::Trace& trace, const Series& series, const Sample& sample,
                  const Peers& largest_group);

// The split of some columns that best explains how long each step took, if a barrier ends each
// part.
std::vector<std::vector<size_t>> split_at_barriers(const Series& series, const Sample& sample,
                                                   const std::vector<size_t>& columns);

// The sum of each slack column's shortest time. No more than this can be communication.
double least_slack_ns(const Sample& sample, size_t plane, const std::vector<Peers>& groups,
                      const Phases& phases);

// By how much a wait's total grows, or falls, from each rank to the next, as it does in a queue.
// Zero unless it does so evenly.
double growth_by_rank_ns(const Sample& sample, size_t wait);

}  // namespace laggard::analysis
