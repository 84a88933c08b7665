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

// Throws Violation if a promise is broken.
Outcome simulate(uint64_t seed, const Choices& chosen = {}, const Sabotage& sabotage = {});

// The same for a whole `laggard run`, whose supervisors place and replace the roles.
Outcome simulate_job(uint64_t seed, const Choices& chosen = {});

}  // namespace laggard::sim
