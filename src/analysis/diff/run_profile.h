// Where one run's time went, from its exact sums: what `diff` compares. Plain data; taking a
// profile uses all workers.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "analysis/series/coverage.h"
#include "analysis/series/load.h"
#include "analysis/series/wall.h"
#include "query/selection.h"
#include "query/trace.h"

namespace laggard::analysis {

// Less time after the last step is only the processes' way out.
inline constexpr double kWayOutNs = 100e6;

struct RunProfile {
  // Totals are over all ranks but the dead. The balance is among those that still ran, as in a
  // report.
  struct Sums {
    double mean_ns = 0;
    Load among_running = {};
    Load among_workers = among_running;  // Without the groups that have no work in a region.
    double tail_ns = 0;                  // The mean rank's, after its last step.

    Sums& operator+=(const Sums& other) {
      mean_ns += other.mean_ns;
      among_running += other.among_running;
      among_workers += other.among_workers;
      return *this;
    }
  };
  // A step, or a widened window that kept no lists for its steps.
  struct Row {
    StepRange steps;
    double clock_ns = 0;
    Sums all_regions{};  // Work and waits together. Only the means say anything.
    Sums work{};
    double doubt_ns = 0;  // Of `all_regions` among those that ran, if some left inside the window.

    double time_ns(WallSource source) const {
      return wall_ns(source, clock_ns, all_regions.among_running.mean_ns,
                     work.among_running.max_ns);
    }
  };

  // Throws Error if no selected step is saved.
  RunProfile(const query::Trace& trace, const query::Selection& selection, std::string name);

  uint64_t steps() const { return saved_steps + gap_steps; }
  bool outlasts(const RunProfile& other) const {
    return other.cut_short && other.covered.first == covered.first &&
           other.covered.end() < covered.end();
  }
  // Where either run lacks a clock, neither's is used.
  WallSource source(bool other_has_clock) const {
    if (has_wall_clock && other_has_clock) return WallSource::kClock;
    return has_waits ? WallSource::kSums : WallSource::kSupposed;
  }
  // A sum over the saved steps, with the gaps filled by their mean.
  double with_gaps(double ns) const { return ns / saved_steps * steps(); }
  // The mean process's time in the whole run.
  double total_ns(const Sums& of) const { return with_gaps(of.mean_ns) + of.tail_ns; }

  std::string name;
  std::string group;  // Empty if all ranks count.
  uint32_t ranks = 0;
  StepRange selected;
  StepRange covered;          // Those, with the rest of the windows that they lie in.
  Range<int64_t> covered_ns;  // When those ran. Empty if unknown.
  uint64_t saved_steps = 0;
  uint64_t gap_steps = 0;    // Unreadable ones too.
  int64_t label_stride = 0;  // By how much the label usually rises from one step to the next.
  bool has_wall_clock = false;
  bool has_waits = false;
  bool has_undecided = false;  // Such time is among the waits.
  bool counts_steps = true;    // If not, the clock cut some of them.
  bool reaches_end = false;
  bool cut_short = false;  // The selection reaches the end of a run that did not finish.
  bool coarse = false;     // Some rows are whole windows, whose slowest times are too low.
  bool decoded = false;    // The sums are a group's, and only within the error bounds.

  // These are summed over the saved steps.
  Sums work;
  std::vector<std::pair<Region, Sums>> regions;  // The selected ones that ran.
  std::set<std::string> folded;                  // Those whose times here are only lower bounds.
  Sums all_regions;                              // Work and waits together.
  double off_core_ns = 0;       // The mean time without a core or stopped, as far as it is known.
  double most_off_core_ns = 0;  // The same of the process that had most.
  std::vector<Row> rows;
  // The gaps whose length the wall clock knows.
  uint64_t timed_gap_steps = 0;
  double timed_gap_ns = 0;
  // From the end of the last step to that of the last tail, and to the last finish if the trace has
  // that. Both count only if the selection goes on for so long.
  double to_last_tail_ns = 0;
  std::optional<double> to_finish_ns;
  bool lists_all_tails = true;  // If not, the first of those is a guess.
  bool lacks_tails = false;     // Their sums are too low.
  double unlisted_tail_ns = 0;  // A group's longest tail may be longer by so much.
  // Whether other ranks went on after a group's last tail, so that it may have done so in no
  // region.
  bool may_end_untimed = false;
  double untimed_end_ns = 0;  // For how long, if no step or tail explains the last finish.
  double hung_ns = 0;         // Of a run that was cut short: a hang after its last step.

  std::vector<Unreadable> unreadable;
  std::vector<std::string> gaps;  // Those, and whatever else is missing, in words.
};

}  // namespace laggard::analysis
