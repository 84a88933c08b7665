// Tells from the counts whether a finding's ranks have more work, or are slower for each unit of
// it. Uses all workers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "analysis/causes/finding.h"
#include "analysis/costs/cost_model.h"
#include "analysis/waits/following.h"

namespace laggard::analysis {

// All that the counts show without knowing the findings, so that it can be made beside them. The
// input must outlive it.
class Reasons {
 public:
  explicit Reasons(const Input& input);

  // Gives a reason to each finding for which the counts show one. Also adds the ranks for which
  // only the counts show one: parts of a finding, and those that other causes or a balancer hide.
  void add_to(std::vector<Finding>& findings) const;

 private:
  std::optional<CountSample> counts_;
  std::vector<std::vector<Cost>> costs_;  // By group and column. Empty if no count could be read.
  std::vector<SlowTransfers> transfers_;
  bool knows_partners_ = false;
};

// Such as "had 1.50 times the cells, at the same 190 ns each". The reason must have a count and
// ranks.
std::string units_text(const query::Trace& trace, const Reason& reason);
// What goes before those words, if they rest on a guess.
std::string proviso_text(const query::Trace& trace, const Reason& reason);
// That of a finding which has nothing but its reason.
std::string_view title_of(const Reason& reason);
// With a space before it. Empty if there are no figures to give.
std::string reason_sentence(const query::Trace& trace, const Finding& finding);

}  // namespace laggard::analysis
