// The schedule for the steps that are not settled yet: where a change between steps and ticks takes
// effect, and how long the ticks are. Pure functions.
#pragma once

#include <optional>

#include "model/schedule.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

// At a block's boundary.
struct Situation {
  const wire::Progress& progress;
  uint64_t settled = 0;
  uint64_t saved_through = 0;  // The steps from here to `settled` are gaps.
  int64_t elapsed_ns = 0;      // From the run's start until that step began.
  Schedule saved_schedule{};   // What cut the last settled step.
  uint32_t ranks = 0;
  std::optional<uint32_t> budget_level{};  // The least that the budget allows, if that has changed.
  bool run_is_over = false;
  bool gives_up_on_rows = false;  // So those of silent ranks are not worth waiting for.
  bool is_in_debt = false;        // One more block now would pass the budget's pace.
  bool is_hurrying = false;
};

struct Advice {
  std::optional<Schedule> change{};
  uint64_t save_below = UINT64_MAX;  // Later steps may yet be cut in another way.
  bool hurry = false;                // Those that are whole should be saved now.
  bool will_change = false;          // So the trace is not over, even if the run is.
};

Advice advise(const Schedule& schedule, const Situation& at);

}  // namespace laggard::tree
