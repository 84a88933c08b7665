// The ranks whose groups work in each region, as a report found them. Like the report's table, the
// page sets a region's slowest process against their mean. Immutable.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <map>
#include <string>
#include <vector>

#include "query/trace.h"

namespace laggard::view {

class Workers {
 public:
  explicit Workers(const nlohmann::json& report);

  // Null if all ranks work there.
  const std::vector<RankRange>* in(const query::Trace& trace, size_t column) const;
  // Theirs of all time in a region that has such ranks, around that step.
  double share_in(const query::Trace& trace, size_t column, uint64_t step) const;
  // Whether no share changes within those steps.
  bool are_steady_in(StepRange steps) const;
  size_t bytes() const;

 private:
  std::vector<std::vector<RankRange>> teams_;
  std::map<std::string, size_t> team_of_region_;
  std::map<std::string, std::map<uint64_t, double>> shares_of_region_;  // By their first steps.
};

}  // namespace laggard::view
