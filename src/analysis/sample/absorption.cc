#include "analysis/sample/absorption.h"

#include <algorithm>

#include "analysis/common/statistics.h"

namespace laggard::analysis {
namespace {

constexpr size_t kRanksCompared = 64;
constexpr size_t kPlanesCompared = 48;
constexpr size_t kMostSweeps = 20;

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

// By column: how far ranks lie from their peers. Every plane has the same weight.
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
      for (const std::vector<uint32_t>& peers : ranks[i]) {
        const std::vector<float> values = gather(sample.line(planes[i], column), peers);
        const double centre = mean(values);
        for (const float ns : values) squares += std::pow(all[column].emplace_back(ns - centre), 2);
      }
    }
    for (std::vector<double>& line : all) {
      for (double& ns : std::span(line).subspan(first)) ns /= std::sqrt(squares);
    }
  }
  return all;
}

}  // namespace

std::vector<uint32_t> match_to_waits(const Sample& sample, std::span<const uint32_t> planes,
                                     const std::vector<Peers>& groups, const Phases& phases) {
  const auto lines = deviations(sample, thinned(planes, kPlanesCompared), groups, phases);
  const std::vector<size_t>& columns = phases.columns[0];
  std::vector<std::vector<double>> products(columns.size(), std::vector<double>(lines.size()));
  for_each_plane(columns.size(), [&](size_t i) {
    for (size_t other = 0; other < lines.size(); ++other)
      products[i][other] = std::inner_product(lines[other].begin(), lines[other].end(),
                                              lines[columns[i]].begin(), 0.0);
  });
  // Each column in turn goes where it adds least to the squares of the sums.
  std::vector<uint32_t> waits(columns.size(), phases.slack.size());
  for (size_t sweep = 0; sweep < kMostSweeps; ++sweep) {
    for (size_t i = 0; i < columns.size(); ++i) {
      std::vector<double> added;
      for (const size_t wait : phases.slack) added.push_back(products[i][wait]);
      for (size_t k = 0; k < columns.size(); ++k) {
        if (k != i && waits[k] < added.size()) added[waits[k]] += products[i][columns[k]];
      }
      waits[i] = std::ranges::min_element(added) - added.begin();
    }
  }
  return waits;
}

}  // namespace laggard::analysis
