// Who fell behind, where and when, and what fixing it would save: the figures of `laggard report`.
// The trace must outlive a report. Making one uses all workers.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <string>
#include <vector>

#include "analysis/causes/culprits.h"
#include "analysis/causes/excess.h"
#include "analysis/causes/explanation.h"
#include "analysis/sample/workers.h"
#include "analysis/series/series.h"
#include "analysis/series/timeline.h"
#include "analysis/stalls/stragglers.h"
#include "analysis/wording/document.h"

namespace laggard::analysis {

// The figures of ranks that do the same job, from decoded values.
struct GroupLoad {
  std::string name;
  std::vector<uint32_t> ranks;
  Load work;
};

// The busiest of the groups that a report of one leaves out.
struct OtherGroup {
  std::string name;
  Saving room;  // By how much the run can get shorter before that group sets its pace.
};

// The selection's steps and group narrow everything. Its regions and ranks narrow the tables;
// totals and findings stay those of all.
struct Report {
  // `tell_totals` gets the exact sums before any value is decoded, unless the report is of a group.
  Report(const query::Trace& trace, const query::Selection& selection, const Effort& effort = {},
         const std::function<void(const Series& totals)>& tell_totals = {});

  // Of one of `ranks`. With stored sums, only the first kStoredRows have one.
  std::optional<Excess> excess_of(const Culprit& rank) const;
  double core_hours_lost() const { return series.work.imbalance_ns() * cores / 3.6e12; }
  double share_of_run(double recorded_ns) const {
    return clock_share * recorded_ns / series.wall_ns;
  }
  uint64_t gap_steps() const { return series.steps.count - series.saved_steps; }

  const query::Trace& trace;
  std::optional<size_t> group;
  query::RankGrid grid;
  uint32_t rank_count = 0;
  uint64_t cores = 0;  // One for each thread of those ranks.
  Series series;       // Its wall time also holds a hang after the last step.
  // Without a clock: what the exact sums show of the wall time, if the run may have been longer.
  std::optional<double> least_wall_ns;
  double left_out_ns = 0;  // The longest that a rank went on after its last step, if it is no hang.
  double added_ns = 0;     // What the last step holds, if it took no time on the clock.
  size_t decoded_moments = 0;  // In which causes were sought.
  bool searched_whole = true;
  double clock_share = 1;  // Of the recorded time, where regions overlap and so hold more.
  std::vector<size_t> doubled_waits;  // Or else the waits whose time is in work regions too.

  // These are of all parts together, but for the remedies, which are those of the longest.
  std::vector<Part> parts;
  Account account;
  std::vector<Finding> findings;  // In the order in which to fix them.
  Leftover leftover;
  std::optional<Remedies> remedies;
  std::vector<GroupLoad> groups;
  std::optional<OtherGroup> other_group;
  std::vector<size_t> hiding_columns;  // Work regions in which ranks wait for each other.

  std::vector<Load> loads;             // By column, among the groups that work there.
  std::vector<size_t> working_ranks;   // By column: how many those groups have.
  std::vector<double> working_shares;  // And their share of all time there.
  std::vector<size_t> columns;         // The work regions that ran, the costliest first.
  // By column: those groups' places in `groups`.
  std::vector<std::vector<size_t>> working_groups;
  std::vector<std::vector<ShareFrom>> shares_by_stretch;  // By column, if some groups do not work.
  Timeline timeline;
  std::optional<Change> change;
  std::vector<Culprit> ranks;
  std::vector<Culprit> hosts;
  std::vector<std::optional<Excess>> excesses;  // Of the first ranks, if they were stored.
  Stragglers stragglers;
  uint64_t unbalanced_calls = 0;  // In the blocks that hold the selected steps.
};

// A few whole lines for a terminal: what to do, where the time went, and the first findings.
// `words` name the trace on a command line. Without them no command is given.
std::string short_answer(const query::Trace& trace, std::string_view words = {});

// A few lines of what the exact sums show by themselves, for a reader who must wait for the rest.
std::string exact_answer(const query::Trace& trace, const Series& totals);

// `name` is what the user called the trace, and `rows` the length of its tables.
Document to_document(const Report& report, std::string_view name, size_t rows,
                     std::string_view words = {});
// The same for one screen, with one saving for a cause and only the caveats that matter.
Document to_brief_document(const Report& report, std::string_view name,
                           std::string_view words = {});
nlohmann::ordered_json to_json(const Report& report);

// One page with no scripts, which loads nothing.
std::string to_html(const Document& document, const Report& report);

}  // namespace laggard::analysis
