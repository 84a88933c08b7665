#include "analysis/costs/cost_model.h"

#include <cmath>
#include <map>
#include <utility>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "model/vectorised.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A rank gives a point for each of up to so many eras, so that load which moves is not averaged
// away.
constexpr size_t kMostEras = 8;
constexpr size_t kEnoughPoints = 16'384;
// One step more or less leaves so many even.
constexpr size_t kLeastStepsOfEra = 24;
// Reweighted least squares come close to the least absolute misses in so many rounds.
constexpr int kRounds = 24;
// A count must take away so many typical misses, which chance does not. A slow rank misses in every
// era and a slow era on every rank, so each miss counts as the fewer of those.
constexpr double kLeastEvidence = 8;
// Decoding makes many values equal, so a typical miss counts as at least this share of the time.
constexpr double kLeastMissShare = 0.002;
// A count must also explain this share of some rank's time.
constexpr double kLeastShare = 0.1;
// A rank has far fewer units than its peers from so many deviations below their middle.
constexpr double kFarDeviations = 3;
// Balancers weigh few counts, and many together would fit anything.
constexpr size_t kMostBalanced = 4;
// A count is stored to within this share of its largest.
constexpr double kDecodingShare = 0.02;
// If most ranks leave before this share of a run, the others are the run.
constexpr double kLeastCommonShare = 0.25;

// Output is left to one rank in this many, or in more.
constexpr size_t kFewestForWriter = 8;

// Some ranks' mean steps in one era after another.
struct Points {
  std::vector<double> ns;
  std::span<const std::vector<double>> units;  // By count.
  // By count: zero for a point with far fewer units than its era's others. It has no say in that
  // count's cost, since a balancer may have given the rank less just because it is slow.
  std::span<const std::vector<double>> says;
  // By count: one for a point with far more units. It has a say in that count's cost whatever it
  // lacks of others, since a balancer that weighs both gives it fewer of those.
  std::span<const std::vector<double>> insists;
  size_t repeats = 1;  // The points in which one miss can come back.
  // Ranks that never wait fill every tick, so their times are even whatever a unit costs.
  bool fills_ticks = false;
  std::vector<double> weights = std::vector<double>(ns.size(), 1);

  Points for_count(size_t count) const {
    Points own = *this;
    std::ranges::transform(weights, says[count], own.weights.begin(), std::multiplies{});
    std::ranges::transform(own.weights, insists[count], own.weights.begin(), std::ranges::max);
    return own;
  }
  double miss_ns(const Cost& cost, size_t i) const {
    return ns[i] - cost.fixed_ns - sum_of(indexes(units.size()), [&](size_t of) {
             return cost.unit_ns[of] * units[of][i];
           });
  }
  std::vector<double> misses_ns(const Cost& cost) const {
    return mapped(indexes(ns.size()), [&](size_t i) { return std::abs(miss_ns(cost, i)); });
  }
  // By how much the misses of one cost are less than another's, or zero if chance can do that.
  double gain_ns(const Cost& cost, const Cost& rival) const {
    const std::vector<double> left = misses_ns(cost);
    const double gain_ns = dot(weights, misses_ns(rival)) - dot(weights, left);
    return gain_ns > kLeastEvidence * repeats * std::max(median(left), kLeastMissShare * mean(ns))
               ? gain_ns
               : 0;
  }
};

using Matrix = std::vector<std::vector<double>>;

// Solves normal equations, whose last column is the right side, for the unknowns in `free`. The
// others are zero, as is one that the earlier ones determine, or that would be negative.
std::vector<double> solve(const Matrix& equations, std::vector<size_t> free) {
  constexpr double kDependent = 1e-12;
  Matrix rows = equations;
  for (const size_t pivot : std::vector(free)) {
    if (rows[pivot][pivot] <= kDependent * equations[pivot][pivot]) {
      std::erase(free, pivot);
      continue;
    }
    for (const size_t row : free) {
      const double times = row == pivot ? 0 : rows[row][pivot] / rows[pivot][pivot];
      for (size_t i = 0; i < rows[row].size(); ++i) rows[row][i] -= times * rows[pivot][i];
    }
  }
  std::vector<double> parts(equations.size());
  for (const size_t of : free) parts[of] = rows[of].back() / rows[of][of];
  const auto worst = std::ranges::min_element(
      free, {}, [&](size_t of) { return parts[of] * std::sqrt(equations[of][of]); });
  if (worst == free.end() || parts[*worst] >= 0) return parts;
  free.erase(worst);
  return solve(equations, std::move(free));
}

LAGGARD_VECTORISED void multiply(std::span<const double> a, const double* b,
                                 double* __restrict products) {
  for (size_t i = 0; i < a.size(); ++i) products[i] = a[i] * b[i];
}

LAGGARD_VECTORISED void take_part(std::span<const double> term, double part,
                                  double* __restrict left) {
  for (size_t i = 0; i < term.size(); ++i) left[i] -= part * term[i];
}

LAGGARD_VECTORISED void reweigh(std::span<const double> misses_ns, const double* given,
                                double least_ns, double* __restrict weights) {
  for (size_t i = 0; i < misses_ns.size(); ++i) {
    const double miss_ns = std::abs(misses_ns[i]);
    weights[i] = given[i] / (miss_ns < least_ns ? least_ns : miss_ns);
  }
}

// The least absolute misses, on which a few slow ranks have next to no pull. No part is negative.
Cost fit_together(const Points& points, std::span<const size_t> counts, bool has_fixed = true) {
  const size_t size = points.ns.size();
  const double least_ns = kLeastMissShare * mean(points.ns);
  const std::vector<double> ones(size, has_fixed ? 1 : 0);
  std::vector<std::span<const double>> terms = {ones};
  for (const size_t count : counts) terms.emplace_back(points.units[count]);
  const auto unknowns = mapped(indexes(terms.size()), std::identity{});
  terms.emplace_back(points.ns);
  Cost cost = {0, std::vector<double>(points.units.size())};
  std::vector<double> weights = points.weights, line(size);
  for (int round = 0; round < kRounds; ++round) {
    const Matrix equations = mapped(unknowns, [&](size_t row) {
      multiply(weights, terms[row].data(), line.data());
      return mapped(terms, [&](std::span<const double> term) { return dot(line, term); });
    });
    const std::vector<double> parts = solve(equations, unknowns);
    line = points.ns;
    for (const size_t of : unknowns) {
      (of == 0 ? cost.fixed_ns : cost.unit_ns[counts[of - 1]]) = parts[of];
      take_part(terms[of], parts[of], line.data());
    }
    reweigh(line, points.weights.data(), least_ns, weights.data());
  }
  return cost;
}

// The cost if all of the time is that of one count. Empty if the points speak against that. Even
// numbers cannot: what they seem to show of a fixed part is the error of their decoding.
std::optional<Cost> in_proportion(const Points& all, size_t count, const Cost& rival) {
  const Points points = all.for_count(count);
  const auto places = filtered(boost::irange<uint32_t>(points.ns.size()), [&](size_t i) {
    return points.weights[i] * points.units[count][i] > 0;
  });
  if (places.empty()) return std::nullopt;
  // Whoever has no units would then take no time.
  const auto empty = filtered(boost::irange<uint32_t>(points.ns.size()),
                              [&](size_t i) { return points.units[count][i] == 0; });
  if (empty.size() >= places.size() &&
      2 * median(pick(points.ns, empty)) > median(pick(points.ns, places)))
    return std::nullopt;
  const std::vector<double> units = pick(points.units[count], places);
  Cost cost = {0, std::vector<double>(points.units.size())};
  cost.unit_ns[count] = rival.unit_ns[count] + rival.fixed_ns / median(units);
  const bool holds = std::ranges::max(units) < kEvenRatio * std::ranges::min(units) ||
                     points.fills_ticks || points.gain_ns(rival, cost) == 0;
  return holds ? std::optional(cost) : std::nullopt;
}

// Whether one cost fits better than another, where the two plainly differ. Neither was fitted, so
// one heavy rank is evidence enough.
bool beats(Points points, const Cost& cost, const Cost& rival) {
  for (const size_t i : indexes(points.ns.size())) {
    if (std::abs(points.miss_ns(cost, i) - points.miss_ns(rival, i)) <
        (kEvenRatio - 1) * points.ns[i])
      points.weights[i] = 0;
  }
  points.repeats = 1;
  return points.gain_ns(cost, rival) > 0;
}

// A program that partitions by its cells has equally many on all ranks, and their cost would pass
// for a fixed one. So time is fixed only if none of the `owners` can have all of it.
Cost without_needless_fixed_part(const Points& points, std::span<const size_t> owners, Cost cost) {
  const auto all = mapped(owners, [&](size_t of) { return in_proportion(points, of, cost); });
  std::vector<Cost> fitting;
  for (size_t i = 0; const std::optional<Cost>& own : all) {
    const size_t count = owners[i++];
    if (!own || std::ranges::any_of(all, [&, &rival = *own](const auto& of) {
          return of && beats(points.for_count(count), *of, rival);
        }))
      continue;
    fitting.push_back(*own);
    // A small fixed part beside a fitted cost is the error of decoding.
    if (cost.unit_ns[count] == 0 || 2 * cost.fixed_ns > mean(points.ns))
      cost.unsure_ns[count] = cost.fixed_ns;
  }
  return fitting.size() == 1 ? Cost{0, fitting[0].unit_ns, cost.unsure_ns} : cost;
}

// A balancer that weighs several counts leaves the ranks' times even. No count then explains
// anything by itself, and what seems to be a fixed part is the error of their decoding.
Cost with_balanced_counts(const Points& points, std::span<const size_t> candidates, Cost rival) {
  const auto uneven = filtered(candidates, [&](size_t of) {
    return std::ranges::max(points.units[of]) > kEvenRatio * std::ranges::min(points.units[of]);
  });
  const double usual_ns = median(points.ns);
  if (uneven.size() < 2 || uneven.size() > kMostBalanced ||
      2 * spread(points.ns) >= (kEvenRatio - 1) * usual_ns)
    return rival;
  Cost cost = fit_together(points, uneven, /*has_fixed=*/false);
  const bool is_shared =
      std::ranges::count_if(uneven, [&](size_t of) {
        return cost.unit_ns[of] * std::ranges::max(points.units[of]) > kLeastShare * usual_ns;
      }) > 1;
  const bool fits =
      points.gain_ns(rival, cost) == 0 || mean(points.misses_ns(cost)) < kDecodingShare * usual_ns;
  if (!is_shared || !fits || beats(points, rival, cost)) return rival;
  for (const size_t of : uneven) cost.unsure_ns[of] = cost.unit_ns[of] * mean(points.units[of]);
  return cost;
}

// Takes in one count after another, the most telling first.
Cost fit(Points points, std::vector<size_t> candidates) {
  Cost cost = {median(points.ns), std::vector<double>(points.units.size())};
  const double mean_ns = mean(points.ns);
  std::vector<size_t> taken;
  while (mean_ns > 0) {
    double most_gain_ns = 0;
    std::tuple<Cost, std::vector<size_t>, std::vector<double>> best;
    for (const size_t count : candidates) {
      const Points own = points.for_count(count);
      const auto [least, most] = std::ranges::minmax(own.units[count]);
      if (sum(own.weights) == 0 || most <= (1 + kLeastMissShare) * least) continue;
      std::vector<size_t> counts = taken;
      counts.push_back(count);
      const Cost next = fit_together(own, counts);
      const double gain_ns = own.gain_ns(next, cost);
      if (gain_ns <= most_gain_ns ||
          next.unit_ns[count] * std::ranges::max(own.units[count]) < kLeastShare * mean_ns)
        continue;
      most_gain_ns = gain_ns;
      best = {next, counts, own.weights};
    }
    if (most_gain_ns == 0) break;
    std::tie(cost, taken, points.weights) = best;
    std::erase(candidates, taken.back());
  }
  // The median would be zero in a region that runs in only some eras.
  if (taken.empty() && cost.fixed_ns * kEvenRatio < mean_ns) cost.fixed_ns = mean_ns;
  if (taken.size() < 2)
    cost = without_needless_fixed_part(points, taken.empty() ? candidates : taken, cost);
  if (cost.fixed_ns > kLeastShare * mean_ns && sum(cost.unsure_ns) == 0)
    cost = with_balanced_counts(points, taken.empty() ? candidates : taken, cost);
  cost.miss_ns = median(points.misses_ns(cost));
  return cost;
}

// The ranks of the hosts with the usual units. Empty unless whole hosts differ, and no one's ranks.
std::vector<uint32_t> on_usual_hosts(const CountSample& counts, size_t count,
                                     std::span<const size_t> planes,
                                     std::span<const uint32_t> ranks) {
  const std::vector<uint32_t>& host_of = counts.input.trace.hosts().of_rank;
  if (host_of.empty() || ranks.empty()) return {};
  std::map<uint32_t, std::vector<uint32_t>> by_host;
  for (const uint32_t rank : ranks) by_host[host_of[rank]].push_back(rank);
  std::vector<double> levels;
  for (const auto& [host, own] : by_host) {
    const auto [least, most] = std::ranges::minmax(counts.units(count, planes, own));
    const double error = std::ranges::max(counts.errors(count, planes, own));
    if (own.size() < kLeastStructure || least <= error ||
        most - error > kEvenRatio * (least + error))
      return {};
    levels.push_back((least + most) / 2);
  }
  std::vector<double> sorted = levels;
  std::ranges::sort(sorted);
  const double usual = sorted[sorted.size() / 2];
  std::vector<uint32_t> like;
  for (size_t i = 0; const auto& [host, own] : by_host) {
    const double level = levels[i++];
    if (level < kEvenRatio * usual && usual < kEvenRatio * level) append(like, own);
  }
  return like.size() < ranks.size() ? like : std::vector<uint32_t>();
}

bool fills_ticks(const CountSample& counts, const Peers& peers, std::span<const size_t> planes) {
  const Input& input = counts.input;
  const auto is_filled = [&](size_t plane) {
    const Moment& moment = input.series.moments[input.sample.moment_of(plane)];
    const std::vector<uint32_t> ranks = counts.staying({&plane, 1}, peers.ranks);
    return moment.by_clock && !ranks.empty() &&
           kEvenRatio * std::ranges::min(counts.ns(work_columns(input.trace), {&plane, 1}, ranks)) >
               moment.wall_ns / moment.steps.count;
  };
  const auto some = thinned<size_t>(planes, kFewestPlanes);
  return 2 * std::ranges::count_if(some, is_filled) > std::ssize(some);
}

// Whether each rank is done earlier than the middle one, and takes as long for a unit in some large
// region. A balancer would have given a slow machine enough to take as long as the others.
std::vector<bool> are_as_quick(const CountSample& counts, std::span<const size_t> planes,
                               std::span<const uint32_t> ranks, std::span<const double> units) {
  const Series& series = counts.input.series;
  std::vector<bool> quick(ranks.size());
  for (const size_t column : work_columns(counts.input.trace)) {
    if (series.regions[column].mean_ns < kLeastShare * series.work.mean_ns) continue;
    const std::vector<double> ns = counts.ns({&column, 1}, planes, ranks);
    const double usual_ns = median(ns), usual = median(units);
    for (const size_t i : indexes(ns.size())) {
      const double due_ns = usual_ns * units[i];
      quick[i] =
          quick[i] || (ns[i] * usual < kEvenRatio * due_ns && kEvenRatio * ns[i] * usual > due_ns);
    }
  }
  const std::vector<double> all_ns = counts.ns(work_columns(counts.input.trace), planes, ranks);
  for (const double most_ns = (1 - kLeastExcess) * median(all_ns);
       const size_t i : indexes(all_ns.size()))
    quick[i] = quick[i] && all_ns[i] < most_ns;
  return quick;
}

// A count that is set falls into the tick in which its step ends, so an era of ticks has the count
// of one step more or less than it has the time of.
size_t most_eras(const CountSample& counts, const Peers& peers, std::span<const size_t> planes) {
  if (!counts.input.series.in_ticks()) return planes.size();
  size_t steps = 0;
  for (const size_t count : indexes(counts.counts())) {
    if (counts.input.trace.counts()[count] == kBytesSent) continue;
    steps = std::max<size_t>(steps, largest(mapped(peers.few, [&](uint32_t rank) -> float {
                               return std::ranges::count_if(planes, [&](size_t of) {
                                 return counts.line(of, count)[rank] > 0;
                               });
                             })));
  }
  return steps >= kNearlyWhole * planes.size() ? planes.size()
                                               : std::max<size_t>(steps / kLeastStepsOfEra, 1);
}

}  // namespace

std::span<const size_t> common_planes(const CountSample& counts, const Peers& peers) {
  const auto with_over = [&](size_t ranks) {
    const auto end = std::ranges::partition_point(counts.planes(), [&](size_t plane) {
      return counts.staying({&plane, 1}, peers.ranks).size() > ranks;
    });
    return std::span(counts.planes().begin(), end);
  };
  const std::span common = with_over(peers.ranks.size() / 2), all = with_over(0);
  if (all.empty()) return counts.planes();
  return common.size() >= kLeastCommonShare * all.size() ? common : all;
}

std::vector<Cost> fit_costs(const CountSample& counts, const Peers& peers) {
  const query::Trace& trace = counts.input.trace;
  const std::span all = common_planes(counts, peers);
  const size_t eras =
      std::min({most_eras(counts, peers, all), kMostEras, kEnoughPoints / peers.ranks.size() + 1});
  const bool is_busy = fills_ticks(counts, peers, all);
  const auto era = [&](size_t i) {
    return all.first((i + 1) * all.size() / eras).subspan(i * all.size() / eras);
  };
  const auto ranks =
      mapped(indexes(eras), [&](size_t i) { return counts.staying(era(i), peers.ranks); });
  const auto in_eras = [&](const auto& figures) {
    return flattened(mapped(indexes(eras), [&](size_t i) {
      return ranks[i].empty() ? std::vector<double>() : figures(era(i), ranks[i]);
    }));
  };
  const auto units = mapped(indexes(counts.counts()), [&](size_t count) {
    return in_eras([&](auto planes, const auto& own) { return counts.units(count, planes, own); });
  });
  const auto says = mapped(indexes(counts.counts()), [&](size_t count) {
    return in_eras([&](auto planes, const auto& own) {
      const std::vector<double> line = counts.units(count, planes, own);
      const double fewest =
          std::min(median(line) / kEvenRatio, median(line) - kFarDeviations * spread(line));
      // Where the others' numbers differ, those show the cost by themselves.
      const auto [least, most] =
          std::ranges::minmax(filtered(line, [&](double of) { return of >= fewest; }));
      const std::vector<bool> quick = most < kEvenRatio * least
                                          ? are_as_quick(counts, planes, own, line)
                                          : std::vector<bool>(line.size());
      return mapped(indexes(line.size()),
                    [&](size_t i) { return line[i] >= fewest || quick[i] ? 1.0 : 0; });
    });
  });
  const auto insists = mapped(indexes(counts.counts()), [&](size_t count) {
    return in_eras([&](auto planes, const auto& own) {
      const std::vector<double> line = counts.units(count, planes, own);
      const double most =
          std::max(median(line) * kEvenRatio, median(line) + kFarDeviations * spread(line)) +
          std::ranges::max(counts.errors(count, planes, own));
      return mapped(line, [&](double of) { return of > most ? 1.0 : 0; });
    });
  });
  // More cells bring more bytes, but those are not what the work is.
  const auto candidates = filtered(indexes(units.size()), [&](size_t count) {
    return trace.counts()[count] != kBytesSent && sum(units[count]) > 0;
  });
  // A region is not a count's if only one or a few of the ranks with many units run it.
  const std::vector<uint32_t> staying = counts.staying(all, peers.ranks);
  const auto holders = mapped(indexes(counts.counts()), [&](size_t count) {
    return staying.empty() ? staying : ranks_over(counts.units(count, all, staying), 0.5);
  });
  const auto may_bear = [&](size_t count, const std::vector<double>& ns) {
    const std::vector<double> theirs_ns = pick(ns, holders[count]);
    return median(theirs_ns) >= kLeastShare * mean(theirs_ns) ||
           ranks_over(theirs_ns, kLeastShare).size() >
               std::max<size_t>(theirs_ns.size() / kFewestForWriter, 1);
  };
  return query::parallel_map(trace.regions().size(), [&](size_t column) {
    if (is_wait(trace, column)) return Cost{0, std::vector<double>(units.size())};
    auto ns = in_eras([&](auto planes, const auto& own) {
      return counts.ns({&column, 1}, planes, own);
    });
    const std::vector<double> own_ns = counts.ns({&column, 1}, all, staying);
    return fit({std::move(ns), units, says, insists, std::min(eras, peers.ranks.size()), is_busy},
               filtered(candidates, [&](size_t of) { return may_bear(of, own_ns); }));
  });
}

void allow_for_balanced_hosts(const CountSample& counts, const Peers& peers,
                              std::span<Cost> costs) {
  const auto has_a_count = [](const Cost& of) { return sum(of.unit_ns) + sum(of.unsure_ns) > 0; };
  if (std::ranges::any_of(costs, has_a_count)) return;
  const std::span planes = common_planes(counts, peers);
  const auto like = mapped(indexes(counts.counts()), [&](size_t count) {
    return counts.input.trace.counts()[count] == kBytesSent
               ? std::vector<uint32_t>()
               : on_usual_hosts(counts, count, planes, counts.staying(planes, peers.ranks));
  });
  const auto owners = filtered(indexes(like.size()), [&](size_t of) { return !like[of].empty(); });
  for (Cost& cost : costs) {
    for (const size_t count : owners) cost.unsure_ns[count] = cost.fixed_ns;
    if (owners.size() != 1) continue;
    cost.unit_ns[owners[0]] =
        std::exchange(cost.fixed_ns, 0) / median(counts.units(owners[0], planes, like[owners[0]]));
  }
}

std::vector<double> expected_ns(const CountSample& counts, const Cost& cost,
                                std::span<const size_t> planes, std::span<const uint32_t> ranks) {
  std::vector<double> ns(ranks.size(), cost.fixed_ns);
  for (const size_t count : indexes(counts.counts())) {
    if (cost.unit_ns[count] == 0) continue;
    for (size_t i = 0; const double units : counts.units(count, planes, ranks))
      ns[i++] += cost.unit_ns[count] * units;
  }
  return ns;
}

Cost cost_of(std::span<const Cost> costs, std::span<const size_t> columns) {
  Cost all = {0, std::vector<double>(costs[0].unit_ns.size())};
  for (const size_t column : columns) {
    all.fixed_ns += costs[column].fixed_ns;
    all.miss_ns += costs[column].miss_ns;
    std::ranges::transform(all.unit_ns, costs[column].unit_ns, all.unit_ns.begin(), std::plus{});
    std::ranges::transform(all.unsure_ns, costs[column].unsure_ns, all.unsure_ns.begin(),
                           std::plus{});
  }
  return all;
}

}  // namespace laggard::analysis
