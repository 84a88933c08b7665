// Learns from the waits how a program synchronises. A phase is a set of regions after which all
// ranks wait for the slowest, so that a step takes the sum of its phases' slowest times, and some
// communication. Uses all workers.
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
  // Those that take up the slack: waits as a rule, but also work with waiting hidden in it.
  std::vector<size_t> slack;

  std::vector<size_t> pace_columns() const { return flattened(columns); }
  size_t phase_of(size_t column) const;
};

// With all the pace-setting columns in one phase.
Phases find_roles(const query::Trace& trace, const Series& series, const Sample& sample,
                  const Peers& largest_group);

// Splits that phase in the way that best explains how long each step took.
void split_phases(const Series& series, const Sample& sample, Phases& phases);

// The sum of each slack column's shortest time. No more than this can be communication.
double least_slack_ns(const Sample& sample, size_t plane, const std::vector<Peers>& groups,
                      const Phases& phases);

// By how much a wait's total grows, or falls, from each rank to the next, as it does in a queue.
// Zero unless it does so evenly.
double growth_by_rank_ns(const Sample& sample, size_t wait);

}  // namespace laggard::analysis
