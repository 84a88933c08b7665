// One whole run from one seed: faults, healing, and every check.
#pragma once

#include <functional>

#include "sim/deployment.h"
#include "sim/trace_check.h"

namespace laggard::sim {

struct Outcome {
  TraceCounts counts;
  uint64_t digest = 0;    // Of every message and its time.
  Time longest_outage{};  // Of saving, in a run with one fault.
};

// For the tests that show that the checkers notice a broken promise.
struct Sabotage {
  std::function<void(Deployment&)> at_start;
  std::function<void(Deployment&)> before_checks;
};

// Unless a user sets a deadline, silent hosts are waited for while the rings last.
enum class Deadline { kSet, kNone };

// Throws Violation if a promise is broken. `verbose` logs every fault and what the nodes log.
Outcome simulate(uint64_t seed, bool verbose = false, const Sabotage& sabotage = {},
                 Deadline deadline = Deadline::kSet);

// The same with real recorders, in a program whose steps the clock must sometimes stand in for.
// A `rough` one also has late ranks and agents, ranks without steps or ticks, slow disks and links,
// and so gaps.
Outcome simulate_timed(uint64_t seed, bool verbose, bool rough = false,
                       Deadline deadline = Deadline::kSet);

// The same for a whole `laggard run`, whose supervisors place and replace the roles.
Outcome simulate_job(uint64_t seed, bool verbose);

}  // namespace laggard::sim
