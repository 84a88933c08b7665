#include "tree/leaf/spare_tiles.h"

#include <algorithm>
#include <utility>

#include "tree/schedule/common_marks.h"

namespace laggard::tree {
namespace {

// Then its steps have the plan's numbers.
bool is_in_plan(const TileBuffer& tile, const Plan& plan) {
  return tile.suits(plan) || plan.may_fall_back_to(tile.lives().schedule());
}

std::optional<TileBuffer> added_up(const TileBuffer& tile, const Plan& plan) {
  const std::optional<Schedule> standby = plan.standby();
  return tile.with_longer_ticks(plan, standby.value_or(plan.schedule()));
}

// An heir has no rows between two messages, but must remember the tables of regions.
bool may_get_more(const TileBuffer& tile, net::Time now) {
  return std::ranges::any_of(tile.lives().processes(), [&](const HeardProcess& process) {
    return process.is_in_touch(now - kLongBeat);
  });
}

}  // namespace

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

const TileBuffer* SpareTiles::standby(uint32_t tile, const Plan& plan) const {
  for (auto [kept, end] = tiles_.equal_range(tile); kept != end; ++kept) {
    if (kept->second.lives().schedule() == plan.standby()) return &kept->second;
  }
  return nullptr;
}

void SpareTiles::follow(const Plan& plan, net::Time now) {
  for (auto& [index, tile] : std::exchange(tiles_, {})) {
    const TreeNode node{0, index};
    if (!plan.has_tree() || !plan.tiling().has(node) ||
        plan.tiling().ranks_of(node) != tile.ranks())
      continue;
    if (!is_in_plan(tile, plan)) {
      if (auto longer = added_up(tile, plan)) tile = *std::move(longer);
    }
    if (is_in_plan(tile, plan)) {
      tile.widen_credit(plan.credit_steps());
      tile.release(plan.released());
    }
    if (plan.wire().has_opening()) tile.admit_only(plan.wire().opening());
    if (may_yet_be_saved(tile.lives().schedule(), tile.held_steps(), plan) ||
        (is_in_plan(tile, plan) && may_get_more(tile, now)))
      keep(index, std::move(tile));
  }
}

TileBuffer SpareTiles::take_over(uint32_t tile, const Plan& plan) {
  return std::move(tiles_.extract(find(tile, plan, plan.schedule())).mapped());
}

}  // namespace laggard::tree
