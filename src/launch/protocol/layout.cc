#include "launch/protocol/layout.h"

#include <algorithm>

#include "store/protocol.h"
#include "tree/root/liveness.h"

namespace laggard::launch {
namespace {

constexpr uint32_t kMaxTilesEach = 8;

// Rank 0 often has extra duties, so its host comes last.
std::vector<std::string> by_preference(const Allocation& hosts) {
  std::vector<std::string> names = hosts.spare;
  names.insert(names.end(), hosts.busy.rbegin(), hosts.busy.rend());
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
  for (std::string& host : deal(by_preference({.spare = {}, .busy = hosts.busy}), standing_by))
    placed.push_back(std::move(host));
  return placed;
}

}  // namespace

uint32_t aggregators_for(uint32_t tiles) { return (tiles + kMaxTilesEach - 1) / kMaxTilesEach + 1; }

bool can_lose(uint32_t lost, uint32_t aggregators) {
  return (aggregators - lost) * tree::kTilesInAGigabyte >= aggregators * kMaxTilesEach;
}

std::vector<std::string> place_stores(const Allocation& hosts) {
  std::vector<std::string> names = by_preference(hosts);
  const std::string shared = hosts.busy.empty() ? names.front() : hosts.busy.back();
  names.resize(store::kStores, shared);
  return names;
}

std::vector<std::string> place_aggregators(const Allocation& hosts, uint32_t tiles,
                                           uint32_t count) {
  const size_t needed = count != 0 ? count : aggregators_for(tiles);
  if (needed <= hosts.spare.size() * kMaxAggregatorsOnHost) {
    const bool one_basket = hosts.spare.size() == 1 && needed > 1 && !hosts.busy.empty();
    return one_basket ? around_one_spare(hosts, tiles, count) : deal(hosts.spare, needed);
  }
  // Beside the application, a burst of coding delays every rank by as long as it lasts. One tile
  // for each aggregator makes the bursts short and simultaneous, and the root has none.
  const std::vector<std::string> all = by_preference(hosts);
  const size_t wanted =
      count != 0 ? count : std::max(needed, std::min<size_t>(tiles + 1, all.size()));
  return deal(all, std::min(wanted, all.size() * kMaxAggregatorsOnHost));
}

}  // namespace laggard::launch
