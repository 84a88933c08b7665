#include "analysis/sample/workers.h"

#include "analysis/patterns/statistics.h"
#include "query/figures.h"

namespace laggard::analysis {

Workers workers_in(const query::Trace& trace, const Series& series, const Sample& sample,
                   const std::vector<Peers>& groups, size_t column) {
  const auto means_ns = mapped(groups, [&](const Peers& of) {
    return mean(sample.over_run({&column, 1}, of.few));
  });
  Workers workers;
  append(workers.groups, ranks_over(means_ns, kLeastShareOfRegion));
  const std::vector<uint32_t> ranks =
      ranks_of(mapped(workers.groups, [&](size_t i) { return groups[i]; }));
  workers.ranks = ranks.size();
  const std::vector<RankRange> ranges = query::ranges_of(ranks);
  double all_ns = 0;
  double own_ns = 0;
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    const double ns = series.load_of(i, column).mean_ns;
    all_ns += ns;
    own_ns += query::mean_among(trace, ranges, moment.steps, ns * moment.running_ranks);
  }
  if (all_ns > 0) workers.over_all = own_ns / all_ns;
  return workers;
}

}  // namespace laggard::analysis
