// The part of the agent that sees to it that its own host or rack is never the only holder of rows
// that it has sent. If a tile's leaf runs there, they also go to the aggregator that would inherit
// the tile. In a run of one tile they always do, since the leaf may fail as their host is lost.

#include <algorithm>
#include <functional>

#include "agent/agent.h"

namespace laggard::tree {
namespace {

bool is_among(const std::vector<net::Address>& hosts, const net::Address& address) {
  return std::ranges::any_of(hosts, std::bind_front(share_a_host, std::string_view(address)));
}

}  // namespace

// A supervisor listens at its host's address. Without one, the cluster file may call this host
// anything.
void Agent::learn_own_address(const net::Address& aggregator) {
  if (!cluster_.supervisor.empty() || is_among(own_addresses_, aggregator) || !is_local(aggregator))
    return;
  own_addresses_.push_back(aggregator);
  choose_spares();
}

// With ranks or an aggregator, so that the run would outlive this one.
bool Agent::has_other_hosts() const {
  const auto is_here = [&](const net::Address& address) {
    return is_among(own_addresses_, address);
  };
  return rings_ < plan_.wire().ranks() || !std::ranges::all_of(cluster_.aggregators, is_here);
}

void Agent::choose_spares() {
  Streams before = std::exchange(spares_, {});
  for (const auto& [tile, stream] : streams_) {
    if (!plan_.has_tree()) continue;
    const uint32_t leaf = plan_.owner({0, tile});
    const bool is_here = is_among(own_addresses_, cluster_.aggregators[leaf]);
    const bool is_in_rack =
        leaf < cluster_.racks.size() && cluster_.racks[leaf] == cluster_.own_rack;
    if (!is_here && !is_in_rack && !plan_.heir_has_all_rows()) continue;
    const std::optional<uint32_t> heir = plan_.heir(tile, cluster_);
    if (!heir || is_among(own_addresses_, cluster_.aggregators[*heir])) continue;
    if (!is_here && !plan_.heir_has_all_rows() && !cluster_.are_in_two_racks(leaf, *heir)) continue;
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
