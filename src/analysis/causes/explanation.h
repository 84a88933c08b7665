// Explains one part of a run by itself: how its ranks are coupled, where its time went, its causes,
// and the remedies. Uses all workers.
#pragma once

#include "analysis/causes/account.h"
#include "analysis/causes/leftover.h"
#include "analysis/causes/remedies.h"

namespace laggard::analysis {

// A stretch of the program's own, such as set-up, solve or output.
struct Part {
  StepRange steps;
  double wall_ns = 0;
  std::optional<size_t> column = {};  // Its largest work region.
  double horizon_steps = 1;
  size_t phases = 1;
  uint32_t stages = 1;  // Of its pipelines, if a schedule of so many gives the recorded waits.
};

struct Explanation {
  Part part;
  Account account;
  std::vector<Finding> findings = {};  // In the order in which to fix them.
  Leftover leftover = {};
  std::optional<Remedies> remedies = {};
  std::vector<size_t> hiding_columns = {};  // Work regions in which ranks wait for each other.
};

// The wait, or the work region, with the most time. Empty if none has any.
std::optional<size_t> largest_column(const query::Trace& trace, const Series& series, bool wait);

// For findings that cannot hide each other. They are merged by cost, each list in its own order.
void merge_findings(std::span<const Finding> more, std::vector<Finding>& findings);

Explanation explain(const Input& input);

}  // namespace laggard::analysis
