#include "tree/leaf/spare_tiles.h"

#include <utility>

namespace laggard::tree {

void SpareTiles::take(wire::Rows rows, const Plan& plan, net::Time now, wire::Credit& credit) {
  const TreeNode node{0, rows.tile()};
  if (!plan.has_tree() || !plan.tiling().has(node)) return;
  TileBuffer& tile =
      tiles_.try_emplace(node.index, plan.tiling().ranks_of(node), plan).first->second;
  tile.take(std::move(rows), now, credit);
}

void SpareTiles::follow(const Plan& plan) {
  std::erase_if(tiles_, [&](const auto& entry) {
    const TreeNode node{0, entry.first};
    return !plan.has_tree() || !plan.tiling().has(node) ||
           plan.tiling().ranks_of(node) != entry.second.ranks() || !entry.second.suits(plan);
  });
  for (auto& [index, tile] : tiles_) {
    tile.widen_credit(plan.credit_steps());
    tile.release(plan.released());
    if (plan.wire().has_opening()) tile.admit_only(plan.wire().opening());
  }
}

TileBuffer SpareTiles::take_over(uint32_t tile, const Plan& plan) {
  if (auto kept = tiles_.extract(tile)) return std::move(kept.mapped());
  return {plan.tiling().ranks_of({0, tile}), plan};
}

}  // namespace laggard::tree
