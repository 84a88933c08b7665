#include "analysis/sample/ticks.h"

#include "analysis/patterns/statistics.h"
#include "analysis/sample/sample.h"

namespace laggard::analysis {
namespace {

// The mean work of a span that holds whole steps varies by less than this share.
constexpr double kSteady = 0.05;
// Fewer spans than this would not show when anything happened.
constexpr size_t kMostReach = 32;

}  // namespace

size_t reach_of_steps(const Series& series, std::span<const double> weights) {
  std::vector<double> busy;
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    if (moment.by_clock && weights[i] > 0)
      busy.push_back(moment.work.mean_ns / std::max(moment.wall_ns, 1.0));
  }
  size_t reach = 0;
  for (; reach < kMostReach && busy.size() >= kFewestPlanes * (4 * reach + 3);
       reach = 2 * reach + 1) {
    std::vector<double> changes;
    const size_t width = 2 * reach + 1;
    for (size_t first = width; first + width <= busy.size(); first += width) {
      changes.push_back(std::abs(mean(std::span(busy).subspan(first, width)) -
                                 mean(std::span(busy).subspan(first - width, width))));
    }
    if (quantile(changes, 0.75) < kSteady * mean(busy)) break;
  }
  return reach;
}

}  // namespace laggard::analysis
