#include "analysis/costs/cost_model.h"

#include <cmath>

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
// A count must take away so many typical misses for each era, which chance does not.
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
  std::vector<double> weights;

  double miss_ns(const Cost& cost, size_t i) const {
    return ns[i] - cost.fixed_ns - sum_of(indexes(units.size()), [&](size_t of) {
             return cost.unit_ns[of] * units[of][i];
           });
  }
  std::vector<double> misses_ns(const Cost& cost) const {
    return mapped(indexes(ns.size()), [&](size_t i) { return std::abs(miss_ns(cost, i)); });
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

// Takes in one count after another, the most telling first. Ranks under a count's `fewest` have no
// say in its cost: a balancer may have given them less just because they are slow.
Cost fit(Points points, std::vector<size_t> candidates, std::span<const double> fewest,
         size_t eras) {
  Cost cost = {median(points.ns), std::vector<double>(points.units.size())};
  const double mean_ns = mean(points.ns);
  std::vector<size_t> taken;
  while (mean_ns > 0) {
    const std::vector<double> misses = points.misses_ns(cost);
    double most_gain_ns = 0;
    std::tuple<Cost, std::vector<size_t>, std::vector<double>> best;
    for (const size_t count : candidates) {
      Points own = points;
      for (const size_t i : indexes(own.ns.size()))
        own.weights[i] *= own.units[count][i] >= fewest[count] ? 1 : 0;
      if (sum(own.weights) == 0) continue;
      std::vector<size_t> counts = taken;
      counts.push_back(count);
      const Cost next = refit(own, counts, cost);
      const std::vector<double> left = own.misses_ns(next);
      const double gain_ns = dot(own.weights, misses) - dot(own.weights, left);
      if (gain_ns <=
              std::max(most_gain_ns,
                       kLeastEvidence * eras * std::max(median(left), kLeastMissShare * mean_ns)) ||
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
  if (taken.empty()) cost.fixed_ns = mean_ns;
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
  const auto fewest = mapped(units, [](const auto& of) {
    return (1 - kLeastMissShare / 2) * median(of) - kFarDeviations * spread(of);
  });
  const auto candidates = filtered(indexes(units.size()), [&](size_t count) {
    // More cells bring more bytes, but those are not what the work is.
    return trace.counts()[count] != kBytesSent && !units[count].empty() &&
           std::ranges::max(units[count]) > (1 + kLeastMissShare) * fewest[count];
  });
  return query::parallel_map(trace.regions().size(), [&](size_t column) {
    if (is_wait(trace, column)) return Cost{0, std::vector<double>(units.size())};
    auto ns = in_eras([&](auto planes, const auto& own) {
      return counts.ns({&column, 1}, planes, own);
    });
    std::vector<double> weights(ns.size(), 1);
    return fit({std::move(ns), units, std::move(weights)}, candidates, fewest, eras);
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
  }
  return all;
}

}  // namespace laggard::analysis
