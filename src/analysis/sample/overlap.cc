#include "analysis/sample/overlap.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/peers.h"

namespace laggard::analysis {

bool holds_more_than_the_clock(const Series& series) {
  return sum_of(series.regions, &Load::mean_ns) > (1 + kLargeLoss) * series.wall_ns;
}

bool ends_with_added_time(const Series& series) {
  // If steps last less than this share of what they hold, their times were not taken on this clock.
  constexpr double kLeastShareOfClock = 0.25;
  // Ranks that ran ahead also have a long last step, but no more than the clock in all.
  if (series.source != WallSource::kClock || series.moments.size() < 2 ||
      !holds_more_than_the_clock(series))
    return false;
  const auto share = [](const Moment& of) { return of.wall_ns / (of.recorded_ns + 1); };
  const Moment& last = series.moments.back();
  const double usual = median(mapped(series.moments, share));
  return usual > kLeastShareOfClock && share(last) < kLargeLoss * usual &&
         last.work.mean_ns > kLargeLoss * series.wall_ns &&
         last.wall_ns < kLeastSaving * series.wall_ns;
}

std::vector<size_t> waits_beside_work(const query::Trace& trace, const Series& series,
                                      const Sample& sample) {
  if (sample.planes() == 0 || series.work.mean_ns > (1 + kLeastSaving) * series.wall_ns) return {};
  const std::vector<uint32_t> ranks = all_but({}, sample.ranks());
  if (std::ranges::max(sample.over_run(work_columns(trace), ranks)) >
      (1 + kLargeLoss) * series.wall_ns)
    return {};
  const auto mean_ns = [&](size_t column) { return series.regions[column].mean_ns; };
  std::vector<size_t> waits = filtered(trace.columns_of_kind(RegionKind::kWait), [&](size_t of) {
    return mean_ns(of) > kLeastSaving * series.wall_ns;
  });
  // Without the right ones, each rank's regions add up to the clock's time.
  const std::vector<uint32_t> few = thinned<uint32_t>(ranks, kFewRanks);
  const auto misfit_ns = [&](const std::vector<size_t>& taken) {
    const auto rest = filtered(indexes(sample.columns()),
                               [&](size_t of) { return std::ranges::count(taken, of) == 0; });
    return sum_of(sample.over_run(rest, few),
                  [&](double ns) { return std::abs(ns - series.wall_ns); });
  };
  std::vector<size_t> taken;
  for (double least_ns = misfit_ns(taken); !waits.empty();) {
    const std::vector<double> misfits = mapped(waits, [&](size_t wait) {
      std::vector<size_t> more = taken;
      more.push_back(wait);
      return misfit_ns(more);
    });
    const auto best = std::ranges::min_element(misfits);
    if (*best >= least_ns) break;
    least_ns = *best;
    taken.push_back(waits[best - misfits.begin()]);
    std::erase(waits, taken.back());
    const double over_ns =
        sum_of(series.regions, &Load::mean_ns) - sum_of(taken, mean_ns) - series.wall_ns;
    if (std::abs(over_ns) < kLargeLoss * series.wall_ns) return taken;
  }
  return {};
}

Series without_waits(Series series, std::span<const size_t> waits, Sample& sample) {
  for (const size_t column : waits) {
    for (size_t i = 0; i < series.moments.size(); ++i) {
      Moment& moment = series.moments[i];
      moment.recorded_ns =
          std::max(moment.recorded_ns - series.load_of(i, column).mean_ns, moment.work.mean_ns);
      series.loads[i * series.regions.size() + column] = RoughLoad(Load{});
    }
    series.regions[column] = {};
    for (size_t plane = 0; plane < sample.planes(); ++plane)
      std::ranges::fill(sample.edit(plane, column), 0.0F);
  }
  series.add_up();
  return series;
}

}  // namespace laggard::analysis
