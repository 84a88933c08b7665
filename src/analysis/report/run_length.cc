#include "analysis/report/run_length.h"

#include <algorithm>
#include <numeric>

#include "analysis/causes/finding.h"
#include "analysis/facts/reread.h"
#include "analysis/fit/noise.h"
#include "analysis/patterns/pattern.h"
#include "analysis/sample/peers.h"

namespace laggard::analysis {
namespace {

// The ranks that end a run are those above this quantile.
constexpr double kLastRanks = 0.98;
// Decoding makes the longest rank seem longer by about this share.
constexpr double kErrorOfLongest = 0.005;
// The wall time is told as one figure unless a rank seems longer than the mean by this share.
constexpr double kLeastDoubt = 0.015;

// Each rank's time in work and in waits. The few steps of a sample would give its slowest too much.
RankTotals totals_of(const query::Trace& trace, std::optional<size_t> group, const Sample& sample,
                     const Series& series) {
  const std::vector<uint32_t> ranks = all_but({}, sample.ranks());
  if (sample.whole()) {
    const auto others = filtered(indexes(sample.columns()), [&](size_t of) {
      return trace.regions()[of].kind != RegionKind::kWork;
    });
    return {sample.over_run(work_columns(trace), ranks), sample.over_run(others, ranks)};
  }
  RankTotals totals = totals_by_rank(trace, series);
  if (group) {
    for (const uint32_t rank : all_but(rank_list(trace.groups()[*group].ranks), ranks.size()))
      totals.work_ns[rank] = totals.other_ns[rank] = 0;
  }
  return totals;
}

// Whether a rank with less work waits for all that the busiest has more. Then no wait is missing,
// and other ranks just ended earlier.
bool has_team(const RankTotals& totals) {
  const auto& [work, waits] = totals;
  const size_t busiest = std::ranges::max_element(work) - work.begin();
  return std::ranges::any_of(
      indexes(work.size()), [&work = work, &waits = waits, busiest](size_t rank) {
        return work[rank] < kNearlyWhole * work[busiest] &&
               work[rank] + waits[rank] > (1 - kLeastSaving) * (work[busiest] + waits[busiest]);
      });
}

// `ratios` are the ranks' decoded totals over the wall time, and `exact_mean` their true mean.
// Decoding errs either way, so the longest seems a little longer than it is, and the more so the
// fewer windows there are.
double longest_ratio(const query::Trace& trace, const Sample& sample, const Series& series,
                     const std::vector<double>& ratios, double exact_mean) {
  // Neighbours end together as a rule, so how they differ shows the error too. The mean is exact.
  const double scatter = chance_deviations(ratios.size()) * jitter(ratios);
  const double bound_ns = sum_over(sample.planes(), [&](size_t plane) {
    return sample.weight(plane) *
           sum_over(sample.columns(), [&](size_t of) { return sample.error_ns(plane, of); });
  });
  const double lead = std::ranges::max(ratios) - std::max(mean(ratios), exact_mean);
  // A single window's errors do not average out, so there the lead must pass their bound.
  const double bound = bound_ns / series.wall_ns;
  if (lead < (series.moments.size() == 1 ? bound : std::min({scatter, bound, kLeastExcess})))
    return 1;
  // Decoding drops small values, as the exact mean shows, but hardly those of the longest rank,
  // which the lists hold.
  if (!has_widened_windows(trace, series.steps))
    return std::ranges::max(ratios) - std::max(mean(ratios) - exact_mean, 0.0) - kErrorOfLongest;
  // A widened window may count those twice, so there the ranks just below it tell more.
  const double error_ns = kLeastSaving * std::ranges::max(mapped(series.regions, &Load::max_ns)) *
                          std::sqrt(4.0 * sample.columns() / series.moments.size());
  const double chance = std::min(scatter, 0.75 * kLeastSaving);
  const double ratio = quantile(ratios, kLastRanks) - mean(ratios) + exact_mean -
                       std::max({2 * kErrorOfLongest, error_ns / series.wall_ns, chance});
  // A lead that is no larger than such errors may be all theirs, or none. That doubt fades as the
  // lead grows to twice their size.
  const double lead_left = ratio - 1;
  return ratio - std::clamp(2 * kLeastExcess - lead_left, 0.0, std::max(lead_left, 0.0)) / 2;
}

}  // namespace

std::optional<double> measure_longest_rank(const query::Trace& trace, std::optional<size_t> group,
                                           const Sample& sample, Series& series) {
  if (series.source == WallSource::kClock) return std::nullopt;
  const RankTotals totals = totals_of(trace, group, sample, series);
  if (series.source == WallSource::kSupposed && has_team(totals)) series.trust_waits();
  const double exact_ns = series.wall_ns;
  const auto ratios = mapped(indexes(sample.ranks()), [&](size_t rank) {
    return (totals.work_ns[rank] + totals.other_ns[rank]) / exact_ns;
  });
  const double mean_ns = sum_of(indexes(series.moments.size()), [&](size_t i) {
    const auto in_column_ns = [&](size_t column) { return series.load_of(i, column).mean_ns; };
    return sum_over(sample.columns(), in_column_ns) * series.moments[i].running_ranks /
           sample.ranks();
  });
  const double ratio = longest_ratio(trace, sample, series, ratios, mean_ns / exact_ns);
  if (ratio > 1) {
    series.longest_over_mean = ratio;
    series.add_up();
  }
  const double seeming = std::ranges::max(ratios) - mean(ratios) + mean_ns / exact_ns;
  if (std::max(ratio, seeming) < 1 + kLeastDoubt) return std::nullopt;
  return exact_ns;
}

}  // namespace laggard::analysis
