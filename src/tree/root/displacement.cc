#include "tree/root/displacement.h"

#include <algorithm>
#include <set>
#include <vector>

#include "tree/root/liveness.h"

namespace laggard::tree {
namespace {

class Displacer {
 public:
  Displacer(const Plan& usual, const net::Cluster& cluster, const Plan& before)
      : usual_(usual), cluster_(cluster), before_(before), load_(cluster.aggregators.size()) {
    for (const wire::Displaced& tile : before.wire().displaced()) displaced_.insert(tile.tile());
  }

  std::vector<uint32_t> owners() {
    std::vector<uint32_t> owners, exposed;
    for (uint32_t tile = 0; tile < usual_.tiling().tiles(); ++tile) {
      owners.push_back(first_choice(tile));
      is_beside(owners.back(), tile) ? exposed.push_back(tile) : void(++load_[owners.back()]);
    }
    for (const uint32_t tile : exposed) {
      owners[tile] = least_busy_apart_from(tile).value_or(owners[tile]);
      ++load_[owners[tile]];
    }
    return owners;
  }

 private:
  bool is_present(uint32_t aggregator) const {
    return !std::ranges::binary_search(usual_.wire().absent(), aggregator);
  }

  bool is_beside(uint32_t aggregator, uint32_t tile) const {
    const RankRange ranks = cluster_.ranks_beside[aggregator];
    return ranks.within(usual_.tiling().ranks_of({0, tile})).count > 0;
  }

  uint32_t first_choice(uint32_t tile) const {
    const bool stays = displaced_.contains(tile) && before_.tiling() == usual_.tiling() &&
                       is_present(before_.owner({0, tile}));
    return (stays ? before_ : usual_).owner({0, tile});
  }

  std::optional<uint32_t> least_busy_apart_from(uint32_t tile) const {
    const Tiling tiling = usual_.tiling();
    const uint32_t most_tiles = kTilesInAGigabyte * tiling.tiles() / tiling.weighted_tiles();
    const auto burden = [&](uint32_t aggregator) {
      return std::pair(load_[aggregator], aggregator == usual_.wire().root());
    };
    std::optional<uint32_t> best;
    for (uint32_t other = 0; other < load_.size(); ++other) {
      const bool serves = is_present(other) && !is_beside(other, tile) && load_[other] < most_tiles;
      if (serves && (!best || burden(other) < burden(*best))) best = other;
    }
    return best;
  }

  const Plan& usual_;
  const net::Cluster& cluster_;
  const Plan& before_;
  std::set<uint32_t> displaced_;  // In `before_`.
  std::vector<uint32_t> load_;    // Tiles, by aggregator.
};

}  // namespace

void displace_leaves(wire::Plan& plan, const net::Cluster& cluster, const Plan& before) {
  plan.clear_displaced();
  Plan usual(cluster.aggregators.size());
  usual.learn(plan);
  // Only `run` says which ranks share each aggregator's host.
  if (!usual.has_tree() || cluster.ranks_beside.size() != cluster.aggregators.size()) return;
  const std::vector<uint32_t> owners = Displacer(usual, cluster, before).owners();
  for (uint32_t tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] == usual.owner({0, tile})) continue;
    wire::Displaced& displaced = *plan.add_displaced();
    displaced.set_tile(tile);
    displaced.set_owner(owners[tile]);
  }
}

}  // namespace laggard::tree
