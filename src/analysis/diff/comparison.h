// Did a change help? Compares the time that two runs took, and splits the difference among their
// regions, matched by name. docs/diff.md has the rules. Plain data; comparing uses all workers.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "analysis/diff/run_profile.h"
#include "analysis/wording/document.h"

namespace laggard::analysis {

// A time in run A and in run B.
struct TimeChange {
  std::array<double, 2> ns = {};
  double noise_ns = 0;   // A difference up to this is no change.
  double doubt_ns = 0;   // By so much more, the traces may not show the true one.
  double unseen_ns = 0;  // Time after the steps that one run may have, and the other not.

  double change_ns() const { return ns[1] - ns[0]; }
  // Of B against A: "faster", "slower", "same" or "unknown".
  std::string_view verdict() const;
};

struct RegionChange {
  Region region;
  // The mean process's time in the whole run. These add up to the total, with `outside`.
  std::array<double, 2> total_ns = {};
  // In an average saved step. Empty for a run that has no such region.
  std::array<std::optional<Load>, 2> step_loads = {};
  std::array<Load, 2> workers_loads = {};  // The same, among the groups that work there.
  // The regions inside it that only one run names, and that are counted with it.
  std::vector<std::string> included{};
  bool doubtful = false;  // Much of its change may be time that the other run calls otherwise.
  // By how much its change may be off, for samples and other names. Infinite if nobody knows.
  double error_ns = 0;

  double change_ns() const { return total_ns[1] - total_ns[0]; }
};

struct ComparedRun {
  const query::Trace& trace;
  query::Selection selection;
  std::string name;
};

struct Comparison {
  // Throws Error if either run has no saved step.
  Comparison(const ComparedRun& a, const ComparedRun& b);

  bool decided_by_step() const { return step && !by_totals; }
  // "unknown" if neither the totals nor the steps can be compared.
  std::string_view verdict() const {
    if (is_blind) return "unknown";
    return by_totals ? total.verdict() : step ? step->verdict() : "unknown";
  }
  bool ends_at_finishes() const { return runs[0].to_finish_ns && runs[1].to_finish_ns; }
  // Whether the totals rest on no estimate for gaps, widened windows or a group.
  bool exact() const;

  std::array<RunProfile, 2> runs;
  bool by_wall_clock = false;  // If not, the time is what the regions recorded.
  // A run that was cut short has no total worth comparing, and nor have ranges of other steps.
  bool by_totals = false;
  TimeChange total;
  TimeChange after_steps;    // The part of that from the last step to the last finish.
  bool by_busiest = false;   // It is the busiest rank's work, since single steps are unknown.
  bool is_blind = false;     // One run is known to have taken far longer than that.
  bool lacks_waits = false;  // It is that work in one run at least, since the sums are far less.
  // An average step. Empty unless a step means the same in both runs.
  std::optional<TimeChange> step;
  // The largest change first: of the mean process or, for work, of the slowest.
  std::vector<RegionChange> regions;
  TimeChange outside;  // Time in no region, and waiting that none recorded.
};

// The verdict and its figures, in a sentence or two.
std::string describe_verdict(const Comparison& comparison);
Document to_document(const Comparison& comparison, size_t rows);
nlohmann::ordered_json to_json(const Comparison& comparison);

}  // namespace laggard::analysis
