#include "analysis/wording/places.h"

#include <algorithm>

#include "model/text.h"

namespace laggard::analysis {

bool may_lie_inside(const query::Trace& trace, size_t column, double ns) {
  const Region& region = trace.regions()[column];
  const auto is_work_inside = [&](const Region& of) {
    return of.parent == region.name && of.kind == RegionKind::kWork;
  };
  return region.is_sampled_work() && ns <= static_cast<double>(region.sampling_error_ns) &&
         std::ranges::any_of(trace.regions(), is_work_inside);
}

std::string place_of(const query::Trace& trace, size_t column, double ns) {
  return (may_lie_inside(trace, column, ns) ? "somewhere inside " : "") +
         printable(trace.regions()[column].name);
}

}  // namespace laggard::analysis
