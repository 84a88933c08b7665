#include "analysis/costs/cost_model.h"

#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A rank gives a point for each of up to so many eras, so that load which moves is not averaged
// away.
constexpr size_t kMostEras = 8;
constexpr size_t kEnoughPoints = 16'384;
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

// Some ranks' mean steps in one era after another.
struct Points {
  std::vector<double> ns;
  std::span<const std::vector<double>> units;  // By count.
  // By count: zero for a point with far fewer units than its era's others. It has no say in that
  // count's cost, since a balancer may have given the rank less just because it is slow.
  std::span<const std::vector<double>> says;
  size_t repeats = 1;  // The points in which one miss can come back.
  std::vector<double> weights = std::vector<double>(ns.size(), 1);

  Points for_count(size_t count) const {
    Points own = *this;
    std::ranges::transform(weights, says[count], own.weights.begin(), std::multiplies{});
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

// The least absolute misses, on which a few slow ranks have next to no pull. No part is negative.
Cost refit(const Points& points, std::span<const size_t> counts, Cost cost) {
  const size_t size = points.ns.size();
  const double least_ns = kLeastMissShare * mean(points.ns);
  auto misses = mapped(indexes(size), [&](size_t i) { return points.miss_ns(cost, i); });
  std::vector<double> weights = points.weights;
  for (int round = 0; round < kRounds; ++round) {
    for (const size_t count : counts) {
      const std::vector<double>& units = points.units[count];
      double& unit_ns = cost.unit_ns[count];
      for (size_t i = 0; i < size; ++i) misses[i] += cost.fixed_ns + unit_ns * units[i];
      const auto slope_around = [&](double centre) {
        const double squares = sum_over(
            size, [&](size_t i) { return weights[i] * (units[i] - centre) * (units[i] - centre); });
        const double products =
            sum_over(size, [&](size_t i) { return weights[i] * (units[i] - centre) * misses[i]; });
        return squares > 0 ? std::max(products / squares, 0.0) : 0;
      };
      const double centre = dot(weights, units) / sum(weights);
      unit_ns = slope_around(centre);
      cost.fixed_ns = std::max(dot(weights, misses) / sum(weights) - unit_ns * centre, 0.0);
      if (cost.fixed_ns == 0) unit_ns = slope_around(0);
      for (size_t i = 0; i < size; ++i) misses[i] -= cost.fixed_ns + unit_ns * units[i];
    }
    for (size_t i = 0; i < size; ++i)
      weights[i] = points.weights[i] / std::max(std::abs(misses[i]), least_ns);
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
  const std::vector<double> units = pick(points.units[count], places);
  Cost cost = {0, std::vector<double>(points.units.size())};
  cost.unit_ns[count] = rival.unit_ns[count] + rival.fixed_ns / median(units);
  const bool holds = std::ranges::max(units) < kEvenRatio * std::ranges::min(units) ||
                     points.gain_ns(rival, cost) == 0;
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
    if (cost.unit_ns[count] == 0) cost.unsure_ns[count] = cost.fixed_ns;
  }
  return fitting.size() == 1 ? Cost{0, fitting[0].unit_ns, cost.unsure_ns} : cost;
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
      const Cost next = refit(own, counts, cost);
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
  cost.miss_ns = median(points.misses_ns(cost));
  return cost;
}

}  // namespace

std::vector<Cost> fit_costs(const CountSample& counts, const Peers& peers) {
  const query::Trace& trace = counts.input.trace;
  const std::span all(counts.planes());
  const size_t eras = std::min({all.size(), kMostEras, kEnoughPoints / peers.ranks.size() + 1});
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
      return mapped(line, [&](double of) { return of >= fewest ? 1.0 : 0; });
    });
  });
  // More cells bring more bytes, but those are not what the work is.
  const auto candidates = filtered(indexes(units.size()), [&](size_t count) {
    return trace.counts()[count] != kBytesSent && sum(units[count]) > 0;
  });
  return query::parallel_map(trace.regions().size(), [&](size_t column) {
    if (is_wait(trace, column)) return Cost{0, std::vector<double>(units.size())};
    auto ns = in_eras([&](auto planes, const auto& own) {
      return counts.ns({&column, 1}, planes, own);
    });
    return fit({std::move(ns), units, says, std::min(eras, peers.ranks.size())}, candidates);
  });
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
