// Checks a finished trace against what the application really did. It reads the trace as a user
// would, and works out every expected figure by itself.
#pragma once

#include <string>

#include "sim/application.h"

namespace laggard::sim {

struct TraceCounts {
  uint64_t saved_steps = 0;
  uint64_t widened_steps = 0;
  uint64_t work_steps = 0;  // Of those, or beside them, with the work of each single step.
  uint64_t gap_steps = 0;
  uint64_t clock_steps = 0;
  uint64_t changes_of_kind = 0;
};

// No two blocks list the same rank as leaving. Readers before release 1.3 would count it twice.
void check_departures(const std::string& bytes);

// Faults ended at `healed_at`. Throws Violation if a promise is broken.
TraceCounts check_trace(const std::string& bytes, const Scenario& scenario,
                        const Application& application, Time healed_at);

}  // namespace laggard::sim
