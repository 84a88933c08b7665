#include "launch/protocol/layout.h"

#include <algorithm>

#include "model/sequences.h"
#include "store/protocol.h"
#include "tree/root/liveness.h"

namespace laggard::launch {
namespace {

constexpr uint32_t kMaxTilesEach = 8;

// Up to `count` of them, as far apart as they can be, since neighbours share racks.
std::vector<std::string> spread(const std::vector<std::string>& hosts, size_t count) {
  count = std::min(count, hosts.size());
  std::vector<std::string> chosen;
  while (chosen.size() < count) chosen.push_back(hosts[chosen.size() * hosts.size() / count]);
  return chosen;
}

// Up to `count` hosts, spare ones first. Rank 0 often has extra duties, so its host comes last.
std::vector<std::string> by_preference(const Allocation& hosts, size_t count) {
  std::vector<std::string> names = spread(hosts.spare, count);
  append(names, spread({hosts.busy.rbegin(), hosts.busy.rend()}, count - names.size()));
  return names;
}

std::vector<std::string> deal(const std::vector<std::string>& hosts, size_t count) {
  std::vector<std::string> dealt;
  while (dealt.size() < count) dealt.push_back(hosts[dealt.size() % hosts.size()]);
  return dealt;
}

// Saving must outlive the only spare host, so a few aggregators stand by on the application's.
// Nodes are dealt to aggregators in order, and the spare has enough of them to leave those little
// or none.
std::vector<std::string> around_one_spare(const Allocation& hosts, uint32_t tiles, uint32_t count) {
  const uint32_t standing_by = count != 0 ? 1 : (tiles - 1) / tree::kTilesInAGigabyte + 1;
  const uint32_t on_spare = count != 0 ? count - 1 : std::min(tiles + 1, kMaxAggregatorsOnHost);
  std::vector<std::string> placed(on_spare, hosts.spare.front());
  for (std::string& host :
       deal(by_preference({.spare = {}, .busy = hosts.busy}, standing_by), standing_by))
    placed.push_back(std::move(host));
  return placed;
}

}  // namespace

uint32_t aggregators_for(uint32_t tiles) { return (tiles + kMaxTilesEach - 1) / kMaxTilesEach + 1; }

bool can_lose(uint32_t lost, uint32_t aggregators) {
  return (aggregators - lost) * tree::kTilesInAGigabyte >= aggregators * kMaxTilesEach;
}

std::vector<std::string> place_stores(const Allocation& hosts) {
  std::vector<std::string> names = by_preference(hosts, store::kStores);
  const std::string shared = hosts.busy.empty() ? names.front() : hosts.busy.back();
  names.resize(store::kStores, shared);
  return names;
}

std::vector<std::string> place_aggregators(const Allocation& hosts, uint32_t tiles,
                                           uint32_t count) {
  const size_t needed = count != 0 ? count : aggregators_for(tiles);
  if (needed <= hosts.spare.size() * kMaxAggregatorsOnHost) {
    const bool one_basket = hosts.spare.size() == 1 && needed > 1 && !hosts.busy.empty();
    return one_basket ? around_one_spare(hosts, tiles, count)
                      : deal(spread(hosts.spare, needed), needed);
  }
  // Beside the application, a burst of coding delays every rank by as long as it lasts. One tile
  // for each aggregator makes the bursts short and simultaneous, and the root has none.
  const size_t all = hosts.spare.size() + hosts.busy.size();
  const size_t wanted = count != 0 ? count : std::max(needed, std::min<size_t>(tiles + 1, all));
  return deal(by_preference(hosts, wanted), std::min(wanted, all * kMaxAggregatorsOnHost));
}

}  // namespace laggard::launch
