// Tells the regions that set the pace from those that take up the slack, where a program's own
// marks are misleading.
#include <algorithm>
#include <cmath>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/phases.h"

namespace laggard::analysis {
namespace {

// Ranks stand out if they lie this many times as far from the median as any on its other side.
constexpr double kLopsided = 3;
// Two times match if they differ by less than this share, and two series move together from it on.
constexpr double kMatch = 0.3;

// How one column's values lie in one plane.
struct Lie {
  uint32_t highest = 0;
  uint32_t lowest = 0;
  double usual_ns = 0;
  double above_ns = 0;
  double below_ns = 0;
};

class Judge {
 public:
  Judge(const Series& series, const Sample& sample, const Peers& peers, std::vector<size_t> work,
        std::vector<size_t> used)
      : series_(series),
        sample_(sample),
        peers_(peers),
        work_(std::move(work)),
        used_(std::move(used)),
        totals_(sample.planes(), std::vector<float>(sample.ranks())) {
    for_each_plane(totals_.size(),
                   [&](size_t plane) { sample.add_up(plane, work_, totals_[plane]); });
  }

  // A few ranks wait far longer than the rest, though they come no earlier, and no rank's time in
  // another region is long enough to account for it. And the rest wait as much for them elsewhere.
  bool sets_pace(size_t wait) const {
    const double ns = over_run(wait, [&](size_t plane, std::span<const float> totals) {
      const std::span<const float> line = sample_.line(plane, wait);
      const Lie own = lie_of(line);
      const Lie total = lie_of(totals);
      const auto raised = [&](float of) { return of - own.usual_ns > own.above_ns / 2; };
      if (own.above_ns < kLopsided * own.below_ns ||
          total.usual_ns - totals[own.highest] > kMatch * own.above_ns ||
          4 * std::ranges::count_if(gather(line, peers_.few), raised) > std::ssize(peers_.few))
        return 0.0;
      double lead_ns = largest(totals) - total.usual_ns;  // That may be a server's, and no peer's.
      double waited_ns = 0;
      for (const size_t column : used_) {
        if (column == wait) continue;
        const std::span<const float> other = sample_.line(plane, column);
        const double usual_ns = median(gather(other, peers_.few));
        lead_ns = std::max(lead_ns, largest(gather(other, peers_.ranks)) - usual_ns);
        waited_ns += usual_ns;
      }
      return own.above_ns > (1 + kMatch) * lead_ns &&
                     waited_ns - total.usual_ns > (1 - kMatch) * own.above_ns
                 ? own.above_ns - lead_ns
                 : 0;
    });
    return 4 * ns > series_.regions[wait].imbalance_ns() &&
           matters(std::min(ns, series_.recorded_ns - series_.work.max_ns));
  }

  // A few ranks take just as much less here as they take more elsewhere, and the others' time here
  // follows their lateness from step to step. The marked waits are too short to hold that.
  bool takes_slack(size_t column) const {
    double late_ns = 0;
    for (const size_t other : work_)
      late_ns += other == column ? 0 : series_.regions[other].imbalance_ns();
    if (series_.recorded_ns - series_.work.mean_ns >= kMatch * late_ns) return false;
    std::vector<double> own;
    std::vector<double> lateness(series_.moments.size());
    for (size_t i = 0; i < series_.moments.size(); ++i) {
      own.push_back(series_.load_of(i, column).mean_ns);
      for (const size_t other : work_)
        lateness[i] += other == column ? 0 : series_.load_of(i, other).imbalance_ns();
    }
    return moves_with(own, lateness) > kMatch &&
           matters(over_run(column, [&](size_t plane, std::span<const float> totals) {
             const Lie lie = lie_of(sample_.line(plane, column));
             const double uneven_ns = totals[lie.lowest] - lie_of(totals).usual_ns;
             return lie.below_ns > kLopsided * lie.above_ns &&
                            std::abs(uneven_ns) < kMatch * lie.below_ns
                        ? lie.below_ns
                        : 0;
           }));
  }

 private:
  bool matters(double ns) const { return ns > kLeastSaving * series_.recorded_ns; }

  // From a few planes, drawn by the column's longest time in them, so that rare spikes are met.
  template <typename Figure>
  double over_run(size_t column, const Figure& figure) const {
    std::vector<double> running = {0};
    const auto longest_ns = [&](size_t plane) {
      const size_t moment = sample_.moment_of(plane);
      return series_.load_of(moment, column).max_ns / series_.moments[moment].steps.count;
    };
    for (size_t plane = 0; plane < sample_.planes(); ++plane)
      running.push_back(running.back() + sample_.weight(plane) * longest_ns(plane));
    const size_t draws = std::min(kFewPlanes, sample_.planes());
    double share = 0;
    for (size_t i = 0; i < draws && running.back() > 0; ++i) {
      const size_t plane = std::ranges::lower_bound(running, running.back() * (i + 0.5) / draws) -
                           running.begin() - 1;
      share += figure(plane, totals_[plane]) / longest_ns(plane) / draws;
    }
    return share * running.back();
  }

  Lie lie_of(std::span<const float> line) const {
    const auto [lowest, highest] =
        std::ranges::minmax(peers_.ranks, {}, [&](uint32_t rank) { return line[rank]; });
    const double usual_ns = median(gather(line, peers_.few));
    return {highest, lowest, usual_ns, line[highest] - usual_ns, usual_ns - line[lowest]};
  }

  const Series& series_;
  const Sample& sample_;
  const Peers& peers_;
  std::vector<size_t> work_;
  std::vector<size_t> used_;
  std::vector<std::vector<float>> totals_;  // Of the work, by plane and rank.
};

bool was_any_stopped(const query::Trace& trace, const Series& series) {
  const Range<size_t> blocks = trace.blocks(series.steps);
  double stopped_ns = 0;
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    for (const Interference& interference : trace.block(block).interference)
      stopped_ns += interference.stopped_ns;
  }
  return stopped_ns > kLeastSaving * series.recorded_ns;
}

}  // namespace

Phases find_roles(const query::Trace& trace, const Series& series, const Sample& sample,
                  const Peers& largest_group) {
  std::vector<size_t> work;
  std::vector<size_t> used;
  for (size_t column = 0; column < sample.columns(); ++column) {
    if (series.regions[column].max_ns == 0) continue;
    used.push_back(column);
    if (!is_wait(trace, column)) work.push_back(column);
  }
  // Whoever is slow in a wait holds the others up in another. A stopped process does so too, with
  // no work to show for it. And where the clock cuts, any region gives way to any other.
  const bool waits_may_pace = used.size() >= work.size() + 2 && !was_any_stopped(trace, series);
  const bool work_may_wait = work.size() > 1 && !series.in_ticks();
  const Judge judge(series, sample, largest_group, work, used);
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
