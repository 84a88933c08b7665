// How the coordinator gives a launch its first assignment, from the addresses that hosts offer.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "launch/protocol/coordinator.h"
#include "launch/protocol/muster.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

// The rows of launches that are over lie safe in their rings, so these take turns. Hundreds at once
// would use up a host's descriptors and memory.
constexpr int kMostStartingAtOnce = 16;

// Once launches that lack rings have so many roles on a host, further ones wait. That leaves about
// half of the least range of ports.
constexpr size_t kEnoughIdleRoles = 24;

// Each crew nominates so many times its share of the roles, so that some may lack ports,
constexpr size_t kNomineesForEachRole = 2;
// and at least so many, which are enough for all stores if the spare hosts are in one crew.
constexpr size_t kLeastNominees = kStores + 1;

}  // namespace

uint32_t Coordinator::tiles_of(const Launch& launch) const {
  return choose_tiling(launch.set.ranks(), options_.tile_ranks, 0).weighted_tiles();
}

// Zero unless some launch awaits its roles.
uint32_t Coordinator::nominees_wanted_of(const Crew& crew) const {
  size_t wanted = 0;
  const size_t seats = crew.seats.count();
  for (uint32_t number = 1; number <= launches_.size() && seats > 1; ++number) {
    const Launch& launch = launches_[number - 1];
    if (launch.supervisor || !is_traceable(number)) continue;
    const size_t roles = kStores + std::max(options_.aggregator_count, tiles_of(launch) + 1);
    wanted = std::max(
        {wanted, kLeastNominees, kNomineesForEachRole * roles * seats / crews_.hosts() + 1});
  }
  return std::min(wanted, seats);
}

// Asks those that have not.
bool Coordinator::have_all_nominated() {
  bool all_have = true;
  for (const auto& [name, crew] : crews_.all()) {
    const size_t awaited = (seats_of(crew.muster.heard()) & ~seats_of(crew.muster.late())).count();
    const size_t wanted = std::min<size_t>(nominees_wanted_of(crew), awaited);
    if (std::cmp_greater_equal(crew.muster.nominees_size(), wanted)) continue;
    all_have = false;
    give_orders(name);
  }
  return all_have;
}

Coordinator::Nominees Coordinator::nominees(bool even_of_silent_crews) const {
  Nominees all;
  for (const auto& [name, crew] : crews_.all()) {
    if (crews_.silence_of(crew) >= kRollCall && !even_of_silent_crews) continue;
    for (const wire::Muster::Nominee& host : crew.muster.nominees())
      all[host.host()] = {&name, &host};
  }
  return all;
}

// A host offers an address again once the launch that had it is finished or shelved there.
std::vector<net::Address> Coordinator::free_offers(const Nominee& nominee) const {
  return filtered(addresses_of(nominee.host->offers()), [&](const net::Address& offer) {
    const auto taker = taken_.find(offer);
    return taker == taken_.end() || std::ranges::count(nominee.host->released(), taker->second) > 0;
  });
}

// A launch that lacks rings saves no step, and may wait for them as long as the job runs.
bool Coordinator::has_ports_to_spare() const {
  std::map<std::string, size_t> held;
  for (const Launch& launch : launches_) {
    if (!launch.holds_ports() || !launch.takes_rings()) continue;
    const wire::Assignment& assignment = launch.supervisor->assignment();
    for (uint32_t place = 0; place < place_count(assignment); ++place) {
      if (++held[latest_in(assignment, place).host()] >= kEnoughIdleRoles) return false;
    }
  }
  return true;
}

bool Coordinator::has_turn(const Launch& launch) const {
  const auto is_starting = [&](const Launch& other) {
    return other.supervisor && !other.supervisor->finished() &&
           io_.now() - other.assigned_at < kVacancy;
  };
  return runs(launch) || std::ranges::count_if(launches_, is_starting) < kMostStartingAtOnce;
}

Allocation Coordinator::allocation_of(const Launch& launch, const Nominees& hosts) const {
  Allocation allocation;
  for (const auto& [name, nominee] : hosts) {
    const auto member = launch.members.find(*nominee.crew);
    const bool is_busy =
        member != launch.members.end() && member->second.seats[nominee.host->seat() % kMostSeats];
    (is_busy ? allocation.busy : allocation.spare).push_back(name);
    allocation.racks[name] = nominee.host->rack();
  }
  return allocation;
}

// A host offers more once it has heard of the last launch. One that stays short gets no roles.
std::optional<Coordinator::Placement> Coordinator::place_roles(const Launch& launch,
                                                               const Nominees& all) {
  const uint32_t tiles = tiles_of(launch);
  bool some_have_run_out = false;
  for (Allocation hosts = allocation_of(launch, all);
       !hosts.busy.empty() || !hosts.spare.empty();) {
    Placement placement = {place_stores(hosts), {}};
    if (options_.aggregators.empty())
      placement.aggregators = place_aggregators(hosts, tiles, options_.aggregator_count);
    std::map<std::string, size_t> lacking;
    for (const std::string& name : placement.stores) lacking[name] += options_.stores.empty();
    for (const std::string& name : placement.aggregators) ++lacking[name];
    std::erase_if(lacking, [&](const auto& need) {
      return free_offers(all.at(need.first)).size() >= need.second;
    });
    if (lacking.empty()) return placement;
    for (const auto& [name, need] : lacking) {
      const std::string& crew = *all.at(name).crew;
      if (std::exchange(crews_.at(crew).owes_more_offers, true)) continue;
      wanted_offers_at_ = io_.now();
      give_orders(crew, /*wants_hello=*/true);
    }
    if (io_.now() - std::max(launch.grew_at, wanted_offers_at_) < kRingsAppear) break;
    // A host that is only behind with its hellos still lists the addresses that have been taken.
    for (const auto& [name, need] : lacking) {
      some_have_run_out |= std::cmp_less(all.at(name).host->offers().ports_size(), need);
    }
    for (std::vector<std::string>* names : {&hosts.busy, &hosts.spare})
      std::erase_if(*names, [&](const std::string& name) { return lacking.contains(name); });
  }
  if (some_have_run_out && !launch.takes_rings()) lacked_offers_at_ = io_.now();
  return std::nullopt;
}

// Its hosts were silent for so long that they wrote it themselves.
std::string Coordinator::rescued_trace_of(const Launch& launch) {
  if (launch.may_be_mixed || launch.set.rings() != launch.set.ranks()) return {};
  for (const auto& [crew, member] : launch.members) {
    for (const wire::RingSet& set : member.sets) {
      if (!set.rescued_trace().empty()) return set.rescued_trace();
    }
  }
  return {};
}

std::optional<wire::Assignment> Coordinator::assignment_for(uint32_t number) {
  const Launch& launch = launches_[number - 1];
  if (const std::string trace = rescued_trace_of(launch);
      !trace.empty() && options_.stores.empty()) {
    std::optional<wire::Assignment> settled = without_roles(number);
    if (!settled) return settled;
    settled->mutable_outcome()->set_trace(trace);
    settled->mutable_outcome()->set_verified(true);
    return settled;
  }
  const bool is_late = application_ended_at_ && io_.now() - *application_ended_at_ >=
                                                    (terminated_at_ ? kRollCall : kLastRoles);
  if (io_.now() - launch.grew_at < kRingsAppear && !have_all_nominated()) return std::nullopt;
  const Nominees all = nominees();
  const std::optional<Placement> placement =
      has_turn(launch) ? place_roles(launch, all) : std::nullopt;
  if (!placement) return is_late ? without_roles(number) : std::nullopt;

  wire::Assignment assignment;
  for (uint32_t store = 0; store < kStores; ++store) {
    const Nominee& host = all.at(placement->stores[store]);
    *assignment.add_stores() = place_on(
        number, host, options_.stores.empty() ? take_offer(host, number) : options_.stores[store]);
  }
  for (const std::string& host : placement->aggregators)
    *assignment.add_aggregators() =
        place_on(number, all.at(host), take_offer(all.at(host), number));
  if (number == 1 && crews_.hosts() < launched_) {
    platform_.say(fmt::format("only {} of {} hosts have reported", crews_.hosts(), launched_));
  }
  // With only one host, there is nowhere else for them.
  if (number == 1 && options_.stores.empty() && crews_.hosts() == kStores - 1) {
    platform_.say(fmt::format(
        "two of the three stores share the host {}, so saving stops if it is lost; a third host in "
        "the job avoids that",
        printable(placement->stores.back())));
  }
  return assignment;
}

// It is abandoned from the start: its hosts keep their rows, and the trace is made of those.
std::optional<wire::Assignment> Coordinator::without_roles(uint32_t number) const {
  Nominees all = nominees();
  if (all.empty()) all = nominees(/*even_of_silent_crews=*/true);
  if (all.empty()) return std::nullopt;
  const Allocation hosts = allocation_of(launches_[number - 1], all);
  wire::Assignment assignment;
  for (const std::string& host : place_stores(hosts)) {
    const size_t store = assignment.stores_size();
    *assignment.add_stores() =
        place_on(number, all.at(host), options_.stores.empty() ? "" : options_.stores[store]);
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
  plan_for_time_left(assigned);
  assigned.set_hosts(std::max<size_t>(crews_.hosts(), launched_));
  assigned.set_has_long_beat(launch.set.ranks() >= options_.least_resting_ranks);
  assigned.set_lasting_stores(!options_.stores.empty());
  if (!rescued_trace_of(launch).empty()) assigned.clear_out();  // Only the stores lack it.
  if (lasting_stores_) write_moves(lasting_stores_->directory(), assignment);
  *assigned.mutable_assignment() = std::move(assignment);
  launch.assigned_at = io_.now();
  launch.supervisor.emplace(io_, platform_, Identity{"", options_.address, options_.address},
                            std::move(assigned));
  if (launch.may_be_mixed) refuse(number);
}

// A job's limit can be raised, so no launch plans for a mere moment, and one that begins after the
// limit plans for as long as the first.
void Coordinator::plan_for_time_left(wire::Launch& launch) const {
  constexpr int kLeastShare = 16;
  constexpr std::string_view kFlag = "--expected-seconds=";
  const auto left = options_.time_left - duration_cast<std::chrono::seconds>(time_used_);
  if (left <= 0s) return;
  for (std::string& flag : *launch.mutable_settings()) {
    if (flag.starts_with(kFlag))
      flag = fmt::format("{}{}", kFlag, std::max(left, options_.time_left / kLeastShare).count());
  }
}

// The host replaces an offer only once it finds it in an assignment, so each one taken must be
// used.
net::Address Coordinator::take_offer(const Nominee& nominee, uint32_t number) {
  net::Address offer = free_offers(nominee).front();
  taken_[offer] = number;
  return offer;
}

wire::Place Coordinator::place_on(uint32_t number, const Nominee& nominee,
                                  const net::Address& address) const {
  const wire::Muster::Nominee& host = *nominee.host;
  wire::Place place;
  place.set_supervisor(host.supervisor());
  place.set_host(host.host());
  place.set_rack(host.rack());
  place.set_address(address);
  for (const auto& [ring_set, owners] : crews_.at(*nominee.crew).shares) {
    if (owners.contains(number) && owners.at(number)[host.seat() % kMostSeats] &&
        std::cmp_less(ring_set, host.spans_size())) {
      *place.mutable_ranks_beside() = host.spans(ring_set);
    }
  }
  return place;
}

}  // namespace laggard::launch
