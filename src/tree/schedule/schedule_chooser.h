// The schedule for the steps that are not settled yet: where a change between steps and ticks takes
// effect, and how long the ticks are. Pure functions.
#pragma once

#include <optional>

#include "model/limits.h"
#include "model/schedule.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

// At a block's boundary.
struct Situation {
  const wire::Progress& progress;
  uint64_t settled = 0;
  uint64_t saved_through = 0;  // The steps from here to `settled` are gaps.
  int64_t elapsed_ns = 0;      // From the run's start until that step began.
  int64_t gap_reaches_ns = 0;  // As in the ledger.
  Schedule saved_schedule{};   // What cut the last settled step.
  uint32_t ranks = 0;
  uint64_t most_whole = 0;                          // The end of the steps that have been whole.
  uint64_t held_steps = uint64_t{2} * kBlockSteps;  // A leaf takes so many past the settled ones.
  std::optional<uint32_t> budget_level{};  // The least that the budget allows, if that has changed.
  bool run_is_over = false;
  bool gives_up_on_rows = false;  // So those of silent ranks are not worth waiting for.
  bool has_waited_out = false;    // Next comes a gap, or the end without some ranks.
  bool is_in_debt = false;        // One more block now would pass the budget's pace.
  bool is_hurrying = false;
  bool copies_may_go = false;      // The aggregators may soon be gone.
  bool host_is_gone = false;       // It is proven so, and what it sent has yet to be saved.
  bool tracer_stops = false;       // Both an aggregator and an agent do.
  bool owes_ticks = false;         // The run had turned to them before it fell back.
  std::optional<Mark> way_back{};  // As in the last advice.
};

struct Advice {
  std::optional<Schedule> change{};
  uint64_t save_below = UINT64_MAX;  // Later steps may yet be cut in another way.
  bool hurry = false;                // Those that are whole should be saved now.
  bool will_change = false;          // So the trace is not over, even if the run is.
  bool only_whole = false;           // A block must end before its first gap.
  // A return to steps is under way. No process had ended more than so many before that time.
  std::optional<Mark> way_back{};
};

Advice advise(const Schedule& schedule, const Situation& at);

// While the run waits for a step that may never come, its hosts have no rows to send. If that has
// gone on for seconds: the ticks by which the leaves should keep copies meanwhile.
std::optional<Schedule> standby_ticks(const Schedule& schedule, const Situation& at);

}  // namespace laggard::tree
