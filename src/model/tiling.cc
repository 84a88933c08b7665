#include "model/tiling.h"

#include <algorithm>

#include "model/limits.h"

namespace laggard {
namespace {

constexpr uint32_t kMaxTiles = 16'384;

uint64_t ranks_per_node(const Tiling& tiling, uint32_t level) {
  uint64_t span = tiling.tile_ranks;
  while (level-- > 0) span *= tiling.fan_in;
  return span;
}

}  // namespace

bool Tiling::valid() const {
  return ranks >= 1 && ranks <= kMaxRanks && tile_ranks >= 1 && tile_ranks <= 8192 && fan_in >= 2 &&
         fan_in <= 4096 && tiles() <= kMaxTiles;
}

uint32_t Tiling::nodes_at(uint32_t level) const {
  const uint64_t span = ranks_per_node(*this, level);
  return (ranks + span - 1) / span;
}

TreeNode Tiling::top() const {
  uint32_t level = 1;
  while (nodes_at(level) > 1) ++level;
  return {level, 0};
}

bool Tiling::has(TreeNode node) const {
  return node.level <= top().level && node.index < nodes_at(node.level);
}

RankRange Tiling::ranks_of(TreeNode node) const {
  const uint64_t span = ranks_per_node(*this, node.level);
  const uint64_t first = span * node.index;
  return {static_cast<uint32_t>(first), static_cast<uint32_t>(std::min(span, ranks - first))};
}

std::vector<TreeNode> Tiling::children(TreeNode node) const {
  std::vector<TreeNode> nodes;
  if (node.level == 0) return nodes;
  const uint32_t end = std::min(nodes_at(node.level - 1), (node.index + 1) * fan_in);
  for (uint32_t i = node.index * fan_in; i < end; ++i) nodes.push_back({node.level - 1, i});
  return nodes;
}

uint32_t Tiling::weighted_tiles() const { return std::max(tiles(), Tiling{ranks}.tiles()); }

Tiling choose_tiling(uint32_t ranks, uint32_t tile_ranks, uint32_t fan_in) {
  // A larger tile holds more of the ranks that its own wait for, so it takes fewer bytes. From here
  // up, enough of them are left to share out. An inner node spans as many ranks as before.
  constexpr uint32_t kLargeRun = 32'768;
  Tiling tiling{ranks};
  if (tile_ranks != 0) {
    tiling.tile_ranks = tile_ranks;
  } else if (ranks >= kLargeRun) {
    tiling = {ranks, 2 * tiling.tile_ranks, tiling.fan_in / 2};
  }
  if (fan_in != 0) tiling.fan_in = fan_in;
  while (ranks != 0 && tiling.tiles() > kMaxTiles) tiling.tile_ranks *= 2;
  return tiling;
}

}  // namespace laggard
