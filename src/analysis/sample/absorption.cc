#include "analysis/sample/absorption.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <tuple>
#include <utility>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

constexpr size_t kRanksCompared = 64;
constexpr size_t kPlanesCompared = 48;
constexpr size_t kMostSweeps = 20;
// How much a group's mean counts, beside one rank's distance from it.
constexpr double kWeightOfGroup = 0.3;
// In the logarithm of the sums' squares.
constexpr double kCostOfReturn = 0.05;
constexpr double kLeastSquares = 1e-6;
constexpr size_t kLongestRun = 4;
constexpr size_t kMostMovedInRuns = 48;
// A group runs a region that has this share of its work.
constexpr double kLeastShareOfWork = 0.02;

// A few ranks of each group, and the slowest of each column, since those show most.
std::vector<std::vector<uint32_t>> ranks_to_compare(const Sample& sample, size_t plane,
                                                    const std::vector<Peers>& groups,
                                                    std::span<const size_t> columns) {
  std::vector<std::vector<uint32_t>> all;
  for (const Peers& peers : groups) {
    std::vector<uint32_t>& ranks = all.emplace_back(thinned<uint32_t>(peers.few, kRanksCompared));
    for (const size_t column : columns) {
      const std::vector<float> values = gather(sample.line(plane, column), peers.ranks);
      ranks.push_back(peers.ranks[std::ranges::find(values, largest(values)) - values.begin()]);
    }
  }
  return all;
}

// By column: how far ranks lie from all others. Every plane has the same weight.
std::vector<std::vector<double>> deviations(const Sample& sample, std::span<const uint32_t> planes,
                                            const std::vector<Peers>& groups,
                                            const Phases& phases) {
  std::vector<std::vector<std::vector<uint32_t>>> ranks(planes.size());
  for_each_plane(planes.size(), [&](size_t i) {
    ranks[i] = ranks_to_compare(sample, planes[i], groups, phases.columns[0]);
  });
  std::vector<std::vector<double>> all(sample.columns());
  for (size_t i = 0; i < planes.size(); ++i) {
    const size_t first = all[0].size();
    double squares = 1;
    for (size_t column = 0; column < all.size(); ++column) {
      std::vector<double> centres;
      for (const std::vector<uint32_t>& peers : ranks[i]) {
        const std::vector<float> values = gather(sample.line(planes[i], column), peers);
        const double centre = centres.emplace_back(mean(values));
        for (const float ns : values) squares += std::pow(all[column].emplace_back(ns - centre), 2);
      }
      for (const double centre : centres)
        all[column].push_back(kWeightOfGroup * (centre - mean(centres)));
    }
    for (std::vector<double>& line : all) {
      for (double& ns : std::span(line).subspan(first)) ns /= std::sqrt(squares);
    }
  }
  return all;
}

// Places columns before waits, so that each wait's sum is as even as can be.
class Matcher {
 public:
  Matcher(const std::vector<std::vector<double>>& lines, const Phases& phases,
          const RegionOrder& order)
      : order_(order), count_(phases.columns[0].size()), waits_(phases.slack.size()) {
    std::vector<size_t> columns = phases.columns[0];
    columns.insert(columns.end(), phases.slack.begin(), phases.slack.end());
    products_.assign(columns.size(), std::vector<double>(columns.size()));
    for_each_plane(columns.size(), [&](size_t i) {
      for (size_t k = 0; k < columns.size(); ++k)
        products_[i][k] = std::inner_product(lines[columns[i]].begin(), lines[columns[i]].end(),
                                             lines[columns[k]].begin(), 0.0);
    });
  }

  double misfit(const Assignment& waits) const {
    double squares = 0;
    for (size_t wait = 0; wait < waits_; ++wait) squares += products_[count_ + wait][count_ + wait];
    for (size_t i = 0; i < count_; ++i) {
      squares += products_[i][i] + 2 * products_[i][count_ + waits[i]];
      for (size_t k = 0; k < i; ++k) squares += waits[k] == waits[i] ? 2 * products_[i][k] : 0;
    }
    return std::log(std::max(squares, 0.0) + kLeastSquares) + kCostOfReturn * order_.returns(waits);
  }

  // Each column in turn goes where it adds least to the squares of the sums.
  Assignment one_by_one() const {
    Assignment waits(count_, waits_);
    for (size_t sweep = 0; sweep < kMostSweeps; ++sweep) {
      for (size_t i = 0; i < count_; ++i) {
        std::vector<double> added(products_[i].begin() + count_, products_[i].end());
        for (size_t k = 0; k < count_; ++k) {
          if (k != i && waits[k] < waits_) added[waits[k]] += products_[i][k];
        }
        waits[i] = std::ranges::min_element(added) - added.begin();
      }
    }
    return waits;
  }

  // The best that gives each wait in turn a run of columns.
  Assignment in_order() const {
    // For each number of columns, the best way to place so many before the waits so far.
    std::vector<std::pair<double, Assignment>> best(count_ + 1, {INFINITY, {}});
    best[0].first = 0;
    for (uint32_t wait = 0; wait < waits_; ++wait) {
      for (size_t end = count_; end > 0; --end) {
        double added = 0;
        for (size_t first = end; first-- > 0;) {
          added += products_[first][first] + 2 * products_[first][count_ + wait] +
                   2 * sum(std::span(products_[first]).subspan(first + 1, end - first - 1));
          if (best[first].first + added >= best[end].first) continue;
          best[end] = {best[first].first + added, best[first].second};
          best[end].second.resize(end, wait);
        }
      }
    }
    return best.back().second;
  }

  // Moves short runs of columns while that helps.
  Assignment improved(Assignment best) const {
    double least = misfit(best);
    for (bool moved = true; std::exchange(moved, false);) {
      const Assignment from = best;
      for (size_t first = 0; first < count_; ++first) {
        for (uint32_t wait = 0; wait < waits_; ++wait) {
          Assignment tried = from;
          for (size_t i = first; i < std::min(first + kLongestRun, count_); ++i) {
            tried[i] = wait;
            if (const double found = misfit(tried); found < least)
              std::tie(least, best, moved) = std::tuple(found, tried, true);
          }
        }
      }
    }
    return best;
  }

 private:
  const RegionOrder& order_;
  size_t count_;
  size_t waits_;
  std::vector<std::vector<double>> products_;  // Of the columns and then the waits.
};

}  // namespace

RegionOrder::RegionOrder(const Sample& sample, const std::vector<Peers>& groups,
                         std::span<const size_t> columns) {
  for (const Peers& peers : groups) {
    std::vector<double> ns;
    for (const size_t column : columns)
      ns.push_back(mean(gather(sample.line(sample.planes() / 2, column), peers.few)));
    std::vector<uint32_t>& own = places_.emplace_back();
    for (uint32_t i = 0; i < ns.size(); ++i) {
      if (groups.size() == 1 || ns[i] > kLeastShareOfWork * sum(ns)) own.push_back(i);
    }
  }
}

size_t RegionOrder::returns(const Assignment& phases) const {
  size_t count = 0;
  for (const std::vector<uint32_t>& own : places_) {
    std::bitset<64> seen;
    for (size_t i = 0; i < own.size(); ++i) {
      const size_t phase = phases[own[i]] % seen.size();
      count += seen[phase] && phases[own[i - 1]] != phases[own[i]] ? 1 : 0;
      seen.set(phase);
    }
  }
  return count;
}

Assignment match_to_waits(const Sample& sample, std::span<const uint32_t> planes,
                          const std::vector<Peers>& groups, const Phases& phases,
                          const RegionOrder& order) {
  const Matcher matcher(deviations(sample, thinned(planes, kPlanesCompared), groups, phases),
                        phases, order);
  if (phases.columns[0].size() > kMostMovedInRuns) return matcher.one_by_one();
  return std::ranges::min(
      std::array{matcher.improved(matcher.one_by_one()), matcher.improved(matcher.in_order())}, {},
      [&](const Assignment& of) { return matcher.misfit(of); });
}

}  // namespace laggard::analysis
