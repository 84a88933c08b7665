// The one order statistic. The codec's format depends on how it rounds. A pure function.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace laggard {

// The value that `share` of the others lie below, rounded down. Zero for no values.
template <typename Value>
Value quantile(std::vector<Value> values, double share) {
  if (values.empty()) return {};
  const auto at = values.begin() + static_cast<ptrdiff_t>(share * (values.size() - 1));
  std::nth_element(values.begin(), at, values.end());
  return *at;
}

}  // namespace laggard
