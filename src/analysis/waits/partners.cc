#include "analysis/waits/partners.h"

#include <set>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {

namespace {

// Up to so many teams may share ranks out that do not divide evenly.
constexpr uint32_t kMostUnevenTeams = 8;

// `clocks` holds `stride` teams, whose ranks alternate.
void level_teams(std::span<float> clocks, size_t stride) {
  if (stride == 1) {
    std::ranges::fill(clocks, std::ranges::max(clocks));
    return;
  }
  for (size_t first = stride; first < clocks.size(); first += stride) {
    for (size_t i = 0; i < stride; ++i) clocks[i] = std::max(clocks[i], clocks[first + i]);
  }
  for (size_t first = stride; first < clocks.size(); first += stride)
    std::copy_n(clocks.begin(), stride, &clocks[first]);
}

}  // namespace

bool Partners::joins(std::span<const uint32_t> some) const {
  const auto team_of = [&](uint32_t rank) {
    return firsts.empty() ? rank - rank / team_stride % team_size * team_stride : firsts[rank];
  };
  return everyone ||
         std::ranges::all_of(some, [&](uint32_t of) { return team_of(of) == team_of(some[0]); });
}

void Partners::wait(std::span<const float> arrivals, float pull, std::span<float> ends) const {
  std::ranges::copy(arrivals, ends.begin());
  for (size_t i = 0; i < firsts.size(); ++i)
    ends[firsts[i]] = std::max(ends[firsts[i]], arrivals[i]);
  for (size_t i = 0; i < firsts.size(); ++i) ends[i] = ends[firsts[i]];
  const size_t block = size_t{team_size} * team_stride;
  for (size_t first = 0; team_size > 1 && first < ends.size(); first += block)
    level_teams(ends.subspan(first, std::min(block, ends.size() - first)), team_stride);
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
  // A group may lie wholly behind the clocks' zero, where the quick search does not look.
  const float last = largest(ends) > 0 ? largest(ends) : std::ranges::max(ends);
  for (float& ns : ends) ns += share * (last - ns);
}

std::vector<std::pair<uint32_t, uint32_t>> all_axes(uint32_t ranks) {
  std::vector<std::pair<uint32_t, uint32_t>> axes;
  for (uint32_t stride = 1; stride < ranks; ++stride) {
    for (uint32_t size = 2; ranks % stride == 0 && size <= ranks / stride; ++size) {
      if (ranks / stride % size == 0) axes.emplace_back(stride, size);
    }
  }
  return axes;
}

std::vector<Partners> all_teams(const std::vector<Peers>& groups, RankRange among) {
  const uint32_t ranks = among.count;
  std::vector<Partners> all = {{.ranks = ranks, .firsts = std::vector<uint32_t>(ranks)},
                               {.ranks = ranks}};
  for (const Peers& peers : groups) {
    const auto own = filtered(peers.ranks, [&](uint32_t of) { return among.contains(of); });
    for (const uint32_t rank : own) all[0].firsts[rank - among.first] = own[0] - among.first;
  }
  for (const auto& [stride, size] : all_axes(ranks)) {
    if (size < ranks) all.push_back({.ranks = ranks, .team_size = size, .team_stride = stride});
  }
  for (uint32_t teams = 2; teams <= std::min(kMostUnevenTeams, ranks / 2); ++teams) {
    if (ranks % (ranks / teams) != 0) all.push_back({.ranks = ranks, .team_size = ranks / teams});
  }
  return all;
}

std::vector<Partners> all_grids(uint32_t ranks) {
  std::set<std::set<uint32_t>> grids = {{1, ranks}};
  for (const auto& [stride, size] : all_axes(ranks))
    grids.insert({1, stride, stride * size, ranks});
  return mapped(indexes(2 * grids.size()), [&](size_t i) {
    const std::set<uint32_t>& strides = *std::next(grids.begin(), i / 2);
    return Partners{
        .ranks = ranks, .strides = {strides.begin(), strides.end()}, .wraps = i % 2 == 0};
  });
}

}  // namespace laggard::analysis
