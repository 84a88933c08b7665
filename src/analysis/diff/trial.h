// The answer of `laggard diff`: one or more runs before a change against one or more after it.
// Plain data; making one uses all workers.
#pragma once

#include "analysis/diff/scaling.h"
#include "analysis/diff/spread.h"

namespace laggard::analysis {

struct Trial {
  Comparison middle;  // Of the run with the median time on each side.
  std::string_view verdict;
  bool by_step = false;
  std::array<std::vector<std::string>, 2> names = {};
  std::array<std::vector<double>, 2> ns = {};            // Each run's total, or its average step.
  std::optional<Spread> spread = {};                     // Empty with one run a side.
  std::optional<Scaling> scaling = {};                   // Empty if the sizes are the same.
  std::vector<std::vector<Unreadable>> unreadable = {};  // For each run of A, and then of B.
  // The steps of each side's shortest run. Zero if some run has ticks.
  std::array<uint64_t, 2> fewest_steps = {};

  // Of B over A, as a share.
  double change() const {
    return spread ? spread->change() : ns[1][0] / std::max(ns[0][0], 1.0) - 1;
  }
};

// Throws Error if a run has no saved step, or if the runs of one side are not alike.
Trial judge(const std::array<std::vector<ComparedRun>, 2>& sides,
            std::optional<Scaling::Kind> scaling = {}, double plain_change = kPlainChange);

Document to_document(const Trial& trial, size_t rows);
nlohmann::ordered_json to_json(const Trial& trial);

}  // namespace laggard::analysis
