// Tells the regions that set the pace from those that take up the slack, where a program's own
// marks are misleading.
#include <algorithm>
#include <cmath>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/waits/phases.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Ranks stand out if they lie this many times as far from the median as any on its other side.
constexpr double kLopsided = 3;
// Two times match if they differ by less than this share, and two series move together from it on.
constexpr double kMatch = 0.3;

// How far two series rise and fall together from one value to the next, from -1 to 1. The largest
// changes count no more than ordinary ones.
double moves_with(std::span<const double> a, std::span<const double> b) {
  return std::sin(std::numbers::pi / 2 * mean(mapped(indexes(1, a.size()), [&](size_t i) {
                    const double product = (a[i] - a[i - 1]) * (b[i] - b[i - 1]);
                    return (product > 0) - (product < 0);
                  })));
}

// How one column's values lie in one plane.
struct Lie {
  uint32_t highest = 0;
  uint32_t lowest = 0;
  double usual_ns = 0;
  double above_ns = 0;
  double below_ns = 0;
};

struct Judge {
  const Series& series;
  const Sample& sample;
  const Peers& peers;
  std::vector<size_t> work;
  std::vector<size_t> used;
  std::vector<std::vector<float>> totals_by_plane =
      query::parallel_map(sample.planes(), [&](size_t plane) {
        std::vector<float> sums(sample.ranks());
        sample.add_up(plane, work, sums);
        return sums;
      });

  // A few ranks wait far longer than the rest, though they come no earlier, and no rank's time in
  // another region is long enough to account for it. And the rest wait as much for them elsewhere.
  bool sets_pace(size_t wait) const {
    // Ticks cut a queue so that only a few of its ranks seem to wait.
    if (series.in_ticks() && growth_by_rank_ns(sample, wait) > 0) return false;
    const ptrdiff_t most_slow = peers.few.size() == 3 ? 1 : std::ssize(peers.few) / 4;
    const double ns = over_run(wait, [&](size_t plane, std::span<const float> totals) {
      const std::span<const float> line = sample.line(plane, wait);
      const Lie own = lie_of(line);
      const Lie total = lie_of(totals);
      const auto raised = [&](float of) { return of - own.usual_ns > own.above_ns / 2; };
      if (own.above_ns < kLopsided * own.below_ns ||
          total.usual_ns - totals[own.highest] > kMatch * own.above_ns ||
          std::ranges::count_if(gather(line, peers.few), raised) > most_slow)
        return 0.0;
      double lead_ns = largest(totals) - total.usual_ns;  // That may be a server's, and no peer's.
      double waited_ns = 0;
      for (const size_t column : used) {
        if (column == wait) continue;
        const std::span<const float> other = sample.line(plane, column);
        const double usual_ns = median(gather(other, peers.few));
        lead_ns = std::max(lead_ns, largest(gather(other, peers.ranks)) - usual_ns);
        waited_ns += usual_ns;
      }
      return own.above_ns > (1 + kMatch) * lead_ns &&
                     waited_ns - total.usual_ns > (1 - kMatch) * own.above_ns
                 ? own.above_ns - lead_ns
                 : 0;
    });
    return 4 * ns > series.regions[wait].imbalance_ns() &&
           matters(std::min(ns, series.recorded_ns - series.work.max_ns));
  }

  // A few ranks take just as much less here as they take more elsewhere, and the others' time here
  // follows their lateness from step to step. The marked waits are too short to hold that.
  bool takes_slack(size_t column) const {
    const std::vector<size_t> others = filtered(work, [&](size_t of) { return of != column; });
    const double late_ns =
        sum(mapped(others, [&](size_t of) { return series.regions[of].imbalance_ns(); }));
    if (series.recorded_ns - series.work.mean_ns >= kMatch * late_ns) return false;
    const auto moments = indexes(series.moments.size());
    const auto own = mapped(moments, [&](size_t i) { return series.load_of(i, column).mean_ns; });
    const auto lateness = mapped(moments, [&](size_t i) {
      return sum_over(others.size(),
                      [&](size_t k) { return series.load_of(i, others[k]).imbalance_ns(); });
    });
    // Rare stalls are no ordinary changes, but then the two are all but the same.
    const bool follows = moves_with(own, lateness) > kMatch ||
                         std::abs(covariation(own, lateness) / (covariation(own, own) + 1) - 1) +
                                 std::abs(correlation(own, lateness) - 1) <
                             kMatch;
    return follows && jitter(own) > kMatch * jitter(lateness) &&
           matters(over_run(column, [&](size_t plane, std::span<const float> totals) {
             const Lie lie = lie_of(sample.line(plane, column));
             const double uneven_ns = totals[lie.lowest] - lie_of(totals).usual_ns;
             return lie.below_ns > kLopsided * lie.above_ns &&
                            std::abs(uneven_ns) < kMatch * lie.below_ns
                        ? lie.below_ns
                        : 0;
           }));
  }

  bool matters(double ns) const { return ns > kLeastSaving * series.recorded_ns; }

  // From a few planes, drawn by the column's longest time in them, so that rare spikes are met.
  template <typename Figure>
  double over_run(size_t column, const Figure& figure) const {
    std::vector<double> running = {0};
    const auto longest_ns = [&](size_t plane) {
      const size_t moment = sample.moment_of(plane);
      return series.load_of(moment, column).max_ns / series.moments[moment].steps.count;
    };
    for (size_t plane = 0; plane < sample.planes(); ++plane)
      running.push_back(running.back() + sample.weight(plane) * longest_ns(plane));
    const size_t draws = std::min(kFewPlanes, sample.planes());
    double share = 0;
    for (size_t i = 0; i < draws && running.back() > 0; ++i) {
      const size_t plane = std::ranges::lower_bound(running, running.back() * (i + 0.5) / draws) -
                           running.begin() - 1;
      share += figure(plane, totals_by_plane[plane]) / longest_ns(plane) / draws;
    }
    return share * running.back();
  }

  Lie lie_of(std::span<const float> line) const {
    const auto [lowest, highest] =
        std::ranges::minmax(peers.ranks, {}, [&](uint32_t rank) { return line[rank]; });
    const double usual_ns = median(gather(line, peers.few));
    return {highest, lowest, usual_ns, line[highest] - usual_ns, usual_ns - line[lowest]};
  }
};

}  // namespace

bool was_any_stopped(const query::Trace& trace, const Series& series) {
  double stopped_ns = 0;
  for (const size_t block : blocks_of(trace, series)) {
    for (const Interference& interference : trace.block(block).interference)
      stopped_ns += interference.stopped_ns;
  }
  return stopped_ns > kLeastSaving * series.recorded_ns;
}

Phases find_roles(const query::Trace& trace, const Series& series, const Sample& sample,
                  const Peers& largest_group) {
  const auto used =
      filtered(indexes(sample.columns()), [&](size_t of) { return series.regions[of].max_ns > 0; });
  const auto work = filtered(used, [&](size_t column) { return !is_wait(trace, column); });
  // Whoever is slow in a wait holds the others up in another. A stopped process does so too, with
  // no work to show for it. And where the clock cuts, any region gives way to any other.
  const bool waits_may_pace = used.size() >= work.size() + 2 && !was_any_stopped(trace, series);
  const bool work_may_wait = work.size() > 1 && !series.in_ticks();
  const Judge judge = {series, sample, largest_group, work, used};
  std::vector<uint8_t> paces(used.size());
  for_each_plane(used.size(), [&](size_t i) {
    const bool large = series.regions[used[i]].max_ns > kLeastSaving * series.recorded_ns;
    paces[i] = is_wait(trace, used[i]) ? large && waits_may_pace && judge.sets_pace(used[i])
                                       : !(large && work_may_wait && judge.takes_slack(used[i]));
  });
  Phases phases = {{{}}, {}};
  for (size_t i = 0; i < used.size(); ++i)
    (paces[i] != 0 ? phases.columns[0] : phases.slack).push_back(used[i]);
  return phases;
}

}  // namespace laggard::analysis
