#include "launch/succession.h"

#include <algorithm>
#include <tuple>

#include "launch/layout.h"

namespace laggard::launch {
namespace {

bool misses(const wire::Report& report, uint32_t seat) {
  return std::ranges::count(report.missed(), seat) > 0;
}

}  // namespace

Succession::Succession(net::Io& io, const wire::Launch& launch, const Peers& peers,
                       net::Address self)
    : io_(io), launch_(launch), peers_(peers), self_(std::move(self)) {}

// A store's seat needs its supervisor as well as its store, since that one helps to decide.
std::vector<uint32_t> Succession::missed(const Lookout& lookout) {
  std::vector<uint32_t> seats;
  for (uint32_t seat = 0; seat < seat_count(launch_.seating()); ++seat) {
    const wire::Seat& latest = latest_in(launch_.seating(), seat);
    if (latest.supervisor().empty()) continue;
    const bool is_store = seat < kStores;
    net::Time silence{};
    if (!is_store || !launch_.lasting_stores()) silence = lookout.silence_of(latest.address());
    if (is_store) {
      net::Time& at = in_touch_at_.try_emplace(latest.supervisor(), io_.now()).first->second;
      if (peers_.report_of(latest.supervisor())) at = io_.now();
      silence = std::max(silence, io_.now() - at);
    }
    if (silence >= vacancy_after(latest.generation())) seats.push_back(seat);
  }
  return seats;
}

void Succession::discount_pause(net::Time pause) {
  for (auto& [supervisor, at] : in_touch_at_) at += pause;
}

bool Succession::decides_on(uint32_t seat) const {
  const wire::Seating& seating = launch_.seating();
  if (seat < kStores && has_other_heir(seating, seat)) return false;
  const uint64_t digest = digest_of(seating);
  std::vector<net::Address> agreeing;
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Report* report = peers_.report_of(seating.stores(store).supervisor());
    if (store == seat || !report || report->digest() != digest || !misses(*report, seat)) continue;
    // A new store can only be filled by both of the others.
    if (seat < kStores &&
        (misses(*report, (seat + 1) % kStores) || misses(*report, (seat + 2) % kStores))) {
      return false;
    }
    agreeing.push_back(report->supervisor());
  }
  return agreeing.size() >= 2 && agreeing.front() == self_;
}

const Peers::Peer* Succession::choose_for(uint32_t seat) const {
  const wire::Seating& seating = launch_.seating();
  const bool is_store = seat < kStores;
  std::map<net::Address, uint32_t> alike;  // How many such seats each host has or is invited to.
  for (uint32_t other = 0; other < seat_count(seating); ++other) {
    if (other == seat || (other < kStores) != is_store) continue;
    const auto invited = invited_.find(other);
    ++alike[invited != invited_.end() ? invited->second.supervisor
                                      : latest_in(seating, other).supervisor()];
  }
  const auto last = invited_.find(seat);
  // Stores keep apart before they keep off the application's hosts, and aggregators the reverse.
  const auto burden = [&](const Peers::Peer* peer) {
    const wire::Report& report = peer->report;
    const uint32_t count = alike[report.supervisor()];
    const bool has_failed =
        report.supervisor() == latest_in(seating, seat).supervisor() ||
        (last != invited_.end() && report.supervisor() == last->second.supervisor);
    return std::tuple(report.terminated(), has_failed,
                      is_store ? count : count / kMaxAggregatorsOnHost,
                      report.processes() != wire::NONE, count);
  };
  std::vector<const Peers::Peer*> hosts = peers_.in_touch();
  // Losing a spare host must cost nothing, so it never gets two stores.
  std::erase_if(hosts, [&](const Peers::Peer* peer) {
    const wire::Report& report = peer->report;
    return report.convenes() ||
           (is_store && report.processes() == wire::NONE && alike[report.supervisor()] > 0);
  });
  // Rank 0 often has extra duties, so the first host comes last.
  std::ranges::sort(hosts, std::greater{}, [](const auto* peer) { return peer->report.host(); });
  return hosts.empty() ? nullptr : *std::ranges::min_element(hosts, {}, burden);
}

void Succession::invite() {
  const wire::Report* own = peers_.report_of(self_);
  std::erase_if(invited_, [&](const auto& entry) { return !misses(*own, entry.first); });
  for (const uint32_t seat : own->missed()) {
    const auto last = invited_.find(seat);
    if (last != invited_.end() && io_.now() - last->second.at < kInvitationRetry) continue;
    const Peers::Peer* host = decides_on(seat) ? choose_for(seat) : nullptr;
    if (!host) continue;
    invited_[seat] = {host->report.supervisor(), io_.now()};
    wire::Message message;
    message.set_launch(launch_.number());
    message.mutable_invitation()->set_seat(seat);
    message.mutable_invitation()->set_generation(latest_in(launch_.seating(), seat).generation() +
                                                 1);
    post(io_, host->reply_to, message);
  }
}

bool Succession::may_accept(const wire::Invitation& invitation) const {
  const wire::Seating& seating = launch_.seating();
  const uint32_t seat = invitation.seat();
  return seat < seat_count(seating) &&
         invitation.generation() == latest_in(seating, seat).generation() + 1 &&
         (seat >= kStores || !has_other_heir(seating, seat));
}

bool Succession::heir_is_confirmed(uint32_t store) const {
  const wire::Seating& seating = launch_.seating();
  const auto agrees = [&](uint32_t other) {
    const wire::Report* report = peers_.report_of(seating.stores(other % kStores).supervisor());
    return report && report->digest() == digest_of(seating);
  };
  return !has_other_heir(seating, store) && agrees(store + 1) && agrees(store + 2);
}

}  // namespace laggard::launch
