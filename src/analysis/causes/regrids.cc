#include "analysis/causes/regrids.h"

#include <algorithm>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// A regrid brings this many times the usual number of new ranks into the ten slowest.
constexpr double kNewcomers = 1.5;
constexpr size_t kLeastRegrids = 3;

}  // namespace

void find_regrid(const Series& series, Finding& finding) {
  if (finding.kind != Kind::kGrowsToRegrid && finding.kind != Kind::kMovingLoad) return;
  const std::vector<Moment>& moments = series.moments;
  if (moments.size() != series.saved_steps)
    return;  // A wider window hides how often a region runs.
  // New load shows in the regrid's own step or in the next, so each change spans two.
  std::vector<double> changes(moments.size());
  for (size_t i = 1; i + 1 < moments.size(); ++i)
    changes[i] = newcomers(moments[i - 1], moments[i + 1]);
  double most = kNewcomers * median(changes) + 1;
  for (size_t column = 0; column < series.regions.size(); ++column) {
    std::vector<uint32_t> runs;
    for (uint32_t i = 0; i < moments.size(); ++i) {
      if (series.load_of(i, column).max_ns > 0) runs.push_back(i);
    }
    if (runs.size() < kLeastRegrids || 2 * runs.size() > moments.size()) continue;
    const auto period =
        static_cast<uint64_t>(std::lround((runs.back() - runs.front()) / (runs.size() - 1.0)));
    const bool fits = finding.kind == Kind::kGrowsToRegrid ? period == finding.period
                                                           : median(pick(changes, runs)) > most;
    if (!fits) continue;
    most = median(pick(changes, runs));
    finding.regrid_column = column;
    finding.period = period;
  }
}

std::optional<When> find_growth(const Series& series) {
  std::vector<double> over_mean;
  std::vector<uint64_t> steps;
  for (const Moment& moment : series.moments) {
    over_mean.push_back(moment.work.over_mean());
    steps.push_back(moment.steps.first);
  }
  return find_sawtooth(over_mean, steps);
}

}  // namespace laggard::analysis
