// How the coordinator sorts the hosts' ring sets into launches, and hands those on to a successor.
#include <algorithm>
#include <utility>

#include "launch/protocol/coordinator.h"
#include "model/limits.h"

namespace laggard::launch {

void Coordinator::count_rings(const std::string& name, uint32_t index) {
  const Host& host = hosts_.at(name);
  const uint32_t rings = host.hello.ring_sets(index).rings();
  Launch& launch = launches_[host.owners[index] - 1];
  wire::LaunchNote::Member& member = launch.members[name];
  member.set_host(name);
  member.set_ring_set(index);
  if (rings <= member.rings()) return;
  launch.set.set_rings(launch.set.rings() + rings - member.rings());
  launch.grew_at = io_.now();
  member.set_rings(rings);
}

// The earliest comes first.
std::vector<Coordinator::Stray> Coordinator::strays() const {
  std::vector<Stray> found;
  for (const auto& [name, host] : hosts_) {
    net::Time began_at = net::Time::min();  // A host's folders are in order, whatever its calendar.
    for (int index = 0; index < host.hello.ring_sets_size(); ++index) {
      const wire::RingSet& set = host.hello.ring_sets(index);
      if (host.owners[index] != 0 || set.ranks() == 0 || set.ranks() > kMaxRanks) continue;
      began_at = std::max(began_at, host.clock.ours(net::Time(set.began_ns())));
      found.push_back({began_at, name, static_cast<uint32_t>(index)});
    }
  }
  std::ranges::stable_sort(found, {}, &Stray::began_at);
  return found;
}

// Ring sets are placed in the order of their starts, and not as they are heard of. So each waits
// until every host has looked since for earlier ones.
void Coordinator::place_strays() {
  if (!hosts_have_joined()) return;
  net::Time known_until = net::Time::max();
  if (!roll_called_at_ || io_.now() - *roll_called_at_ < kRollCall) {
    for (const auto& [name, host] : hosts_) {
      if (is_in_touch(host)) known_until = std::min(known_until, host.looked_at());
    }
  }
  for (const Stray& stray : strays()) {
    if (stray.began_at > known_until) {
      if (!roll_called_at_) roll_called_at_ = io_.now();
      for (const auto& [name, host] : hosts_) {
        if (host.looked_at() < stray.began_at) welcome(host, true);
      }
      return;
    }
    roll_called_at_.reset();
    Host& host = hosts_.at(stray.host);
    host.owners[stray.index] = owner_for(stray.host, host.hello.ring_sets(stray.index));
    count_rings(stray.host, stray.index);
  }
}

// Two launches may have the same name and size, but the first has all its rings before the second.
uint32_t Coordinator::owner_for(const std::string& host, const wire::RingSet& set) {
  for (uint32_t index = 0; index < launches_.size(); ++index) {
    const Launch& launch = launches_[index];
    if (launch.set.name() == set.name() && launch.set.ranks() == set.ranks() &&
        launch.set.rings() < set.ranks() && !launch.members.contains(host)) {
      return index + 1;
    }
  }
  Launch& launch = launches_.emplace_back();
  launch.set = set;
  launch.set.clear_rings();
  if (!is_traceable(launches_.size())) {
    platform_.say("a further launch goes untraced, because the given aggregators serve one run");
  }
  return launches_.size();
}

// What has become of the assignment since, it hears from the hosts.
void Coordinator::recall(const wire::LaunchNote& note) {
  Launch& launch = launches_.emplace_back();
  launch.set = note.set();
  launch.grew_at = io_.now();
  for (const wire::LaunchNote::Member& member : note.members()) {
    launch.members[member.host()] = member;
    Host& host = hosts_[member.host()];
    host.heard_at = io_.now();
    host.owners.resize(std::max<size_t>(host.owners.size(), member.ring_set() + 1));
    host.owners[member.ring_set()] = launches_.size();
  }
  if (!note.has_assigned()) return;
  launched_ = std::max(launched_, note.assigned().hosts());
  const wire::Assignment& assignment = note.assigned().assignment();
  for (uint32_t place = 0; place < place_count(assignment); ++place) {
    taken_.insert(latest_in(assignment, place).address());
  }
  launch.supervisor.emplace(io_, platform_, Identity{"", options_.address, options_.address},
                            note.assigned());
}

void Coordinator::remember() {
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    Launch& launch = launches_[number - 1];
    const std::pair state(launch.set.rings(),
                          launch.supervisor ? digest_of(launch.supervisor->assignment()) : 0);
    if (std::exchange(launch.remembered, state) == state) continue;
    wire::LaunchNote note;
    note.set_number(number);
    *note.mutable_set() = launch.set;
    for (const auto& [name, member] : launch.members) *note.add_members() = member;
    if (launch.supervisor) *note.mutable_assigned() = launch.supervisor->launch();
    options_.remember(note);
  }
}

}  // namespace laggard::launch
