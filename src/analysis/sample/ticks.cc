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
// The two ends of one part of a step can make up a stretch of fewer ticks.
constexpr double kTicksInLull = 3;

// Consecutive ticks in which some rank is ahead in a region, or none is.
struct Stretch {
  bool is_calm = false;
  double ticks = 0;
  double wall_ns = 0;
  double waits = 0;
  double uneven_ns = 0;
  double peers_ticks = 0;  // The time in the region of the ranks that are not slow.
};

std::vector<Stretch> stretches_of(const query::Trace& trace, const Series& series,
                                  std::optional<size_t> column, double lead, double others) {
  std::vector<Stretch> all(1);
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    if (!moment.by_clock || stands_still(moment.work, moment.recorded_ns, true)) continue;
    const Load load = series.load_of(i, column);
    // Noise does not end a lull, unless it is far above the lead.
    const bool stays_calm = all.back().is_calm && all.back().uneven_ns + load.imbalance_ns() <
                                                      lead * (all.back().wall_ns + moment.wall_ns);
    const bool is_calm = load.imbalance_ns() < (stays_calm ? 2 : 1) * lead * moment.wall_ns;
    if (is_calm != all.back().is_calm) all.push_back({is_calm});
    Stretch& last = all.back();
    last.ticks += moment.steps.count;
    last.wall_ns += moment.wall_ns;
    last.waits += waits_a_tick(trace, moment) * moment.steps.count;
    last.uneven_ns += load.imbalance_ns();
    last.peers_ticks += moment.steps.count *
                        std::max(load.max_ns - load.imbalance_ns() / others, 0.0) /
                        (moment.wall_ns + 1);
  }
  return all;
}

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
    const auto ticks = filtered(indexes(planes), is_tick);
    const auto lines = mapped(ticks, [&](size_t of) {
      return std::vector(sample.line(of, column).begin(), sample.line(of, column).end());
    });
    std::vector<double> sums(sample.ranks());
    for (size_t first = 0, end = 0; const size_t plane : ticks) {
      for (; end < ticks.size() && ticks[end] <= plane + reach; ++end)
        std::ranges::transform(sums, lines[end], sums.begin(), std::plus{});
      for (; ticks[first] + reach < plane; ++first)
        std::ranges::transform(sums, lines[first], sums.begin(), std::minus{});
      std::ranges::transform(sums, sample.edit(plane, column).begin(), [&](double ns) {
        return static_cast<float>(std::max(ns, 0.0) / (end - first));
      });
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
                      double lead, double others) {
  const std::vector<Stretch> all = stretches_of(trace, series, column, lead, others);
  const double usual_share =
      (column ? series.regions[*column] : series.work).mean_ns / series.wall_ns;
  return sum_over(all.size(),
                  [&](size_t i) {
                    const Stretch& of = all[i];
                    const bool is_long = of.wall_ns >= kLeastSpellNs && of.waits >= kWaitsInLull;
                    // Within one step, the peers are done with the region when the slow ranks go on
                    // alone.
                    const bool follows_steps = i > 0 && all[i - 1].peers_ticks > kTicksInLull &&
                                               of.ticks >= kTicksInLull &&
                                               of.peers_ticks >= usual_share * of.ticks;
                    return of.is_calm && (is_long || follows_steps) ? of.wall_ns : 0;
                  }) /
         series.wall_ns;
}

}  // namespace laggard::analysis
