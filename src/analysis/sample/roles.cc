// Tells the regions that set the pace from those that take up the slack, where a program's own
// marks are misleading.
#include <algorithm>
#include <atomic>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/phases.h"

namespace laggard::analysis {
namespace {

constexpr size_t kPlanesToJudge = 96;
// A few ranks stand out if they lie this share of the step from the median, and this many times as
// far as any on its other side.
constexpr double kLeastShareOfStep = 0.03;
constexpr double kLopsided = 3;
// In all, that must come to this share of the run.
constexpr double kLeastShareOfRun = 0.01;
// Two times match if they differ by less than this share.
constexpr double kMatch = 0.3;
// Of the planes in which some rank stands out, the share in which the same one must.
constexpr double kSameRanks = 0.6;
// Of the peers, the share that may be slow in a wait. More are simply waiting for the rest.
constexpr double kFewAtMost = 0.3;
constexpr size_t kMostLopsided = 2;
// Series that move together less than the first are unrelated, and more than the second, related.
constexpr double kUnrelated = 0.2;
constexpr double kRelated = 0.35;
// By chance they do so by up to this over the root of their length. If that is more than the
// second, they are too short to tell.
constexpr double kChanceOfMoves = 3.5;
constexpr double kMostUnrelated = 0.5;
constexpr size_t kPlanesForLead = 15;
// In this share of the planes, whoever waits longest must not simply have come early.
constexpr double kLeastNotEarly = 0.5;

// How one column's values lie in one plane.
struct Lie {
  size_t plane = 0;
  uint32_t highest = 0;
  uint32_t lowest = 0;
  double usual_ns = 0;
  double above_ns = 0;
  double below_ns = 0;
};

class Judge {
 public:
  Judge(const Series& series, const Sample& sample, const Peers& peers, std::vector<size_t> work)
      : series_(series),
        sample_(sample),
        peers_(peers),
        work_(std::move(work)),
        planes_(thinned<uint32_t>(all_but({}, sample.planes()), kPlanesToJudge)),
        totals_(planes_.size(), std::vector<float>(sample.ranks())),
        total_lies_(planes_.size()) {
    for_each_plane(planes_.size(), [&](size_t i) {
      sample.add_up(planes_[i], work_, totals_[i]);
      total_lies_[i] = lie_of(totals_[i], i);
    });
  }

  // The same few ranks wait far longer than the rest, though they arrive no earlier, and not for as
  // long as a slow neighbour would keep them.
  bool sets_pace(size_t wait) const {
    std::vector<Lie> lies = lopsided_lies(wait);
    const size_t lopsided = lies.size();
    std::erase_if(lies, [&](const Lie& lie) {
      const double early_ns = total_lies_[lie.plane].usual_ns - totals_[lie.plane][lie.highest];
      return early_ns > kMatch * lie.above_ns;
    });
    if (lies.size() < kLeastNotEarly * lopsided || !matters(lies, &Lie::above_ns)) return false;
    const Lie& typical = lies[lies.size() / 2];
    const uint32_t rank = typical.highest;
    const auto raised = [&](float ns) { return ns - typical.usual_ns > typical.above_ns / 2; };
    const std::vector<float> few = gather(sample_.line(planes_[typical.plane], wait), peers_.few);
    if (std::ranges::count_if(few, raised) > kFewAtMost * few.size()) return false;
    const size_t all = lies.size();
    std::erase_if(lies, [&](const Lie& lie) {
      return sample_.line(planes_[lie.plane], wait)[rank] - lie.usual_ns <= lie.above_ns / 2;
    });
    return lies.size() >= kSameRanks * all && !is_for_slow_rank(wait, lies);
  }

  // Some ranks wait here far longer than most do.
  bool is_lopsided(size_t wait) const { return matters(lopsided_lies(wait), &Lie::above_ns); }

  // A few ranks take just as much less here as they take more elsewhere, and the others' time here
  // follows their lateness from step to step.
  bool takes_slack(size_t column) const {
    std::vector<Lie> lies = lies_of(column);
    std::erase_if(lies, [&](const Lie& lie) {
      const double uneven_ns = totals_[lie.plane][lie.lowest] - total_lies_[lie.plane].usual_ns;
      return std::abs(uneven_ns) > kMatch * lie.below_ns ||
             !stands_out(lie, lie.below_ns, lie.above_ns);
    });
    const auto lateness = [&](size_t i) {
      double ns = 0;
      for (const size_t other : work_)
        ns += other == column ? 0 : series_.load_of(i, other).imbalance_ns();
      return ns;
    };
    const auto own = [&](size_t i) { return series_.load_of(i, column).mean_ns; };
    // Where the clock cuts, any region gives way to any other.
    return matters(lies, &Lie::below_ns) && !series_.moments.back().by_clock &&
           moves_with(exact(own), exact(lateness)) > kRelated;
  }

 private:
  // How far the slowest rank of all, which may be a server and none of these peers, lies over them
  // in most of these planes. `line_of` takes a place among the planes.
  double lasting_lead_ns(std::span<const Lie> lies,
                         const std::function<std::span<const float>(size_t)>& line_of) const {
    std::vector<std::vector<float>> lines;
    for (const Lie& lie : thinned(lies, kPlanesForLead)) {
      const std::span<const float> line = line_of(lie.plane);
      const auto usual_ns = static_cast<float>(median(gather(line, peers_.few)));
      for (float& ns : lines.emplace_back(line.begin(), line.end())) ns -= usual_ns;
    }
    return largest(medians_across(lines));
  }

  // Whether some rank's work could be what the longest waits are for: it is as much longer, or more
  // and they follow it from step to step.
  bool is_for_slow_rank(size_t wait, std::span<const Lie> lies) const {
    std::vector<double> aboves;
    for (const Lie& lie : lies)
      aboves.push_back(sample_.line(planes_[lie.plane], wait)[lie.highest] - lie.usual_ns);
    const double above_ns = median(aboves);
    const double total_ns = lasting_lead_ns(lies, [&](size_t i) { return std::span(totals_[i]); });
    if (total_ns < (1 - kMatch) * above_ns && lies.size() > 1) return false;
    if (total_ns < (1 - kMatch) * above_ns) return series_.moments.back().by_clock;
    if (total_ns < (1 + kMatch) * above_ns || series_.moments.back().by_clock) return true;
    const std::vector<double> longest =
        exact([&](size_t i) { return series_.load_of(i, wait).max_ns; });
    const double unrelated = std::max(kUnrelated, kChanceOfMoves / std::sqrt(longest.size()));
    return unrelated > kMostUnrelated || std::ranges::any_of(work_, [&](size_t column) {
             const auto uneven = [&](size_t i) {
               return series_.load_of(i, column).imbalance_ns();
             };
             return moves_with(longest, exact(uneven)) > unrelated;
           });
  }

  Lie lie_of(std::span<const float> line, size_t plane) const {
    uint32_t lowest = peers_.ranks[0];
    uint32_t highest = lowest;
    for (float least = line[lowest], most = least; const uint32_t rank : peers_.ranks) {
      if (line[rank] < least) [[unlikely]]
        std::tie(least, lowest) = std::pair(line[rank], rank);
      if (line[rank] > most) [[unlikely]]
        std::tie(most, highest) = std::pair(line[rank], rank);
    }
    const double usual_ns = median(gather(line, peers_.few));
    return {plane, highest, lowest, usual_ns, line[highest] - usual_ns, usual_ns - line[lowest]};
  }

  std::vector<Lie> lies_of(size_t column) const {
    std::vector<Lie> lies;
    for (size_t i = 0; i < planes_.size(); ++i)
      lies.push_back(lie_of(sample_.line(planes_[i], column), i));
    return lies;
  }

  std::vector<Lie> lopsided_lies(size_t wait) const {
    std::vector<Lie> lies = lies_of(wait);
    std::erase_if(lies,
                  [&](const Lie& lie) { return !stands_out(lie, lie.above_ns, lie.below_ns); });
    return lies;
  }

  double step_ns(size_t plane) const {
    const Moment& moment = series_.moments[sample_.moment_of(planes_[plane])];
    return moment.recorded_ns / moment.steps.count;
  }

  bool stands_out(const Lie& lie, double this_side_ns, double other_side_ns) const {
    return this_side_ns >
           std::max(kLeastShareOfStep * step_ns(lie.plane), kLopsided * other_side_ns);
  }

  bool matters(std::span<const Lie> lies, double Lie::*side) const {
    double ns = 0;
    for (const Lie& lie : lies) ns += lie.*side;
    for (size_t i = 0; i < planes_.size(); ++i) ns -= kLeastShareOfRun * step_ns(i);
    return ns > 0;
  }

  std::vector<double> exact(const std::function<double(size_t moment)>& figure) const {
    std::vector<double> values;
    for (size_t i = 0; i < series_.moments.size(); ++i) values.push_back(figure(i));
    return values;
  }

  const Series& series_;
  const Sample& sample_;
  const Peers& peers_;
  std::vector<size_t> work_;
  std::vector<uint32_t> planes_;
  std::vector<std::vector<float>> totals_;
  std::vector<Lie> total_lies_;
};

bool was_any_stopped(const query::Trace& trace, const Series& series) {
  const Range<size_t> blocks = trace.blocks(series.steps);
  double stopped_ns = 0;
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    for (const Interference& interference : trace.block(block).interference)
      stopped_ns += interference.stopped_ns;
  }
  return stopped_ns > kLeastShareOfRun * series.recorded_ns;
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
  const Judge judge(series, sample, largest_group, work);
  std::vector<uint8_t> paces(used.size());
  std::atomic<size_t> lopsided_waits = 0;
  for_each_plane(used.size(), [&](size_t i) {
    const size_t column = used[i];
    const bool large = series.regions[column].max_ns > kLeastShareOfRun * series.recorded_ns;
    if (!is_wait(trace, column)) {
      paces[i] = !(large && work.size() > 1 && judge.takes_slack(column));
    } else if (large && judge.is_lopsided(column)) {
      ++lopsided_waits;
      paces[i] = judge.sets_pace(column);
    }
  });
  // Whoever is slow in a wait holds the others up in another. But where several waits have ranks of
  // their own, as in a pipeline, each rank merely waits in its own place.
  // And a stopped process keeps its neighbours waiting, with no work to show for it.
  if (lopsided_waits > kMostLopsided || was_any_stopped(trace, series) ||
      used.size() < work.size() + 2) {
    for (size_t i = 0; i < used.size(); ++i) paces[i] = paces[i] != 0 && !is_wait(trace, used[i]);
  }
  Phases phases = {{{}}, {}};
  for (size_t i = 0; i < used.size(); ++i)
    (paces[i] != 0 ? phases.columns[0] : phases.slack).push_back(used[i]);
  return phases;
}

}  // namespace laggard::analysis
