#include "launch/protocol/layout.h"

#include <algorithm>
#include <set>

#include "model/sequences.h"
#include "store/protocol.h"
#include "tree/root/liveness.h"

namespace laggard::launch {
namespace {

constexpr uint32_t kMaxTilesEach = 8;

uint32_t rack_of(const std::string& host, const Racks& racks) {
  const auto found = racks.find(host);
  return found == racks.end() ? 0 : found->second;
}

// So many of them, as far apart as they can be.
template <typename Item>
std::vector<Item> evenly(const std::vector<Item>& items, size_t count) {
  return mapped(indexes(count), [&](size_t turn) { return items[turn * items.size() / count]; });
}

// Up to `count` hosts, spare ones first. Rank 0 often has extra duties, so its host comes last.
std::vector<std::string> by_preference(const Allocation& hosts, size_t count) {
  std::vector<std::string> names = spread(hosts.spare, count, hosts.racks);
  append(names,
         spread({hosts.busy.rbegin(), hosts.busy.rend()}, count - names.size(), hosts.racks));
  return names;
}

// A job may give all its spare hosts back at once, so they get one store, unless there are too few
// other hosts. That one leaves the racks of the busy hosts to the other two if it can.
std::vector<std::string> spare_hosts_for_stores(const Allocation& hosts) {
  if (hosts.busy.size() < store::kStores - 1) return hosts.spare;
  std::set<uint32_t> busy_racks;
  for (const std::string& host : hosts.busy) busy_racks.insert(rack_of(host, hosts.racks));
  const std::vector<std::string> apart = filtered(hosts.spare, [&](const std::string& host) {
    return !busy_racks.contains(rack_of(host, hosts.racks));
  });
  return spread(apart.empty() ? hosts.spare : apart, 1, hosts.racks);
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
       deal(by_preference({.spare = {}, .busy = hosts.busy, .racks = hosts.racks}, standing_by),
            standing_by))
    placed.push_back(std::move(host));
  return placed;
}

}  // namespace

std::vector<std::string> spread(const std::vector<std::string>& hosts, size_t count,
                                const Racks& racks) {
  count = std::min(count, hosts.size());
  std::map<uint32_t, size_t> places;
  std::vector<std::vector<std::string>> groups;  // By rack, in the order of their first hosts.
  for (const std::string& host : hosts) {
    const auto [place, is_new] = places.try_emplace(rack_of(host, racks), groups.size());
    (is_new ? groups.emplace_back() : groups[place->second]).push_back(host);
  }
  if (count < groups.size()) groups = evenly(groups, count);
  std::vector<std::pair<size_t, size_t>> turns;  // A rack, and how many it has had before.
  std::vector<size_t> shares(groups.size());
  for (size_t rack = 0; turns.size() < count; rack = (rack + 1) % groups.size()) {
    if (shares[rack] < groups[rack].size()) turns.emplace_back(rack, shares[rack]++);
  }
  return mapped(turns, [&](const auto& turn) {
    const auto [rack, before] = turn;
    return groups[rack][before * groups[rack].size() / shares[rack]];
  });
}

uint32_t aggregators_for(uint32_t tiles) { return (tiles + kMaxTilesEach - 1) / kMaxTilesEach + 1; }

bool can_lose(uint32_t lost, uint32_t aggregators) {
  return (aggregators - lost) * tree::kTilesInAGigabyte >= aggregators * kMaxTilesEach;
}

std::vector<std::string> place_stores(const Allocation& hosts) {
  std::vector<std::string> names =
      by_preference({spare_hosts_for_stores(hosts), hosts.busy, hosts.racks}, store::kStores);
  // A rack with two stores would take saved steps along, which is worse than a stop in saving.
  for (auto name = names.begin(); name != names.end(); ++name) {
    const auto has_store = [&](const std::string& host, auto end) {
      return std::any_of(names.begin(), end, [&](const std::string& other) {
        return rack_of(other, hosts.racks) == rack_of(host, hosts.racks);
      });
    };
    if (!has_store(*name, name)) continue;
    const auto is_apart = [&](const std::string& host) { return !has_store(host, names.end()); };
    Allocation apart{.spare = {}, .busy = filtered(hosts.busy, is_apart)};
    if (apart.busy.empty()) apart.spare = filtered(hosts.spare, is_apart);
    for (std::string& host : by_preference(apart, 1)) *name = std::move(host);
  }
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
                      : deal(spread(hosts.spare, needed, hosts.racks), needed);
  }
  // Beside the application, a burst of coding delays every rank by as long as it lasts. One tile
  // for each aggregator makes the bursts short and simultaneous, and the root has none.
  const size_t all = hosts.spare.size() + hosts.busy.size();
  const size_t wanted = count != 0 ? count : std::max(needed, std::min<size_t>(tiles + 1, all));
  return deal(by_preference(hosts, wanted), std::min(wanted, all * kMaxAggregatorsOnHost));
}

}  // namespace laggard::launch
