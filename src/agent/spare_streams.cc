// The part of the agent that sees to it that its own host or rack is never the only holder of rows
// that it has sent. If a tile's leaf runs there, they also go to the aggregator that would inherit
// the tile.

#include "agent/agent.h"

namespace laggard::tree {

void Agent::choose_spares() {
  // A supervisor listens at its host's address. Without one, only the host's name is known.
  const net::Address own = cluster_.supervisor.empty() ? host_ + ':' : cluster_.supervisor;
  Streams before = std::exchange(spares_, {});
  for (const auto& [tile, stream] : streams_) {
    if (!plan_.has_tree()) continue;
    const uint32_t leaf = plan_.owner({0, tile});
    const bool is_here = share_a_host(own, cluster_.aggregators[leaf]);
    const bool is_in_rack =
        leaf < cluster_.racks.size() && cluster_.racks[leaf] == cluster_.own_rack;
    if (!is_here && !is_in_rack) continue;
    const std::optional<uint32_t> heir = plan_.heir(tile, cluster_);
    if (!heir || (!is_here && !cluster_.are_in_two_racks(leaf, *heir))) continue;
    Stream& spare = spares_[tile];
    if (Stream& old = before[tile];
        old.leaf == heir && old.sources.size() == stream.sources.size()) {
      spare = std::move(old);
      continue;
    }
    spare.is_spare = true;
    spare.leaf = heir;
    for (const Source& source : stream.sources) {
      spare.sources.push_back({.ring = source.ring, .rank = source.rank});
      if (schedule_.by_clock())
        spare.sources.back().watch.follow(schedule_, clock_ahead(), io_.now());
    }
    spare.cadence.hurry();
  }
}

}  // namespace laggard::tree
