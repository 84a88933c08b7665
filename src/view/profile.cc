#include "view/profile.h"

#include <algorithm>
#include <mutex>

#include "format/record.h"
#include "query/parallel.h"
#include "query/selection.h"
#include "view/decoding.h"

namespace laggard::view {
namespace {

// Up to this cost a profile is from every value, and has certain bounds: about half a second.
constexpr double kBoundedCost = 8e8;
// So that a run of very many blocks still fits the cache, and each call gets some way.
constexpr size_t kLeastBlocksPerCall = 12;

// Whose values a profile needs.
struct Cast {
  query::Selection own;
  query::Selection peers;  // No ranks if they are all the others, whom the exact sums give.
  std::vector<uint32_t> tiles;

  Cast(const query::Trace& trace, const std::vector<RankRange>& ranks) {
    own.ranks = ranks;
    peers.ranks = peers_of(trace, ranks);
    if (own.rank_count() + peers.rank_count() == trace.ranks()) peers.ranks.clear();
    std::ranges::set_union(own.tiles(trace.tiling()), peers.tiles(trace.tiling()),
                           std::back_inserter(tiles));
  }
};

double sum_of(const query::Selection& who, const Grid& grid, size_t line, size_t column) {
  const std::span<const int64_t> values = grid.line(line, column);
  double sum = 0;
  for (auto range = std::ranges::upper_bound(who.ranks, grid.ranks().first, {}, &RankRange::end);
       range != who.ranks.end() && range->first < grid.ranks().end(); ++range) {
    const RankRange part = range->within(grid.ranks());
    for (const int64_t ns : values.subspan(part.first - grid.ranks().first, part.count)) {
      sum += static_cast<double>(ns);
    }
  }
  return sum;
}

// Until Profiles::sum() divides them, a block's times are sums over the ranks.
class BlockSummer {
 public:
  BlockSummer(const query::Trace& trace, size_t block, const Cast& cast, StepRange steps)
      : trace_(trace), reader_(trace, block), cast_(cast), windows_(trace.windows(steps)) {
    part_.regions.resize(trace.regions().size());
  }

  Profile sum(Depth depth) {
    for (const query::Window& window : windows_) {
      if (window.saved()) add_tallies(window);
    }
    if (lists_hold_every_rank(trace_)) return std::move(part_);
    part_.estimated = depth == Depth::kLevels;
    query::parallel_for(cast_.tiles.size(), [&](size_t i) {
      decode(trace_, reader_, cast_.tiles[i], depth, [&](const Grid& grid) {
        if (depth == Depth::kLevels)
          return add_line(grid, 0, static_cast<double>(part_.saved_steps));
        for (const query::Window& window : windows_) {
          if (window.saved()) add_line(grid, window.row, 1);
        }
      });
    });
    return std::move(part_);
  }

 private:
  void add_tallies(const query::Window& window) {
    part_.saved_steps += window.steps.count;
    for (size_t column = 0; column < part_.regions.size(); ++column) {
      RegionShare& share = part_.regions[column];
      const Tally& tally = reader_.tally(reader_.summary().windows, window.row, column);
      share.mean_ns += static_cast<double>(tally.sum_ns);
      size_t unlisted = cast_.own.rank_count();
      for (const auto [rank, ns] : tally.slowest()) {
        const bool own = cast_.own.has_rank(rank);
        unlisted -= own ? 1 : 0;
        if (!lists_hold_every_rank(trace_)) continue;
        if (own) share.ns += static_cast<double>(ns);
        if (cast_.peers.has_rank(rank)) share.peers_ns += static_cast<double>(ns);
      }
      if (unlisted == 0) continue;
      share.error_ns += static_cast<double>(unlisted) * reader_.tolerance_ns(window.row, column);
    }
  }

  void add_line(const Grid& grid, size_t line, double times) {
    const std::scoped_lock lock(mutex_);
    for (size_t column = 0; column < part_.regions.size(); ++column) {
      part_.regions[column].ns += times * sum_of(cast_.own, grid, line, column);
      part_.regions[column].peers_ns += times * sum_of(cast_.peers, grid, line, column);
    }
  }

  const query::Trace& trace_;
  const query::BlockReader reader_;
  const Cast& cast_;
  std::span<const query::Window> windows_;
  std::mutex mutex_;
  Profile part_;
};

void add(Profile& sums, const Profile& part) {
  sums.saved_steps += part.saved_steps;
  sums.estimated = sums.estimated || part.estimated;
  if (!part.problem.empty()) sums.problem = part.problem;
  // A part made from a later state of a live run may know more regions.
  for (size_t column = 0; column < std::min(part.regions.size(), sums.regions.size()); ++column) {
    sums.regions[column].ns += part.regions[column].ns;
    sums.regions[column].peers_ns += part.regions[column].peers_ns;
    sums.regions[column].mean_ns += part.regions[column].mean_ns;
    sums.regions[column].error_ns += part.regions[column].error_ns;
  }
}

void divide_by_ranks(Profile& sums, const Cast& cast, uint32_t ranks) {
  const auto own = static_cast<double>(cast.own.rank_count());
  const auto peers = static_cast<double>(cast.peers.rank_count());
  for (RegionShare& share : sums.regions) {
    share.peers_ns = peers > 0
                         ? share.peers_ns / peers
                         : std::max(0.0, share.mean_ns - share.ns) / std::max(1.0, ranks - own);
    share.ns /= own;
    share.error_ns /= own;
    share.mean_ns /= ranks;
  }
}

}  // namespace

std::vector<RankRange> peers_of(const query::Trace& trace, const std::vector<RankRange>& ranks) {
  std::vector<bool> own(trace.ranks());
  std::vector<bool> in_group(trace.groups().size());
  for (const RankRange range : ranks) {
    for (uint32_t rank = range.first; rank < range.end(); ++rank) {
      own[rank] = in_group[trace.group_of(rank)] = true;
    }
  }
  std::vector<uint32_t> peers;
  std::vector<uint32_t> others;
  for (uint32_t rank = 0; rank < trace.ranks(); ++rank) {
    if (!own[rank]) (in_group[trace.group_of(rank)] ? peers : others).push_back(rank);
  }
  return query::ranges_of(peers.empty() ? others : peers);
}

Profile Profiles::sum(const query::Trace& trace, const std::vector<RankRange>& ranks,
                      StepRange steps) {
  Profile sums;
  sums.steps = steps.within({0, trace.steps()});
  const std::span<const query::Window> windows = trace.windows(sums.steps);
  if (windows.empty()) return sums;
  const uint64_t first = windows.front().saved() ? windows.front().steps.first : sums.steps.first;
  sums.steps = {first, (windows.back().saved() ? windows.back().steps : sums.steps).end() - first};

  const Cast cast(trace, ranks);
  const uint64_t who = format::checksum(
      {reinterpret_cast<const char*>(ranks.data()), ranks.size() * sizeof(RankRange)});
  const Range<size_t> blocks = trace.blocks(sums.steps);
  const auto cost = [&](size_t block, Depth depth) {
    return decoding_cost(trace, block, cast.tiles.size(), depth);
  };
  const bool bounded =
      blocks.count == 0 ||
      static_cast<double>(blocks.count) * cost(blocks.first, Depth::kValues) <= kBoundedCost;
  const auto steps_in = [&](size_t block) { return trace.block(block).steps().within(sums.steps); };
  const auto depth_in = [&](size_t block) {
    const bool whole = steps_in(block) == trace.block(block).steps();
    // Before codec version 2, levels are no quicker.
    const bool quicker = cost(block, Depth::kLevels) < cost(block, Depth::kValues);
    return whole && quicker && !bounded ? Depth::kLevels : Depth::kValues;
  };
  const auto key_of = [&](size_t block) {
    return std::tuple(who, block, steps_in(block).first, steps_in(block).count,
                      depth_in(block) == Depth::kLevels);
  };

  std::vector<std::shared_ptr<const Profile>> parts(blocks.count);
  std::vector<size_t> now;  // The missing blocks that this call takes on.
  size_t later = 0;
  double spent = 0;
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    parts[block - blocks.first] = of_blocks_.find(key_of(block));
    if (parts[block - blocks.first]) continue;
    spent += cost(block, depth_in(block));
    if (now.size() < kLeastBlocksPerCall || spent <= quick_cost()) {
      now.push_back(block);
    } else {
      ++later;
    }
  }
  query::parallel_for(now.size(), [&](size_t i) {
    Profile part;
    Attempts attempts;
    attempts.run(
        [&] { part = BlockSummer(trace, now[i], cast, steps_in(now[i])).sum(depth_in(now[i])); });
    part.problem = attempts.problem();
    parts[now[i] - blocks.first] = of_blocks_.insert(key_of(now[i]), std::move(part));
  });
  if (later > 0) {
    sums.progress = 1 - static_cast<double>(later) / static_cast<double>(blocks.count);
    return sums;
  }
  sums.regions.resize(trace.regions().size());
  for (const auto& part : parts) add(sums, *part);
  divide_by_ranks(sums, cast, trace.ranks());
  return sums;
}

}  // namespace laggard::view
