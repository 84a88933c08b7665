#include "tree/leaf/spare_tiles.h"

#include <algorithm>
#include <utility>

namespace laggard::tree {

SpareTiles::Tiles::iterator SpareTiles::find(uint32_t tile, const Plan& plan,
                                             const Schedule& schedule) {
  for (auto [kept, end] = tiles_.equal_range(tile); kept != end; ++kept) {
    if (kept->second.lives().schedule() == schedule) return kept;
  }
  return tiles_.emplace(tile, TileBuffer(plan.tiling().ranks_of({0, tile}), plan, schedule));
}

void SpareTiles::take(wire::Rows rows, const Plan& plan, net::Time now, wire::Credit& credit) {
  if (!plan.has_tree() || !plan.tiling().has({0, rows.tile()})) return;
  TileBuffer& tile = find(rows.tile(), plan, plan.schedule())->second;
  tile.take(std::move(rows), now, credit);
}

bool SpareTiles::take_standby(uint32_t tile, wire::Rows rows, const Plan& plan, net::Time now) {
  const Schedule ticks = schedule_of(rows.schedule());
  if (!plan.has_tree() || !plan.tiling().has({0, tile}) || plan.standby() != ticks) return false;
  std::vector<uint64_t> ends;
  for (const wire::Rows::Batch& batch : rows.batches())
    ends.push_back(batch.first_step() + batch.steps());
  wire::Credit credit;
  find(tile, plan, ticks)->second.take(std::move(rows), now, credit);
  return std::ranges::equal(ends, credit.next_steps(), std::less_equal{});
}

void SpareTiles::follow(const Plan& plan) {
  for (auto& [index, tile] : std::exchange(tiles_, {})) {
    const TreeNode node{0, index};
    if (!plan.has_tree() || !plan.tiling().has(node) ||
        plan.tiling().ranks_of(node) != tile.ranks())
      continue;
    if (tile.suits(plan) || plan.may_fall_back_to(tile.lives().schedule())) {
      keep(index, std::move(tile));
    } else if (auto longer = tile.with_longer_ticks(plan)) {
      keep(index, *std::move(longer));
    }
  }
  for (auto& [index, tile] : tiles_) {
    tile.widen_credit(plan.credit_steps());
    tile.release(plan.released());
    if (plan.wire().has_opening()) tile.admit_only(plan.wire().opening());
  }
}

TileBuffer SpareTiles::take_over(uint32_t tile, const Plan& plan) {
  return std::move(tiles_.extract(find(tile, plan, plan.schedule())).mapped());
}

}  // namespace laggard::tree
