// What one pass over all of a long run's lists shows: its totals, each block's, and the report's
// exact tables. They are stored beside the trace, so that later readers need not read the lists.
// Making them uses all workers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "analysis/causes/culprits.h"
#include "analysis/causes/excess.h"
#include "analysis/sample/choice.h"
#include "analysis/series/timeline.h"
#include "query/selection.h"

namespace laggard::analysis {

// The tables are stored with so many rows.
inline constexpr size_t kStoredRows = 20;
inline constexpr size_t kStoredEpisodes = 200;

// Of some steps together, as in a Moment.
struct Totals {
  double steps = 0;
  Load work = {};
  double recorded_ns = 0;
  double wall_ns = 0;

  static Totals of(const Moment& moment) {
    return {static_cast<double>(moment.steps.count), moment.work, moment.recorded_ns,
            moment.wall_ns};
  }
  Totals& operator+=(const Totals& other);
};

struct BlockSums {
  Totals totals;
  double longest_ns = 0;  // Of its steps.

  // Of one of a moment's steps: by the clock, the mean rank's sum or the most work.
  static double length_ns(const Moment& of) {
    return std::max({of.wall_ns, of.recorded_ns, of.work.max_ns}) /
           static_cast<double>(of.steps.count);
  }
};

// The report's tables that rest on the lists alone.
struct Tables {
  Timeline timeline;
  std::optional<Change> change;
  std::vector<Culprit> ranks;
  std::vector<Culprit> hosts;
};

Tables draw_up_tables(const query::Trace& trace, const Series& series);

struct RunSums {
  Series totals;                  // It has no moments.
  std::vector<BlockSums> blocks;  // For each of the trace's.
  // Whether one account fits all its steps. It does not with ticks, a hang, ranks that left early,
  // steps without lists, or regions that hold more time than the clock.
  bool is_plain = false;
  Tables tables;                                // The culprits have no moments.
  std::vector<std::optional<Excess>> excesses;  // Of the first ranks.
  Stragglers stalls;                            // The worst, without spells.
};

// Whether those steps have too many lists to read each time, or to search for stalls at once.
bool is_long(const query::Trace& trace, StepRange steps, const Effort& effort);
// Whether the selection is long, and all of the trace.
bool rests_on_sums(const query::Trace& trace, const query::Selection& selection,
                   const Effort& effort);

struct SumsAtHand {
  RunSums sums;
  std::optional<Series> series;  // All of it, if the sums have just been made.
  std::string problem;           // Why they could not be stored then.
};

// The stored ones, or else new ones, which it tries to store.
SumsAtHand sums_of(const query::Trace& trace);

// As find_stragglers(), for a caller that wants only the worst so many.
Stragglers find_worst_stalls(const query::Trace& trace, const query::Selection& selection,
                             size_t count);

}  // namespace laggard::analysis
