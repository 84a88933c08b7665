#include "analysis/causes/regrids.h"

#include <algorithm>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/sample.h"
#include "analysis/sample/ticks.h"

namespace laggard::analysis {
namespace {

// The imbalance grows between regrids if it is correlated so much with the time since the last.
constexpr double kGrows = 0.5;
// A regrid changes this many times the usual share of the leading ranks, and the second share more.
constexpr double kNewcomers = 1.5;
constexpr double kLeastNewcomers = 0.1;

// Ticks lengthen as a run goes on, which must not pass for growth. Each counts as a usual one.
std::vector<double> imbalances_ns(const Series& series) {
  const double tick_ns = median(mapped(series.moments, &Moment::wall_ns));
  return mapped(series.moments, [&](const Moment& of) {
    return of.work.imbalance_ns() * (of.by_clock && of.wall_ns > 0 ? tick_ns / of.wall_ns : 1);
  });
}

// The places at which the imbalance halves, and stays down.
std::vector<uint32_t> find_falls(const Series& series) {
  const auto ns = mapped(series.moments, [](const Moment& of) { return of.work.imbalance_ns(); });
  std::vector<uint32_t> falls;
  for (uint32_t i = 2; i + 1 < ns.size(); ++i) {
    const double before_ns = std::min(ns[i - 2], ns[i - 1]);
    const double fall_ns = before_ns - std::min(ns[i], ns[i + 1]);
    if (ns[i - 1] > 2 * ns[i] && fall_ns > kLeastExcess * series.moments[i - 1].recorded_ns &&
        ns[i + 1] < before_ns && (falls.empty() || falls.back() + 1 < i))
      falls.push_back(i);
  }
  return falls;
}

// The share of the later moment's lead that has gone to ranks which were not among the earlier
// one's slowest. A few heavy ranks decide it, however the rest of the ten change with the noise.
double change_of_leaders(const Moment& earlier, const Moment& later) {
  const auto leaders = [](const Moment& of) {
    return filtered(of.slowest(), [&](const RankValue& entry) {
      return 2 * (entry.ns - of.work.mean_ns) >= of.work.imbalance_ns();
    });
  };
  const std::vector<RankValue> now = leaders(later);
  const auto is_new = [before = leaders(earlier)](const RankValue& entry) {
    return std::ranges::count(before, entry.rank, &RankValue::rank) == 0;
  };
  return std::ranges::count_if(now, is_new) / std::max<double>(now.size(), 1);
}

// The last of each stretch of moments in which a region runs, if it mostly does not.
std::vector<uint32_t> find_runs(const Series& series, size_t column) {
  std::vector<uint32_t> runs;
  size_t count = 0;
  for (uint32_t i = 0; i < series.moments.size(); ++i) {
    if (series.load_of(i, column).max_ns == 0) continue;
    if (count++ > 0 && runs.back() + 1 == i) runs.pop_back();
    runs.push_back(i);
  }
  return 2 * count > series.moments.size() ? std::vector<uint32_t>() : runs;
}

// Zero if they keep no rhythm. In ticks, one that holds only a few waits is that of the program's
// own steps, in each of which ranks fall idle one by one.
uint64_t period_of(const query::Trace& trace, const Series& series,
                   std::span<const uint32_t> moments) {
  std::vector<double> distances;
  for (size_t i = 1; i < moments.size(); ++i) distances.push_back(moments[i] - moments[i - 1]);
  const double period = 1.0 * series.moments.size() / (moments.size() + 1);
  if (2 * median(distances) < period || 2 * spread(distances) > median(distances)) return 0;
  return series.in_ticks() && median(distances) * waits_a_tick(trace, series.moments[moments[0]]) <
                                  kFewestPlanes / 2.0
             ? 0
             : std::llround(middle(distances));
}

// In ticks, a region of a long step runs now and then too. A regrid comes between many steps, so
// another region must fill the time between, or run several times in it.
bool has_steps_between(const query::Trace& trace, const Series& series, const Regrids& regrids) {
  return std::ranges::any_of(work_columns(trace), [&](size_t column) {
    const auto runs = [&](size_t i) { return series.load_of(i, column).max_ns > 0; };
    const double ticks = sum_over(series.moments.size(), runs);
    const double starts =
        sum_over(series.moments.size() - 1, [&](size_t i) { return !runs(i) && runs(i + 1); });
    return series.regions[column].mean_ns > kLargeLoss * series.work.mean_ns &&
           (ticks > kNearlyAlways * series.moments.size() || starts > 2 * regrids.moments.size());
  });
}

bool is_regridding(const Series& series, const Regrids& regrids, size_t moment) {
  return regrids.column ? series.load_of(moment, *regrids.column).max_ns > 0
                        : std::ranges::binary_search(regrids.moments, moment);
}

// Periods differ in their number of ticks, so that one jump in each can pass for a slope. This lays
// their quarters upon each other.
bool jumps(const Series& series, const Regrids& regrids, std::span<const double> imbalances) {
  std::array<std::vector<double>, 4> quarters;
  for (size_t i = 1; i < regrids.moments.size(); ++i) {
    const auto period = filtered(indexes(regrids.moments[i - 1], regrids.moments[i]),
                                 [&](size_t of) { return !is_regridding(series, regrids, of); });
    for (size_t age = 0; age < period.size(); ++age)
      quarters.at(4 * age / period.size()).push_back(imbalances[period[age]]);
  }
  const auto levels = mapped(quarters, [](const std::vector<double>& of) { return median(of); });
  const auto is_most = [climb = levels.back() - levels[0]](double a, double b) {
    return b - a > kNearlyAlways * climb;
  };
  return std::ranges::adjacent_find(levels, is_most) != levels.end();
}

// Zero unless it climbs all the way, in the earlier half of a period as in the later, and in other
// periods than the worst.
double growth_ns(const Series& series, const Regrids& regrids) {
  const std::vector<double> imbalances = imbalances_ns(series);
  const auto start_of = [&](size_t i) { return i - regrids.age_of(i); };
  std::vector<double> by_period(imbalances.size());
  for (size_t i = 0; i < imbalances.size(); ++i) by_period[start_of(i)] += imbalances[i];
  const size_t worst = std::ranges::max_element(by_period) - by_period.begin();
  // The slope of the imbalance between two ages, how well it fits, and the loss that it makes.
  const auto fit = [&](size_t from, size_t to, bool with_worst = true) {
    const auto found = filtered(indexes(series.moments.size()), [&](size_t i) {
      return !is_regridding(series, regrids, i) && regrids.age_of(i) >= from &&
             regrids.age_of(i) <= to && (with_worst || start_of(i) != worst);
    });
    const auto ages = mapped(found, [&](size_t i) { return 1.0 * regrids.age_of(i); });
    const auto losses = mapped(found, [&](size_t i) { return imbalances[i]; });
    const double slope = covariation(ages, losses) / std::max(covariation(ages, ages), kGrows);
    return std::array{slope, correlation(ages, losses), slope * sum(ages)};
  };
  const size_t half = (regrids.period + 1) / 2;
  const auto [slope, likeness, loss_ns] = fit(0, 2 * regrids.period);
  const bool grows = likeness > kGrows && loss_ns > kLeastSaving * series.recorded_ns &&
                     std::min({fit(0, half)[0], fit(half, 2 * regrids.period)[0],
                               fit(0, 2 * regrids.period, false)[0]}) > kGrows * kGrows * slope;
  return grows && !(series.in_ticks() && jumps(series, regrids, imbalances)) ? slope : 0;
}

// What those steps take beyond the others, apart from the load's own imbalance.
std::optional<double> cost_ns(const Series& series, const Regrids& regrids) {
  // A tick also holds the steps around it, and their waiting.
  if (series.in_ticks() && !regrids.column) return std::nullopt;
  if (series.in_ticks()) return series.regions[*regrids.column].mean_ns / regrids.moments.size();
  std::array<std::vector<double>, 2> times;
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    const double waited_ns = moment.recorded_ns - moment.work.max_ns;
    times[is_regridding(series, regrids, i) ? 1 : 0].push_back(
        waited_ns +
        (regrids.column ? series.load_of(i, *regrids.column).max_ns : moment.work.mean_ns));
  }
  const double ns = regrids.column ? mean(times[1]) : median(times[1]);
  const double more_ns = std::max(ns - median(times[0]), 0.0);
  // Where load falls by itself, the step is no longer than the next, but for the waiting for those
  // that were still behind.
  const auto longer_ns = [&](size_t i) {
    const Moment& own = series.moments[i];
    const Moment& next = series.moments[i + 1];
    return std::max(own.work.mean_ns - next.work.mean_ns,
                    own.recorded_ns - next.recorded_ns - series.moments[i - 1].work.imbalance_ns());
  };
  if (!regrids.column && 2 * median(mapped(regrids.moments, longer_ns)) < more_ns) return 0;
  return more_ns * times[1].size() / regrids.moments.size();
}

}  // namespace

size_t Regrids::age_of(size_t moment) const {
  const auto next = std::ranges::upper_bound(moments, moment);
  return next == moments.begin() ? moment : moment - next[-1];
}

Regrids find_regrids(const query::Trace& trace, const Series& series) {
  const std::vector<Moment>& moments = series.moments;
  if (moments.size() != series.saved_steps) return {};  // A window hides how often a region runs.
  std::vector<Regrids> candidates;
  for (size_t column = 0; column < series.regions.size(); ++column) {
    if (!is_wait(trace, column)) candidates.push_back({find_runs(series, column), column});
  }
  std::ranges::stable_sort(candidates, std::greater{},
                           [&](const Regrids& of) { return series.regions[*of.column].mean_ns; });
  candidates.push_back({find_falls(series)});
  std::erase_if(candidates, [](const Regrids& of) { return of.moments.size() < 3; });

  // New load shows in the regrid's own step or in the next, so each change spans two.
  std::vector<double> changes(moments.size());
  for (size_t i = 1; i + 1 < moments.size(); ++i)
    changes[i] = change_of_leaders(moments[i - 1], moments[i + 1]);
  double most = kNewcomers * median(changes) + kLeastNewcomers;
  Regrids best;
  for (Regrids& regrids : candidates) {
    regrids.period = period_of(trace, series, regrids.moments);
    if (regrids.period == 0 || (series.in_ticks() && !has_steps_between(trace, series, regrids)))
      continue;
    regrids.growth_ns = growth_ns(series, regrids);
    if (regrids.growth_ns > 0) {
      regrids.cost_ns = cost_ns(series, regrids);
      return regrids;
    }
    const double change = median(pick(changes, regrids.moments));
    if (regrids.column && change > most) std::tie(most, best) = std::pair(change, regrids);
  }
  return best;
}

}  // namespace laggard::analysis
