#include "tree/root/displacement.h"

#include <algorithm>
#include <set>
#include <vector>

#include "tree/root/liveness.h"

namespace laggard::tree {
namespace {

class Displacer {
 public:
  Displacer(const Plan& usual, const net::Cluster& cluster, const Plan& before,
            bool root_has_restarted)
      : usual_(usual),
        cluster_(cluster),
        before_(before),
        is_root_emptied_(root_has_restarted && before.has_tree() && before.heir_has_all_rows()),
        load_(cluster.aggregators.size()) {
    for (const wire::Displaced& tile : before.wire().displaced()) displaced_.insert(tile.tile());
  }

  std::vector<uint32_t> owners() {
    std::vector<uint32_t> owners, exposed;
    for (uint32_t tile = 0; tile < usual_.tiling().tiles(); ++tile) {
      owners.push_back(first_choice(tile));
      const bool moves = is_beside(owners.back(), tile) && !may_keep_lost_rows(owners.back(), tile);
      moves ? exposed.push_back(tile) : void(++load_[owners.back()]);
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

  // Only `run` says which ranks share each aggregator's host.
  bool knows_hosts() const { return cluster_.ranks_beside.size() == load_.size(); }

  // Whether some are absent or have just lost their rows, and none has come back since the plan
  // before.
  bool is_failing_over() const {
    const auto& absent = usual_.wire().absent();
    return (!absent.empty() || is_root_emptied_) &&
           std::ranges::includes(absent, before_.wire().absent());
  }

  bool is_beside(uint32_t aggregator, uint32_t tile) const {
    if (!knows_hosts()) return false;
    const RankRange ranks = cluster_.ranks_beside[aggregator];
    return ranks.within(usual_.tiling().ranks_of({0, tile})).count > 0;
  }

  uint32_t first_choice(uint32_t tile) const {
    const uint32_t usual = usual_.owner({0, tile});
    if (!before_.has_tree() || before_.tiling() != usual_.tiling()) return usual;
    const uint32_t last = before_.owner({0, tile});
    // Its leaf may have the only copy of a lost host's rows.
    const bool stays = is_failing_over() || (knows_hosts() && displaced_.contains(tile));
    const bool has_lost_rows = is_root_emptied_ && last == usual_.wire().root();
    if (is_present(last) && !has_lost_rows) return stays ? last : usual;
    // The heir has a second copy of the rows of that owner's host and rack.
    const auto heir = before_.heir(tile, cluster_);
    if (!heir || !is_present(*heir)) return usual;
    return !knows_hosts() || is_beside(last, tile) || heir_has_others_rows(last, *heir) ? *heir
                                                                                        : usual;
  }

  // Besides those of the leaf's own host.
  bool heir_has_others_rows(uint32_t leaf, uint32_t heir) const {
    return before_.heir_has_all_rows() || cluster_.are_in_two_racks(leaf, heir);
  }

  // Whether that aggregator may have the only copy of the rows of a host that has just been lost.
  bool may_keep_lost_rows(uint32_t aggregator, uint32_t tile) const {
    if (!is_failing_over() || !before_.has_tree() || before_.tiling() != usual_.tiling())
      return false;
    const uint32_t last = before_.owner({0, tile});
    const auto heir = before_.heir(tile, cluster_);
    return heir && heir_has_others_rows(last, *heir) && (aggregator == last || aggregator == heir);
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
  const bool is_root_emptied_;    // So the heir has rows that it lacks.
  std::set<uint32_t> displaced_;  // In `before_`.
  std::vector<uint32_t> load_;    // Tiles, by aggregator.
};

}  // namespace

void displace_leaves(wire::Plan& plan, const net::Cluster& cluster, const Plan& before,
                     bool root_has_restarted) {
  plan.clear_displaced();
  Plan usual(cluster.aggregators.size());
  usual.learn(plan);
  if (!usual.has_tree()) return;
  // One that wins at once has heard of no plan yet, and takes it that the last was the usual one.
  const Plan& last =
      root_has_restarted && !before.has_tree() && usual.heir_has_all_rows() ? usual : before;
  const std::vector<uint32_t> owners = Displacer(usual, cluster, last, root_has_restarted).owners();
  for (uint32_t tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] == usual.owner({0, tile})) continue;
    wire::Displaced& displaced = *plan.add_displaced();
    displaced.set_tile(tile);
    displaced.set_owner(owners[tile]);
  }
}

}  // namespace laggard::tree
