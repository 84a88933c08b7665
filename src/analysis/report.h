// Who fell behind, where and when: the figures of `laggard report`, and their wording. The trace
// must outlive a report. Making one uses all workers.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <string>
#include <vector>

#include "analysis/document.h"
#include "analysis/findings.h"
#include "analysis/stragglers.h"
#include "analysis/survey.h"
#include "analysis/trends.h"

namespace laggard::analysis {

// Its steps narrow everything. The selected regions and ranks narrow the tables; totals and
// findings stay those of all ranks and regions.
struct Report {
  Report(const query::Trace& trace, const query::Selection& selection);

  double core_hours_lost() const { return survey.work.imbalance_ns() * trace.ranks() / 3.6e12; }

  const query::Trace& trace;
  Survey survey;
  std::vector<size_t> columns;  // The work regions that ran, the costliest first.
  std::vector<Finding> findings;
  std::optional<Change> change;
  std::vector<Culprit> ranks;
  std::vector<Culprit> hosts;
  Stragglers stragglers;
  std::vector<query::Window> gaps;
  uint64_t gap_steps = 0;
  uint64_t unbalanced_calls = 0;  // In the blocks that hold the selected steps.
};

std::vector<size_t> costliest_columns(const query::Trace& trace, const Survey& survey);

// One or two sentences.
std::string describe(const Report& report, const Finding& finding);
// The episodes as a table with `most` rows at most.
Table episode_table(const query::Trace& trace, std::span<const Episode> episodes, size_t most);
// A sentence for each thing that the survey's steps lack.
std::vector<std::string> describe_gaps(const query::Trace& trace, const Survey& survey);

// A few whole lines for a terminal: where the time went, and the first findings.
std::string short_answer(const query::Trace& trace);

// `name` is what the user called the trace, and `rows` the length of its tables.
Document to_document(const Report& report, std::string_view name, size_t rows);
nlohmann::ordered_json to_json(const Report& report);

}  // namespace laggard::analysis
