#include "analysis/waits/phases.h"

#include <algorithm>
#include <cmath>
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
  std::vector<std::vector<float>> values;  // By column, then by contender.
  double step_ns = 0;
};

Contest contest_in(const Sample& sample, size_t plane, const Moment& moment,
                   std::span<const size_t> columns) {
  std::set<uint32_t> found;
  for (const RankValue& entry : moment.slowest()) found.insert(entry.rank);
  for (const size_t column : columns) {
    std::vector<uint32_t> slowest(std::min<size_t>(kContendersOfColumn, sample.ranks()));
    const auto ns = [line = sample.line(plane, column)](uint32_t rank) { return line[rank]; };
    std::ranges::partial_sort_copy(indexes(sample.ranks()), slowest, std::greater{}, ns, ns);
    found.insert(slowest.begin(), slowest.end());
  }
  const std::vector<uint32_t> ranks(found.begin(), found.end());
  return {mapped(columns, [&](size_t of) { return gather(sample.line(plane, of), ranks); }),
          std::max(moment.recorded_ns / moment.steps.count, 1.0)};
}

// What the phases leave of each step is communication. It should be steady, small, and possible.
double misfit(std::span<const Contest> contests, const Assignment& assignment) {
  const std::vector<double> left = mapped(contests, [&](const Contest& of) {
    std::vector sums(std::ranges::max(assignment) + 1, std::vector<float>(of.values[0].size()));
    for (size_t column = 0; column < assignment.size(); ++column) {
      std::vector<float>& own = sums[assignment[column]];
      std::ranges::transform(own, of.values[column], own.begin(), std::plus{});
    }
    return of.step_ns - sum(mapped(sums, largest));
  });
  const auto share = [&](const auto& term) {
    return sum_over(left.size(), [&](size_t i) { return term(left[i]) / contests[i].step_ns; }) /
           left.size();
  };
  const double usual_ns = middle(left);
  return std::log(share([&](double ns) { return std::abs(ns - usual_ns); }) + kSteadinessFloor) +
         std::log(share([](double ns) { return std::max(-kImpossible * ns, ns); }) + kLevelFloor) +
         kCostOfOverrun * std::max(share(std::negate{}) - kLeastSaving, 0.0);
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

}  // namespace

size_t Phases::phase_of(size_t column) const {
  const auto has_it = [&](const auto& of) { return std::ranges::count(of, column) > 0; };
  return std::ranges::find_if(columns, has_it) - columns.begin();
}

double least_slack_ns(const Sample& sample, size_t plane, const std::vector<Peers>& groups,
                      const Phases& phases) {
  return std::ranges::min(mapped(groups, [&](const Peers& peers) {
    return sum_over(phases.slack.size(), [&](size_t i) {
      return std::ranges::min(gather(sample.line(plane, phases.slack[i]), peers.ranks));
    });
  }));
}

double growth_by_rank_ns(const Sample& sample, size_t wait) {
  const std::vector<uint32_t> ranks = all_but({}, sample.ranks());
  const std::vector<double> ns = sample.over_run({&wait, 1}, ranks);
  return ranks.size() > 1 && std::abs(correlation(ranks, ns)) > 1 - kLeastSaving
             ? std::abs(ns.back() - ns.front()) / (ranks.size() - 1)
             : 0;
}

std::vector<std::vector<size_t>> split_at_barriers(const Series& series, const Sample& sample,
                                                   const std::vector<size_t>& columns) {
  if (columns.size() < 2) return {columns};
  const auto planes = thinned<uint32_t>(all_but({}, sample.planes()), 2 * kFewPlanes);
  const std::vector<Contest> contests = query::parallel_map(planes.size(), [&](size_t i) {
    return contest_in(sample, planes[i], series.moments[sample.moment_of(planes[i])], columns);
  });
  std::vector<uint32_t> movable = all_but({}, columns.size());
  std::ranges::stable_sort(movable, std::greater{},
                           [&](uint32_t i) { return series.regions[columns[i]].imbalance_ns(); });
  movable.resize(std::min(movable.size(), kMostMoved));

  Assignment best(columns.size());
  for (double least = misfit(contests, best);;) {
    const std::vector<Assignment> tried = neighbours(best, movable);
    const auto fit = [&](size_t i) { return std::pair(misfit(contests, tried[i]), i); };
    const auto [found, place] = std::ranges::min(query::parallel_map(tried.size(), fit));
    if (!(found < least - kLeastGain)) break;
    std::tie(least, best) = std::tie(found, tried[place]);
  }
  std::vector<std::vector<size_t>> parts(std::ranges::max(best) + 1);
  for (size_t i = 0; i < columns.size(); ++i) parts[best[i]].push_back(columns[i]);
  return parts;
}

}  // namespace laggard::analysis
