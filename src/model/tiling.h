// The reduction tree over a run's ranks. It depends on the rank count alone, never on which
// aggregator does a node's work, so a failure cannot change what a block contains.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "model/range.h"

namespace laggard {

// Level 0 holds the tiles. A node of level n + 1 joins up to `fan_in` nodes of level n.
struct TreeNode {
  uint32_t level = 0;
  uint32_t index = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a clang 14 bug.
  auto operator<=>(const TreeNode&) const = default;
};

struct Tiling {
  uint32_t ranks = 0;
  uint32_t tile_ranks = 1024;
  uint32_t fan_in = 16;

  bool valid() const;
  uint32_t tiles() const { return nodes_at(0); }
  // As a measure of work and memory, a larger tile counts as several of the usual size.
  uint32_t weighted_tiles() const;
  uint32_t tile_of(uint32_t rank) const { return rank / tile_ranks; }
  uint32_t nodes_at(uint32_t level) const;
  // The only node of its level, which is at least 1.
  TreeNode top() const;
  bool has(TreeNode node) const;
  RankRange ranks_of(TreeNode node) const;
  TreeNode parent(TreeNode node) const { return {node.level + 1, node.index / fan_in}; }
  std::vector<TreeNode> children(TreeNode node) const;

  bool operator==(const Tiling&) const = default;
};

// A run's tiling, with the user's choices where they are not zero.
Tiling choose_tiling(uint32_t ranks, uint32_t tile_ranks, uint32_t fan_in);

}  // namespace laggard
