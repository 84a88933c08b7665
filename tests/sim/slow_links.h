// Links that are thin or lose packets, and what the tree must make of them.
#pragma once

#include <set>

#include "sim/simulation.h"
#include "tree/wire/plan.h"

namespace laggard::sim {

// Overhears a run's plans, and its questions about links.
class PlanWatch {
 public:
  explicit PlanWatch(Deployment& deployment);

  bool has_nodes(uint32_t aggregator) const {
    return plan.has_tree() && plan.has_nodes(aggregator);
  }

  tree::Plan plan;
  std::set<uint32_t> ever_slow;
  int returns = 0;    // Of an aggregator that the plan before called slow, to a tile.
  int failovers = 0;  // Since the tree was first built.
  std::set<uint64_t> questions;
};

// Amid a storm of other faults, the links of any machines are slow for a while.
void start_slow_links(Deployment& deployment);

// In a calm run, the link of one aggregator that has work is slow for twice as long as the rings
// last. No step may be lost, no other aggregator may be called slow, and that one must stay away.
// In some seeds all aggregators' links are slow instead, and then none may be called so.
Outcome simulate_slow_link(uint64_t seed, const Choices& chosen, const Sabotage& sabotage = {});

}  // namespace laggard::sim
