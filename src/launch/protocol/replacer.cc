#include "launch/protocol/replacer.h"

#include <algorithm>
#include <tuple>

#include "launch/protocol/layout.h"

namespace laggard::launch {
namespace {

bool misses(const wire::Report& report, uint32_t place) {
  return std::ranges::count(report.missed(), place) > 0;
}

bool is_spare(const wire::Report& report) {
  return (report.own_signs() & (wire::RUNNING | wire::ENDED)) == 0;
}

// In ranks, to the nearest other place of that kind. Neighbouring ranks tend to share a rack.
int64_t distance_to_others(const wire::Assignment& assignment, uint32_t place,
                           const wire::RankSpan& ranks) {
  int64_t nearest = kMaxRanks;
  for (uint32_t other = 0; other < place_count(assignment) && ranks.count() > 0; ++other) {
    const wire::RankSpan& theirs = latest_in(assignment, other).ranks_beside();
    if (other != place && (other < kStores) == (place < kStores) && theirs.count() > 0)
      nearest = std::min(nearest, std::abs(int64_t{theirs.first()} - ranks.first()));
  }
  return nearest;
}

}  // namespace

Replacer::Replacer(net::Io& io, const wire::Launch& launch, const Digests& digests,
                   const SupervisorReports& reports, net::Address self)
    : io_(io), launch_(launch), digests_(digests), reports_(reports), self_(std::move(self)) {}

// A store's place needs its supervisor as well as its store, since that one helps to decide.
std::vector<uint32_t> Replacer::missed(const Prober& prober) const {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < place_count(launch_.assignment()); ++place) {
    const wire::Place& latest = latest_in(launch_.assignment(), place);
    if (latest.supervisor().empty()) continue;
    const bool is_store = place < kStores;
    net::Time silence{};
    if (!is_store || !launch_.lasting_stores()) silence = prober.silence_of(latest.address());
    if (is_store) silence = std::max(silence, prober.silence_of(latest.supervisor()));
    // Only the stores' supervisors are awaited. An aggregator beside such a store goes with it.
    const bool holds_up_start =
        !launch_.lasting_stores() && latest.generation() == 0 && !prober.has_seen_a_record() &&
        prober.silence_of(latest.supervisor()) >= first_vacancy(launch_.hosts());
    if (holds_up_start || silence >= vacancy_after(latest.generation())) places.push_back(place);
  }
  return places;
}

bool Replacer::decides_on(uint32_t place) const {
  const wire::Assignment& assignment = launch_.assignment();
  if (reports_.report_of(self_)->coordinates()) return place >= kStores;
  if (place < kStores && has_other_replacement(assignment, place)) return false;
  const uint64_t digest = digests_.of_all();
  std::vector<net::Address> agreeing;
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Report* report = reports_.report_of(assignment.stores(store).supervisor());
    if (store == place || !report || report->digest() != digest || !misses(*report, place))
      continue;
    // A new store can only be filled by both of the others.
    if (place < kStores &&
        (misses(*report, (place + 1) % kStores) || misses(*report, (place + 2) % kStores))) {
      return false;
    }
    agreeing.push_back(report->supervisor());
  }
  return agreeing.size() >= 2 && agreeing.front() == self_;
}

const SupervisorReports::Sender* Replacer::choose_for(uint32_t place, bool must_be_apart) const {
  const wire::Assignment& assignment = launch_.assignment();
  const bool is_store = place < kStores;
  std::map<net::Address, uint32_t> alike;  // How many such places each host has or is invited to.
  std::map<uint32_t, uint32_t> in_rack;
  bool spare_hosts_have_store = false;  // They may all be given back at once.
  for (uint32_t other = 0; other < place_count(assignment); ++other) {
    if (other == place || (other < kStores) != is_store) continue;
    ++in_rack[latest_in(assignment, other).rack()];
    spare_hosts_have_store |= is_store && latest_in(assignment, other).ranks_beside().count() == 0;
    const auto invited = invited_.find(other);
    ++alike[invited != invited_.end() ? invited->second.supervisor
                                      : latest_in(assignment, other).supervisor()];
  }
  const auto last = invited_.find(place);
  // Stores keep apart before they keep off the application's hosts, and aggregators the reverse.
  const auto burden = [&](const SupervisorReports::Sender* sender) {
    const wire::Report& report = sender->report;
    const uint32_t count = alike[report.supervisor()];
    const bool has_failed =
        report.supervisor() == latest_in(assignment, place).supervisor() ||
        (last != invited_.end() && report.supervisor() == last->second.supervisor);
    // The aggregators elsewhere must be able to take over all tiles at once if this host is lost.
    const bool is_one_basket = !is_store && !can_lose(count + 1, assignment.aggregators_size());
    const bool has_rank_0 = ranks_of(report.own_ranks()).contains(0);  // It often has extra duties.
    return std::tuple(
        (report.own_signs() & wire::UNWARNED) == 0, has_failed, is_one_basket,
        is_store ? count : count / kMaxAggregatorsOnHost, is_store ? in_rack[report.rack()] : 0,
        is_spare(report) == spare_hosts_have_store, count, has_rank_0, in_rack[report.rack()],
        -distance_to_others(assignment, place, report.own_ranks()));
  };
  std::vector<const SupervisorReports::Sender*> hosts;
  for (const SupervisorReports::Sender& sender : reports_.senders()) {
    // Losing a spare host must cost nothing, so it never gets two stores.
    const bool has_enough = is_store && (must_be_apart || is_spare(sender.report)) &&
                            alike[sender.report.supervisor()] > 0;
    if (!sender.report.coordinates() && !sender.report.host().empty() && !has_enough)
      hosts.push_back(&sender);
  }
  // As in the first assignment, the last of equals comes first.
  std::ranges::sort(hosts, std::greater{},
                    [](const auto* sender) { return sender->report.host(); });
  return hosts.empty() ? nullptr : *std::ranges::min_element(hosts, {}, burden);
}

void Replacer::invite(const Prober& prober) {
  const wire::Report* own = reports_.report_of(self_);
  std::erase_if(invited_, [&](const auto& entry) { return !misses(*own, entry.first); });
  for (const uint32_t place : own->missed()) {
    const auto last = invited_.find(place);
    if (last != invited_.end() && io_.now() - last->second.at < kInvitationRetry) continue;
    const SupervisorReports::Sender* host = decides_on(place) ? choose_for(place) : nullptr;
    if (!host) continue;
    invited_[place] = {host->report.supervisor(), io_.now()};
    send_invitation(place, *host);
  }
  part_stores(prober);
}

void Replacer::send_invitation(uint32_t place, const SupervisorReports::Sender& host) {
  wire::Message message;
  message.set_launch(launch_.number());
  message.mutable_invitation()->set_place(place);
  message.mutable_invitation()->set_generation(next_generation(launch_.assignment(), place));
  // Only a few hosts report here, which must not get the aggregators of a whole rack.
  message.mutable_invitation()->set_may_pass_down(place >= kStores && !is_spare(host.report));
  post(io_, host.reply_to, message);
}

// The newer of two stores on this host, if all three are well and the run goes on.
std::optional<uint32_t> Replacer::crowded_store(const Prober& prober) const {
  const wire::Assignment& assignment = launch_.assignment();
  std::vector<uint32_t> own;
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Report* report = reports_.report_of(assignment.stores(store).supervisor());
    if (!report || !report->missed().empty() || replacement_of(assignment, store) ||
        prober.silence_of(assignment.stores(store).address()) >= kProbe / 2) {
      return std::nullopt;
    }
    if (report->supervisor() == self_) own.push_back(store);
  }
  if (own.size() < 2 || assignment.ending()) return std::nullopt;
  return std::ranges::max(own, {},
                          [&](uint32_t store) { return assignment.stores(store).generation(); });
}

// A host that was cut off or late comes back without a store. Were two left on this one, its loss
// would stop all saving. The wait doubles, since the other host may be one on which stores fail.
void Replacer::part_stores(const Prober& prober) {
  const std::optional<uint32_t> store = crowded_store(prober);
  const SupervisorReports::Sender* host =
      store ? choose_for(*store, /*must_be_apart=*/true) : nullptr;
  if (!store || !host) return could_part_since_.reset();
  if (!could_part_since_) could_part_since_ = io_.now();
  if (io_.now() - *could_part_since_ < parting_patience_) return;
  could_part_since_.reset();
  parting_patience_ *= 2;
  send_invitation(*store, *host);
}

bool Replacer::may_accept(const wire::Invitation& invitation) const {
  const wire::Assignment& assignment = launch_.assignment();
  const uint32_t place = invitation.place();
  if (is_outline(assignment) || place >= place_count(assignment)) return false;
  // An aggregator's earlier moves were no concern of this host's.
  if (place >= kStores) return invitation.generation() >= next_generation(assignment, place);
  return invitation.generation() == next_generation(assignment, place) &&
         !has_other_replacement(assignment, place);
}

bool Replacer::replacement_is_confirmed(uint32_t store) const {
  const wire::Assignment& assignment = launch_.assignment();
  const auto agrees = [&](uint32_t other) {
    const wire::Report* report =
        reports_.report_of(assignment.stores(other % kStores).supervisor());
    return report && report->digest() == digests_.of_all();
  };
  return !has_other_replacement(assignment, store) && agrees(store + 1) && agrees(store + 2);
}

}  // namespace laggard::launch
