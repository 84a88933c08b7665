#include "analysis/sample/overlap.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {

std::vector<size_t> waits_beside_work(const query::Trace& trace, const Series& series,
                                      const Sample& sample) {
  if (sample.planes() == 0 || series.work.mean_ns > (1 + kLeastSaving) * series.wall_ns) return {};
  const std::vector<double> work_ns =
      sample.over_run(work_columns(trace), all_but({}, sample.ranks()));
  const auto busiest = static_cast<uint32_t>(std::ranges::max_element(work_ns) - work_ns.begin());
  if (work_ns[busiest] > (1 + kLargeLoss) * series.wall_ns) return {};
  const auto mean_ns = [&](size_t column) { return series.regions[column].mean_ns; };
  std::vector<size_t> waits = filtered(trace.columns_of_kind(RegionKind::kWait), [&](size_t of) {
    return mean_ns(of) > kLeastSaving * series.wall_ns;
  });
  std::ranges::stable_sort(waits, std::greater{}, [&](size_t of) {
    return sample.over_run({&of, 1}, {&busiest, 1})[0] / mean_ns(of);
  });
  double over_ns = sum_of(series.regions, &Load::mean_ns) - series.wall_ns;
  for (size_t count = 1; count <= waits.size(); ++count) {
    over_ns -= mean_ns(waits[count - 1]);
    if (std::abs(over_ns) < kLargeLoss * series.wall_ns)
      return {waits.begin(), waits.begin() + count};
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
      std::ranges::fill(sample.line(plane, column), 0.0F);
  }
  series.add_up();
  return series;
}

}  // namespace laggard::analysis
