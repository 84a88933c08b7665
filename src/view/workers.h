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
  // Theirs of all time in a region that has such ranks, over the whole run.
  double share_in(const query::Trace& trace, size_t column) const;
  size_t bytes() const;

 private:
  std::vector<std::vector<RankRange>> teams_;
  std::map<std::string, size_t> team_of_region_;
  std::map<std::string, double> share_of_region_;
};

}  // namespace laggard::view
