#include "analysis/sample/ticks.h"

#include "analysis/causes/finding.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/sample.h"
#include "analysis/series/parts.h"

namespace laggard::analysis {
namespace {

// The mean work of a span that holds whole steps varies by less than this share.
constexpr double kSteady = 0.05;
// Fewer spans than this would not show when anything happened.
constexpr size_t kMostReach = 32;
// In a tick, where they were not counted.
constexpr double kSupposedWaits = 0.5;
// A stretch with fewer waits may be a part of one step.
constexpr double kWaitsInLull = 4;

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

void average_ticks(const Series& series, size_t reach, Sample& sample) {
  const size_t planes = sample.planes();
  const auto is_tick = [&](size_t plane) {
    return series.moments[sample.moment_of(plane)].by_clock;
  };
  for_each_plane(sample.columns(), [&](size_t column) {
    const auto lines = mapped(indexes(planes), [&](size_t of) {
      return std::vector(sample.line(of, column).begin(), sample.line(of, column).end());
    });
    for (const size_t plane : filtered(indexes(planes), is_tick)) {
      const auto near = filtered(
          indexes(plane - std::min(plane, reach), std::min(plane + reach + 1, planes)), is_tick);
      const std::span<float> line = sample.edit(plane, column);
      std::ranges::fill(line, 0.0F);
      for (const size_t of : near)
        std::ranges::transform(line, lines[of], line.begin(), std::plus{});
      for (float& ns : line) ns /= near.size();
    }
  });
}

double waits_a_tick(const query::Trace& trace, const Moment& moment) {
  const query::Block& block = trace.block(moment.block);
  uint64_t waits = 0;
  for (size_t region = 0; region < block.calls.size(); ++region)
    waits = std::max(waits, is_wait(trace, block.columns[region]) ? block.calls[region].fewest : 0);
  return waits == 0 ? kSupposedWaits : 1.0 * waits / block.steps().count;
}

double share_of_lulls(const query::Trace& trace, const Series& series, std::optional<size_t> column,
                      double lead) {
  double lulls_ns = 0;
  double wall_ns = 0;
  double waits = 0;
  double uneven_ns = 0;
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    if (!moment.by_clock || stands_still(moment.work, moment.recorded_ns, true)) continue;
    wall_ns += moment.wall_ns;
    waits += waits_a_tick(trace, moment) * moment.steps.count;
    uneven_ns += series.load_of(i, column).imbalance_ns();
    const bool is_calm = uneven_ns < lead * wall_ns;
    const bool is_long = wall_ns >= kLeastSpellNs && waits >= kWaitsInLull;
    if (is_calm && is_long) lulls_ns += wall_ns;
    if (!is_calm || is_long) wall_ns = waits = uneven_ns = 0;
  }
  return lulls_ns / series.wall_ns;
}

}  // namespace laggard::analysis
