#include "launch/protocol/muster.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "launch/protocol/assignment.h"
#include "launch/protocol/evidence.h"
#include "launch/protocol/layout.h"
#include "launch/protocol/seats.h"
#include "launch/protocol/timing.h"
#include "model/sequences.h"

namespace laggard::launch {
namespace {

using Members = std::span<const CrewMember* const>;
using Numbers = google::protobuf::RepeatedField<uint32_t>;

constexpr int kClocksDriftOnePartIn = 1000;  // At most. Quartz is ten times as good.

struct Part {
  wire::RingSet set;
  uint32_t owner = 0;
  Seats seats, safe;
};

// Parts differ in all that the coordinator tells launches apart by. Of those that are in no launch
// yet, only such are joined as it would put in one launch if it saw them one by one.
bool may_join(const Part& part, const Part& later) {
  const auto kind = [](const wire::RingSet& set) {
    return std::tuple(std::string_view(set.name()), set.port(), set.depth(), set.ranks(),
                      set.is_of_world(), set.is_settled(), set.running());
  };
  if (part.owner != later.owner || kind(part.set) != kind(later.set)) return false;
  if (part.owner != 0) return true;
  const wire::RingSet &set = part.set, &next = later.set;
  const bool goes_by_name = !set.name().empty() && !set.has_twins() && !next.has_twins();
  return set.rings() + next.rings() <= set.ranks() && next.began_ns() <= set.alive_ns() &&
         net::Time(next.began_ns() - set.began_ns()) < kRingsAppear &&
         (goes_by_name || set.command() == next.command()) && set.master() == next.master() &&
         !share_a_rank(set, next) && !follow_each_other(set, next);
}

void join(Part& part, const Part& later) {
  part.seats |= later.seats;
  part.safe |= later.safe;
  wire::RingSet& set = part.set;
  set.set_rings(set.rings() + later.set.rings());
  set.set_grew_ns(std::max(set.grew_ns(), later.set.grew_ns()));
  set.set_alive_ns(std::max(set.alive_ns(), later.set.alive_ns()));
  set.set_has_twins(set.has_twins() || later.set.has_twins());
  if (const wire::RankSpan& span = later.set.span(); span.count() > 0) {
    for (const uint32_t rank : {span.first(), span.first() + span.count() - 1})
      add_rank(*set.mutable_span(), rank);
  }
  if (set.master().empty()) set.set_master(later.set.master());
  if (set.master() == later.set.master() && set.master_addresses().empty()) {
    *set.mutable_master_addresses() = later.set.master_addresses();
    if (later.set.awaits_master_addresses()) set.set_awaits_master_addresses(true);
  }
  if (set.master() == later.set.master() && !later.set.master_host().empty()) {
    const bool agree = set.master_host().empty() || set.master_host() == later.set.master_host();
    set.set_master_host(agree ? later.set.master_host() : kSeveralHosts);
  }
  if (set.rescued_trace().empty()) set.set_rescued_trace(later.set.rescued_trace());
  set.clear_parent();  // Processes on two hosts have no parent in common.
  if (set.command() != later.set.command()) set.clear_command();
  if (set.program() != later.set.program()) set.clear_program();
}

// Of the ring sets that have one place among their hosts'.
std::vector<Part> parts_at(int index, Members members) {
  std::vector<Part> singles;
  for (const CrewMember* member : members) {
    const wire::Hello& hello = member->hello;
    if (index >= hello.ring_sets_size() || hello.ring_sets(index).ranks() == 0) continue;
    Part& part = singles.emplace_back();
    part.set = shifted(hello.ring_sets(index), member->behind);
    part.owner = member->owner_of(index);
    part.seats.set(hello.seat());
    if (std::ranges::binary_search(hello.finished(), part.owner) ||
        std::ranges::binary_search(hello.kept(), part.owner)) {
      part.safe = part.seats;
    }
  }
  std::ranges::stable_sort(singles, {}, [](const Part& part) { return part.set.began_ns(); });
  std::vector<Part> parts;
  for (Part& single : singles) {
    const auto found =
        std::ranges::find_if(parts, [&](const Part& part) { return may_join(part, single); });
    found == parts.end() ? parts.push_back(std::move(single)) : join(*found, single);
  }
  return parts;
}

void add_parts(wire::Muster& muster, Members members) {
  int most = 0;
  for (const CrewMember* member : members) most = std::max(most, member->hello.ring_sets_size());
  for (int index = 0; index < most; ++index) {
    for (Part& part : parts_at(index, members)) {
      wire::Muster::Part& added = *muster.add_parts();
      added.set_ring_set(index);
      added.set_seats(to_wire(part.seats));
      added.set_safe(to_wire(part.safe));
      *added.mutable_set() = std::move(part.set);
    }
  }
}

void nominate(wire::Muster& muster, Members members, uint32_t count) {
  std::map<std::string, const wire::Hello*> by_name;
  Racks racks;
  for (const CrewMember* member : members) {
    by_name[member->hello.host()] = &member->hello;
    racks[member->hello.host()] = member->hello.rack();
  }
  const auto names = mapped(by_name, [](const auto& entry) { return entry.first; });
  for (const std::string& name : spread(names, count, racks)) {
    const wire::Hello& hello = *by_name.at(name);
    wire::Muster::Nominee& nominee = *muster.add_nominees();
    nominee.set_host(name);
    nominee.set_supervisor(hello.supervisor());
    nominee.set_seat(hello.seat());
    nominee.set_rack(hello.rack());
    *nominee.mutable_offers() = hello.offers();
    *nominee.mutable_released() = hello.finished();
    nominee.mutable_released()->MergeFrom(hello.shelved());
    for (const wire::RingSet& set : hello.ring_sets()) *nominee.add_spans() = set.span();
  }
}

// Its processes have all ended, and none of them is in a launch that has yet to get roles.
bool is_idle(const CrewMember* member) {
  return std::ranges::all_of(member->hello.ring_sets(), [](const wire::RingSet& set) {
    return !set.running() && set.is_settled();
  });
}

void keep_common(Numbers& numbers, const Numbers& others) {
  const auto is_lacking = [&](uint32_t one) { return !std::ranges::binary_search(others, one); };
  numbers.erase(std::remove_if(numbers.begin(), numbers.end(), is_lacking), numbers.end());
}

void add_what_holds_of_all(wire::Muster& muster, Members awaited, net::Time now) {
  muster.set_looked_ns(now.count());
  if (awaited.empty()) return;
  *muster.mutable_known() = awaited.front()->hello.known();
  *muster.mutable_finished() = awaited.front()->hello.finished();
  for (const CrewMember* member : awaited) {
    muster.set_looked_ns(
        std::min(muster.looked_ns(), member->hello.clock_ns() + member->behind.count()));
    keep_common(*muster.mutable_known(), member->hello.known());
    keep_common(*muster.mutable_finished(), member->hello.finished());
  }
}

void add_what_holds_of_some(wire::Muster& muster, Members members) {
  net::Time complained_at = net::Time::min();
  std::optional<net::Time> warned_at;
  std::set<uint32_t> known;
  for (const CrewMember* member : members) {
    const wire::Hello& hello = member->hello;
    muster.set_launched(std::max(muster.launched(), hello.launched()));
    muster.set_idle_tasks(muster.idle_tasks() + hello.idle_tasks());
    known.insert(hello.known().begin(), hello.known().end());
    if (!hello.stand_in().empty()) muster.set_stand_in(hello.stand_in());
    if (hello.is_heir()) muster.set_has_heir(true);
    warned_at = std::max(warned_at, member->warned_at);
    if (hello.complaint().empty() || member->complained_at < complained_at) continue;
    complained_at = member->complained_at;
    muster.set_complaint(hello.complaint());
    muster.set_complainer(hello.host());
  }
  muster.mutable_known_to_some()->Assign(known.begin(), known.end());
  if (!warned_at) return;
  muster.set_terminated_ns(warned_at->count());
  muster.set_terminated(std::ranges::count_if(members, [&](const CrewMember* member) {
    return member->warned_at >= *warned_at - kGraceAfterSigterm;
  }));
}

}  // namespace

net::Time follow_clock(net::Time behind, net::Time heard_at, net::Time sent_at, net::Time now) {
  return std::min(now - sent_at, behind + (now - heard_at) / kClocksDriftOnePartIn);
}

wire::RingSet shifted(wire::RingSet set, net::Time ahead) {
  set.set_began_ns(set.began_ns() + ahead.count());
  set.set_grew_ns(set.grew_ns() + ahead.count());
  set.set_alive_ns(set.alive_ns() + ahead.count());
  if (set.has_worker_started_ns())
    set.set_worker_started_ns(set.worker_started_ns() + ahead.count());
  return set;
}

wire::Offers offers_of(const std::vector<net::Address>& addresses) {
  wire::Offers offers;
  for (const net::Address& address : addresses) {
    const size_t colon = address.rfind(':');
    if (offers.ports().empty()) offers.set_host(address.substr(0, colon));
    offers.add_ports(std::stoul(address.substr(colon + 1)));
  }
  return offers;
}

std::vector<net::Address> addresses_of(const wire::Offers& offers) {
  return mapped(offers.ports(),
                [&](uint32_t port) { return fmt::format("{}:{}", offers.host(), port); });
}

void add_name(wire::Muster& muster, const wire::Hello& hello) {
  wire::Muster::Name& name = *muster.add_names();
  name.set_seat(hello.seat());
  name.set_host(hello.host());
  name.set_machine(hello.machine());
}

wire::Muster muster_of(Members members, uint32_t nominees, net::Time now) {
  wire::Muster muster;
  muster.set_clock_ns(now.count());
  Seats heard, late, missed, killed, final;
  std::vector<const CrewMember*> awaited;
  for (const CrewMember* member : members) {
    const uint32_t seat = member->hello.seat();
    heard[seat] = true;
    late[seat] = member->silence(now) >= kRollCall;
    missed[seat] = member->silence(now) >= kMissed;
    final[seat] = member->hello.is_final();
    if (!late[seat]) awaited.push_back(member);
    killed[seat] = member->gone_at && seems_killed(now - *member->gone_at);
    if (missed[seat] || killed[seat]) add_name(muster, member->hello);
  }
  muster.set_heard(to_wire(heard));
  muster.set_late(to_wire(late));
  muster.set_missed(to_wire(missed));
  muster.set_killed(to_wire(killed));
  muster.set_final(to_wire(final));
  add_parts(muster, members);
  add_what_holds_of_all(muster, awaited, now);
  add_what_holds_of_some(muster, members);
  nominate(muster, filtered(awaited, is_idle), nominees);
  nominate(muster, filtered(awaited, std::not_fn(is_idle)), nominees);
  return muster;
}

}  // namespace laggard::launch
