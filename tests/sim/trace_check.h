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
  uint64_t known_partners = 0;  // Of the ranks that stated some.
  uint64_t unknown_partners = 0;

  TraceCounts& operator+=(const TraceCounts& other);
};

// What the faults did. They may excuse a gap or a poor schedule, but never a wrong value.
struct Faults {
  Time ended_at{};
  bool moved_clocks = false;
  bool held_messages = false;
  // The run's clock starts anew if all who knew it are gone.
  bool reset_run_clock = false;
  // Only agents and aggregators keep the run's clock. A jump of theirs parts it from the calendars.
  Time run_clock_jumped_at = Time::max();
};

// Throws Violation if a promise is broken.
TraceCounts check_trace(const std::string& bytes, const Scenario& scenario,
                        const Application& application, const Faults& faults);

}  // namespace laggard::sim
