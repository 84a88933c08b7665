#include "analysis/sample/phases.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using Assignment = std::vector<uint32_t>;  // A phase for each pace-setting column.

// A phase's slowest rank is nearly always among the slowest few of one of its regions, or of all.
constexpr size_t kContendersOfColumn = 6;
// Only so many regions, those with the most imbalance, are moved one by one.
constexpr size_t kMostMoved = 12;
constexpr size_t kMostPhases = 8;

// As shares of a step: misfits below these are the error of decoding.
constexpr double kSteadinessFloor = 0.001;
constexpr double kLevelFloor = 0.07;
// Time that the model has but the step did not counts so many times.
constexpr double kImpossible = 5;
// Phases that on the whole take more than the steps did are wrong, whatever else fits.
constexpr double kCostOfOverrun = 30;
// A change must lower the misfit, a logarithm, by this much.
constexpr double kLeastGain = 0.08;

// What is needed of one plane to try an assignment.
struct Contest {
  size_t contenders = 0;
  std::vector<float> values;  // By column, then by contender.
  double step_ns = 0;

  double paced_ns(const Assignment& assignment) const {
    std::vector<float> sums((std::ranges::max(assignment) + 1) * contenders);
    for (size_t column = 0; column < assignment.size(); ++column) {
      float* sum = &sums[assignment[column] * contenders];
      for (size_t i = 0; i < contenders; ++i) sum[i] += values[column * contenders + i];
    }
    double ns = 0;
    for (size_t first = 0; first < sums.size(); first += contenders)
      ns += std::ranges::max(std::span(sums).subspan(first, contenders));
    return ns;
  }
};

void add_slowest(std::span<const float> line, std::set<uint32_t>& ranks) {
  std::vector<std::pair<float, uint32_t>> slowest;  // A heap with the least on top.
  for (uint32_t rank = 0; rank < line.size(); ++rank) {
    if (slowest.size() == kContendersOfColumn) {
      if (line[rank] <= slowest[0].first) continue;
      std::ranges::pop_heap(slowest, std::greater{});
      slowest.pop_back();
    }
    slowest.emplace_back(line[rank], rank);
    std::ranges::push_heap(slowest, std::greater{});
  }
  for (const auto& [ns, rank] : slowest) ranks.insert(rank);
}

Contest contest_in(const Sample& sample, size_t plane, const Moment& moment,
                   std::span<const size_t> columns) {
  std::set<uint32_t> ranks;
  for (const RankValue& entry : moment.slowest()) ranks.insert(entry.rank);
  for (const size_t column : columns) add_slowest(sample.line(plane, column), ranks);
  Contest contest = {ranks.size(), {}, std::max(moment.recorded_ns / moment.steps.count, 1.0)};
  for (const size_t column : columns) {
    for (const uint32_t rank : ranks) contest.values.push_back(sample.line(plane, column)[rank]);
  }
  return contest;
}

// What the phases leave of each step is communication. It should be steady, small, and possible.
double misfit(std::span<const Contest> contests, const Assignment& assignment) {
  std::vector<double> left;
  double off = 0;
  double over = 0;
  for (const Contest& contest : contests) {
    const double ns = left.emplace_back(contest.step_ns - contest.paced_ns(assignment));
    off += (ns < 0 ? -kImpossible * ns : ns) / contest.step_ns;
    over -= ns / contest.step_ns;
  }
  const double usual_ns = middle(left);
  double unsteady = 0;
  for (size_t i = 0; i < left.size(); ++i)
    unsteady += std::abs(left[i] - usual_ns) / contests[i].step_ns;
  return std::log(unsteady / left.size() + kSteadinessFloor) +
         std::log(off / left.size() + kLevelFloor) +
         kCostOfOverrun * std::max(over / left.size() - kLeastSaving, 0.0);
}

// Numbered by first appearance, so that equal ones are equal.
Assignment renumbered(Assignment assignment) {
  std::vector<uint32_t> order;
  for (uint32_t& phase : assignment) {
    if (std::ranges::count(order, phase) == 0) order.push_back(phase);
    phase = std::min<size_t>(std::ranges::find(order, phase) - order.begin(), kMostPhases - 1);
  }
  return assignment;
}

// Those that cut a phase in two in the order of columns, or move one column.
std::vector<Assignment> neighbours(const Assignment& from, std::span<const uint32_t> movable) {
  const uint32_t fresh = std::ranges::max(from) + 1;
  std::set<Assignment> found;
  const auto add = [&](const Assignment& next) { found.insert(renumbered(next)); };
  const size_t stride = from.size() / (4 * kMostMoved) + 1;
  for (size_t cut = 1; cut < from.size(); cut += stride) {
    Assignment next = from;
    std::replace(next.begin() + cut, next.end(), from[cut], fresh);
    add(next);
  }
  for (uint32_t phase = 0; phase <= fresh; ++phase) {
    for (const uint32_t column : movable) {
      Assignment next = from;
      next[column] = phase;
      add(next);
    }
  }
  return {found.begin(), found.end()};
}

Assignment improve(Assignment best, std::span<const Contest> contests,
                   std::span<const uint32_t> movable) {
  for (double least = misfit(contests, best);;) {
    const std::vector<Assignment> tried = neighbours(best, movable);
    std::vector<double> misfits(tried.size());
    query::parallel_for(tried.size(), [&](size_t i) { misfits[i] = misfit(contests, tried[i]); });
    const auto found = std::ranges::min_element(misfits);
    if (!(*found < least - kLeastGain)) return best;
    least = *found;
    best = tried[found - misfits.begin()];
  }
}

}  // namespace

std::vector<size_t> Phases::pace_columns() const {
  std::vector<size_t> all;
  for (const std::vector<size_t>& phase : columns)
    all.insert(all.end(), phase.begin(), phase.end());
  return all;
}

size_t Phases::phase_of(size_t column) const {
  const auto has_it = [&](const std::vector<size_t>& of) {
    return std::ranges::count(of, column) > 0;
  };
  return std::ranges::find_if(columns, has_it) - columns.begin();
}

double least_slack_ns(const Sample& sample, size_t plane, const std::vector<Peers>& groups,
                      const Phases& phases) {
  double least_ns = std::numeric_limits<double>::max();
  for (const Peers& peers : groups) {
    double ns = 0;
    for (const size_t column : phases.slack)
      ns += std::ranges::min(gather(sample.line(plane, column), peers.ranks));
    least_ns = std::min(least_ns, ns);
  }
  return least_ns;
}

void split_phases(const Series& series, const Sample& sample, Phases& phases) {
  const std::vector<size_t> columns = phases.columns[0];
  if (columns.size() < 2 || phases.slack.empty()) return;
  const std::vector<uint32_t> planes =
      thinned<uint32_t>(all_but({}, sample.planes()), 2 * kFewPlanes);
  std::vector<Contest> contests(planes.size());
  for_each_plane(planes.size(), [&](size_t i) {
    contests[i] =
        contest_in(sample, planes[i], series.moments[sample.moment_of(planes[i])], columns);
  });
  std::vector<uint32_t> movable = all_but({}, columns.size());
  std::ranges::stable_sort(movable, std::greater{},
                           [&](uint32_t i) { return series.regions[columns[i]].imbalance_ns(); });
  movable.resize(std::min(movable.size(), kMostMoved));

  const Assignment best = improve(Assignment(columns.size()), contests, movable);
  phases.columns.assign(std::ranges::max(best) + 1, {});
  for (size_t i = 0; i < columns.size(); ++i) phases.columns[best[i]].push_back(columns[i]);
}

}  // namespace laggard::analysis
