// How the coordinator gives a launch its first assignment, from the addresses that hosts offer.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "launch/protocol/coordinator.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

// The rows of launches that are over lie safe in their rings, so these take turns. Hundreds at once
// would use up a host's descriptors and memory.
constexpr int kMostStartingAtOnce = 16;

}  // namespace

// A host offers an address again once the launch that had it is finished there.
std::vector<net::Address> Coordinator::free_offers(const std::string& name) const {
  const wire::Hello& hello = hosts_.at(name).hello;
  return filtered(hello.offers(), [&](const net::Address& offer) {
    const auto taker = taken_.find(offer);
    return taker == taken_.end() || std::ranges::count(hello.finished(), taker->second) > 0;
  });
}

bool Coordinator::has_turn(const Launch& launch) const {
  const auto is_starting = [&](const Launch& other) {
    return other.supervisor && !other.supervisor->finished() &&
           io_.now() - other.assigned_at < kVacancy;
  };
  return runs(launch) || std::ranges::count_if(launches_, is_starting) < kMostStartingAtOnce;
}

Allocation Coordinator::hosts_in_touch(const Launch& launch) const {
  Allocation allocation;
  for (const auto& [name, host] : hosts_) {
    if (silence_of(name) < kRollCall && !host.reply_to.empty())
      (launch.members.contains(name) ? allocation.busy : allocation.spare).push_back(name);
  }
  return allocation;
}

// A host offers more once it has heard of the last launch. One that stays short gets no roles.
std::optional<Coordinator::Placement> Coordinator::place_roles(const Launch& launch) const {
  const uint32_t tiles = choose_tiling(launch.set.ranks(), options_.tile_ranks, 0).weighted_tiles();
  for (Allocation hosts = hosts_in_touch(launch); !hosts.busy.empty() || !hosts.spare.empty();) {
    Placement placement = {place_stores(hosts), {}};
    if (options_.aggregators.empty())
      placement.aggregators = place_aggregators(hosts, tiles, options_.aggregator_count);
    std::map<std::string, size_t> lacking;
    for (const std::string& name : placement.stores) lacking[name] += options_.stores.empty();
    for (const std::string& name : placement.aggregators) ++lacking[name];
    std::erase_if(lacking,
                  [&](const auto& need) { return free_offers(need.first).size() >= need.second; });
    if (lacking.empty()) return placement;
    if (io_.now() - launch.grew_at < kRingsAppear) break;
    for (std::vector<std::string>* names : {&hosts.busy, &hosts.spare})
      std::erase_if(*names, [&](const std::string& name) { return lacking.contains(name); });
  }
  return std::nullopt;
}

std::optional<wire::Assignment> Coordinator::assignment_for(uint32_t number) {
  const Launch& launch = launches_[number - 1];
  const bool is_late = application_ended_at_ && io_.now() - *application_ended_at_ >=
                                                    (terminated_at_ ? kRollCall : kLastRoles);
  const std::optional<Placement> placement = has_turn(launch) ? place_roles(launch) : std::nullopt;
  if (!placement) return is_late ? std::optional(without_roles(launch)) : std::nullopt;

  wire::Assignment assignment;
  for (uint32_t store = 0; store < kStores; ++store) {
    const std::string& host = placement->stores[store];
    *assignment.add_stores() = place_on(
        launch, host, options_.stores.empty() ? take_offer(host, number) : options_.stores[store]);
  }
  for (const std::string& host : placement->aggregators)
    *assignment.add_aggregators() = place_on(launch, host, take_offer(host, number));
  if (number == 1 && hosts_.size() < launched_) {
    platform_.say(fmt::format("only {} of {} hosts have reported", hosts_.size(), launched_));
  }
  // With only one host, there is nowhere else for them.
  if (number == 1 && options_.stores.empty() && hosts_.size() == kStores - 1) {
    platform_.say(fmt::format(
        "two of the three stores share the host {}, so saving stops if it is lost; a third host in "
        "the job avoids that",
        printable(placement->stores.back())));
  }
  return assignment;
}

// It is abandoned from the start: its hosts keep their rows, and the trace is made of those.
wire::Assignment Coordinator::without_roles(const Launch& launch) const {
  Allocation hosts = hosts_in_touch(launch);
  if (hosts.busy.empty() && hosts.spare.empty()) hosts.spare = {hosts_.begin()->first};
  wire::Assignment assignment;
  for (const std::string& host : place_stores(hosts)) {
    const size_t store = assignment.stores_size();
    *assignment.add_stores() =
        place_on(launch, host, options_.stores.empty() ? "" : options_.stores[store]);
  }
  if (options_.aggregators.empty()) assignment.add_aggregators();
  assignment.set_ending(true);
  assignment.set_abandoned(true);
  return assignment;
}

void Coordinator::start(uint32_t number, wire::Assignment assignment) {
  Launch& launch = launches_[number - 1];
  for (uint32_t store = 0; store < kStores; ++store) assignment.add_replacements();
  for (const net::Address& address : options_.aggregators)
    assignment.add_aggregators()->set_address(address);
  wire::Launch assigned = later_launch(options_.first, number);
  assigned.set_hosts(std::max<size_t>(hosts_.size(), launched_));
  assigned.set_has_long_beat(launch.set.ranks() >= options_.least_resting_ranks);
  assigned.set_lasting_stores(!options_.stores.empty());
  *assigned.mutable_assignment() = std::move(assignment);
  launch.assigned_at = io_.now();
  launch.supervisor.emplace(io_, platform_, Identity{"", options_.address, options_.address},
                            std::move(assigned));
  if (launch.may_be_mixed) refuse(number);
}

// The host replaces an offer only once it finds it in an assignment, so each one taken must be
// used.
net::Address Coordinator::take_offer(const std::string& name, uint32_t number) {
  net::Address offer = free_offers(name).front();
  taken_[offer] = number;
  return offer;
}

wire::Place Coordinator::place_on(const Launch& launch, const std::string& name,
                                  const net::Address& address) const {
  wire::Place place;
  place.set_supervisor(hosts_.at(name).hello.supervisor());
  place.set_host(name);
  place.set_address(address);
  const auto member = launch.members.find(name);
  const auto& sets = hosts_.at(name).hello.ring_sets();
  if (member != launch.members.end() && std::cmp_less(member->second.ring_set(), sets.size()))
    *place.mutable_ranks_beside() = sets[member->second.ring_set()].span();
  return place;
}

}  // namespace laggard::launch
