#include "analysis/sample/workers.h"

#include "analysis/patterns/statistics.h"
#include "query/figures.h"
#include "query/means.h"

namespace laggard::analysis {
namespace {

// The others' values are too small to survive decoding, so this goes by the exact sum.
double share_of(const Series& series, const Sample& sample, std::span<const uint32_t> ranks,
                size_t column) {
  const double all_ns = sum_over(sample.planes(), [&](size_t plane) {
    const Moment& moment = series.moments[sample.moment_of(plane)];
    return sample.weight(plane) * series.load_of(sample.moment_of(plane), column).mean_ns *
           moment.running_ranks / moment.steps.count;
  });
  const double own_ns = sum(sample.over_run({&column, 1}, ranks));
  return own_ns < (1 - kLeastShareOfRegion) * all_ns ? own_ns / all_ns : 1;
}

}  // namespace

std::vector<size_t> groups_in(const Sample& sample, const std::vector<Peers>& groups,
                              size_t column) {
  const auto means_ns = mapped(groups, [&](const Peers& of) {
    return std::max(mean(sample.over_run({&column, 1}, of.few)), 0.0);
  });
  const std::vector<uint32_t> places = ranks_over(means_ns, kLeastShareOfRegion);
  return {places.begin(), places.end()};
}

Workers workers_in(const query::Trace& trace, const Series& series, const Sample& sample,
                   const std::vector<Peers>& groups, size_t column) {
  Workers workers = {groups_in(sample, groups, column)};
  const std::vector<uint32_t> ranks =
      ranks_of(mapped(workers.groups, [&](size_t i) { return groups[i]; }));
  workers.ranks = ranks.size();
  if (workers.groups.size() < groups.size())
    workers.share = share_of(series, sample, ranks, column);
  const std::vector<RankRange> ranges = query::ranges_of(ranks);
  double all_ns = 0;
  double own_ns = 0;
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    const double ns = series.load_of(i, column).mean_ns;
    all_ns += ns;
    own_ns += query::mean_among(trace, ranges, moment.steps, ns * moment.running_ranks);
  }
  if (all_ns > 0) workers.over_all = workers.share * own_ns / all_ns;
  return workers;
}

}  // namespace laggard::analysis
