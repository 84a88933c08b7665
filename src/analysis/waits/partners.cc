#include "analysis/waits/partners.h"

#include <set>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {

bool Partners::joins(std::span<const uint32_t> ranks) const {
  return everyone || (!teams.empty() && std::ranges::all_of(ranks, [&](uint32_t rank) {
           return teams[rank] == teams[ranks[0]];
         }));
}

void Partners::wait(std::span<const float> arrivals, float pull, std::span<float> ends) const {
  std::ranges::copy(arrivals, ends.begin());
  for (size_t i = 0; i < teams.size(); ++i) ends[teams[i]] = std::max(ends[teams[i]], arrivals[i]);
  for (size_t i = 0; i < teams.size(); ++i) ends[i] = ends[teams[i]];
  // Each direction's arrivals are lined up first, so that the loop over all ranks uses vectors.
  thread_local std::vector<float> near;
  near.resize(ends.size());
  for (size_t way = 2; way < 2 * strides.size(); ++way) {
    const size_t inner = strides[way / 2 - 1];
    const size_t rest = strides[way / 2] - inner;
    const size_t up = way % 2;
    std::copy_n(&arrivals[up * inner], near.size() - inner, &near[(1 - up) * inner]);
    for (size_t first = 0; first < near.size(); first += inner + rest) {
      const size_t from = first + (wraps ? 1 - up : up) * rest;
      for (size_t i = 0; i < inner; ++i) near[first + up * rest + i] = arrivals[from + i];
    }
    for (size_t i = 0; i < ends.size(); ++i) ends[i] = near[i] > ends[i] ? near[i] : ends[i];
  }
  const float share = everyone ? 1 : pull;
  if (share == 0) return;
  for (const float last = largest(ends); float& ns : ends) ns += share * (last - ns);
}

std::vector<Partners> all_teams(const std::vector<Peers>& groups, uint32_t ranks) {
  std::vector<Partners> all = {{.teams = std::vector<uint32_t>(ranks)}};
  for (const Peers& peers : groups) {
    for (const uint32_t rank : peers.ranks) all[0].teams[rank] = peers.ranks[0];
  }
  for (uint32_t size = 1; 2 * size <= ranks; ++size) {
    if (ranks % size == 0 || size == ranks / std::min(ranks / size, 8U))
      all.push_back({false, mapped(indexes(ranks), [&](uint32_t of) { return of - of % size; })});
  }
  return all;
}

std::vector<Partners> all_grids(uint32_t ranks) {
  std::set<std::set<uint32_t>> grids = {{1, ranks}};
  for (uint32_t size = 1; size < ranks; ++size) {
    for (uint32_t outer = size; ranks % size == 0 && outer < ranks; outer += size) {
      if (ranks % outer == 0) grids.insert({1, size, outer, ranks});
    }
  }
  return mapped(indexes(2 * grids.size()), [&](size_t i) {
    const std::set<uint32_t>& strides = *std::next(grids.begin(), i / 2);
    return Partners{false, {}, {strides.begin(), strides.end()}, i % 2 == 0};
  });
}

}  // namespace laggard::analysis
