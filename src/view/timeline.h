// Step length, waiting and imbalance over time, from the sums and lists. In the bins, a
// widened window that kept no step lists counts as that many equal steps. Callable from several
// threads at once.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "view/bins.h"
#include "view/library.h"
#include "view/workers.h"

namespace laggard::view {

// Imbalance is the slowest process's time minus the mean, in one step.
struct TimelineBin {
  uint64_t first_step = 0;
  uint64_t saved_steps = 0;
  uint64_t gap_steps = 0;  // With those that cannot be read.
  // These are among the saved.
  uint64_t widened_steps = 0;
  uint64_t work_steps = 0;  // Widened, but with each step's work kept.
  uint64_t unlisted_steps = 0;
  uint64_t loosened_steps = 0;
  uint64_t clock_steps = 0;
  // From the run's start to the start of the first saved step, and to the end of the last.
  int64_t first_ns = 0;
  int64_t end_ns = 0;
  // Averages over the saved steps.
  double mean_ns = 0;
  double imbalance_ns = 0;
  double waits_ns = 0;
  double length_ns = 0;  // By the wall clock, or the series and the waits if they are longer.
  // The largest among them.
  double slowest_ns = 0;
  double longest_ns = 0;
  double worst_imbalance_ns = 0;
  uint64_t worst_step = 0;
};

struct BinnedTimeline {
  std::vector<TimelineBin> bins;
  StepRange steps;  // Those in view, and the rest of any window that cannot be split.
  uint64_t saved_steps = 0;
  Totals totals;         // Over those.
  bool exact = true;     // Else steps lack lists, and imbalance is a lower bound.
  bool decoded = false;  // The figures are from decoded values, and so only within their bounds.
  std::string problem;   // Why some steps cannot be read.
  // By column, for regions in which only some groups work. Else there are no ranks.
  struct Among {
    uint32_t ranks = 0;
    double mean_ns = 0;
  };
  std::vector<Among> among_workers;
};

BinnedTimeline make_timeline(const query::Trace& trace, Library& library, Series series,
                             const StepBins& across, Scope scope = kAllRanks,
                             const Workers* workers = nullptr);

}  // namespace laggard::view
