#include "launch/protocol/coordinator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "launch/protocol/layout.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

// A fault of the site is often the same on every host.
constexpr size_t kMostComplaints = 8;

bool lists(const google::protobuf::RepeatedField<uint32_t>& numbers, uint32_t number) {
  return std::ranges::count(numbers, number) > 0;
}

}  // namespace

Coordinator::Coordinator(net::Io& io, Platform& platform, CoordinatorOptions options)
    : io_(io), platform_(platform), options_(std::move(options)), joined_at_(io.now()) {
  for (const wire::LaunchNote& note : options_.recalled) recall(note);
}

void Coordinator::on_message(const net::Address& from, net::Service channel,
                             std::string_view bytes) {
  std::optional<wire::Message> message = open_message(channel, bytes);
  if (message && message->has_hello())
    return take_hello(from, std::move(*message->mutable_hello()));
  for (Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    if (!message) {
      launch.supervisor->on_answer(from, channel, bytes);
    } else if (message->launch() == launch.supervisor->launch().number()) {
      launch.supervisor->on_message(from, *message);
    }
  }
}

void Coordinator::take_hello(const net::Address& from, wire::Hello hello) {
  const auto [entry, is_new] = hosts_.try_emplace(hello.host());
  auto& [name, host] = *entry;
  if (is_new) joined_at_ = io_.now();
  launched_ = std::max(launched_, hello.launched());
  if (!hello.complaint().empty() && complaints_.size() < kMostComplaints &&
      complaints_.insert(hello.complaint()).second) {
    platform_.say(printable(fmt::format("on {}, {}", name, hello.complaint())));
  }
  host.reply_to = from;
  host.heard_at = io_.now();
  host.clock.hear(net::Time(hello.clock_ns()), io_.now());
  host.hello = std::move(hello);
  host.owners.resize(std::max<size_t>(host.owners.size(), host.hello.ring_sets_size()));
  for (int index = 0; index < host.hello.ring_sets_size(); ++index) {
    has_strays_ |= host.owners[index] == 0;
    if (host.owners[index] != 0) count_rings(name, index);
  }
  welcome(host);
}

bool Coordinator::is_traceable(uint32_t number) const {
  return number == 1 || options_.aggregators.empty();
}

void Coordinator::welcome(const Host& host, bool wants_hello) {
  if (host.reply_to.empty()) return;  // It is only recalled.
  wire::Message message;
  wire::Welcome& welcome = *message.mutable_welcome();
  for (const Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    const wire::Launch& assigned = launch.supervisor->launch();
    if (!lists(over_ ? host.hello.finished() : host.hello.known(), assigned.number())) {
      *welcome.add_launches() = assigned;
    }
  }
  for (const uint32_t owner : host.owners) {
    const Launch* launch = owner != 0 ? &launches_[owner - 1] : nullptr;
    if (launch && launch->set.rings() >= launch->set.ranks())
      welcome.add_whole(welcome.owners_size());
    welcome.add_owners(launch && launch->supervisor ? owner : 0);
  }
  if (host.hello.known().empty()) *welcome.mutable_first() = options_.first;
  welcome.set_hosts(hosts_.size());
  welcome.set_application_ended(application_ended_at_.has_value());
  welcome.set_over(over_);
  welcome.set_terminated(terminated_at_.has_value());
  welcome.set_wants_hello(wants_hello);
  post(io_, host.reply_to, message);
}

void Coordinator::welcome_all() {
  for (const auto& [name, host] : hosts_) welcome(host);
}

void Coordinator::on_stop_request() {
  if (!terminated_at_) terminated_at_ = io_.now();
}

void Coordinator::on_application_end() {
  if (application_ended_at_) return;
  application_ended_at_ = io_.now();
  welcome_all();
}

void Coordinator::on_tick() {
  if (terminated_at_ && io_.now() - *terminated_at_ >= kGraceAfterSigterm) on_application_end();
  place_strays();
  find_mixed_launches();
  has_strays_ = !strays().empty();
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    Launch& launch = launches_[number - 1];
    const net::Time patience = application_ended_at_ ? kRingsAppear : kLateRingsAppear;
    const bool has_rings =
        launch.set.rings() >= launch.set.ranks() || io_.now() - launch.grew_at >= patience;
    if (!launch.supervisor && is_traceable(number) && has_rings && hosts_have_joined())
      assign(number);
    if (!launch.supervisor) continue;

    Supervisor& supervisor = *launch.supervisor;
    supervisor.on_tick({.ring_set = {}, .processes = wire::NONE, .terminated_at = terminated_at_});
    const bool lacks_rings = launch.set.rings() < launch.set.ranks();
    if (application_ended_at_) {
      wire::Assignment news = supervisor.assignment();
      news.set_ending(true);
      news.set_hurried(terminated_at_ || (lacks_rings && all_rings_are_known(true)));
      supervisor.learn(news);
    }
    for (const std::string& warning : launch.warnings.review(
             supervisor, lacks_rings ? options_.advice_on_unheard_ranks : "", io_.now())) {
      platform_.say(number == 1 ? warning : fmt::format("launch {}: {}", number, warning));
    }
  }
  remember();
  advance();
}

net::Time Coordinator::rest() const {
  const auto is_calm = [](const Launch& launch) {
    return launch.supervisor && (launch.supervisor->finished() || launch.supervisor->is_calm());
  };
  const bool may_rest = !launches_.empty() && !application_ended_at_ && !terminated_at_ &&
                        !has_strays_ && std::ranges::all_of(launches_, is_calm);
  return may_rest ? kHostRest : 0s;
}

// Each host has looked at its rings since the application ended, or is not waited for.
bool Coordinator::all_rings_are_known(bool even_of_silent_hosts) const {
  return hosts_have_joined() && strays().empty() &&
         std::ranges::all_of(hosts_, [&](const auto& entry) {
           return entry.second.hello.is_final() ||
                  !(even_of_silent_hosts || is_in_touch(entry.second));
         });
}

void Coordinator::advance() {
  if (over_ || !application_ended_at_ || !all_rings_are_known(false)) return;
  std::vector<uint32_t> unassigned;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    const std::optional<Supervisor>& supervisor = launches_[number - 1].supervisor;
    if (supervisor && !supervisor->finished()) return;
    if (!supervisor && is_traceable(number)) unassigned.push_back(number);
  }
  if (!unassigned.empty() && io_.now() - *application_ended_at_ < kAbandonRegardless) return;
  for (const uint32_t number : unassigned) {
    platform_.say(fmt::format(
        "launch {} has no trace, because no host that answers has enough free ports for its roles",
        number));
  }
  over_ = true;
  welcome_all();
}

bool Coordinator::hosts_have_joined() const {
  const net::Time quiet = io_.now() - joined_at_;
  if (hosts_.empty()) return quiet >= kFirstHostJoins;
  if (launched_ == 0) return quiet >= kUncountedHostsJoin;
  return hosts_.size() >= launched_ || quiet >= kCountedHostsJoin;
}

bool Coordinator::is_in_touch(const Host& host) const {
  return io_.now() - host.heard_at < kMissedReports * report_interval(hosts_.size());
}

std::vector<std::string> Coordinator::hosts_with_unsaved_rows() const {
  std::set<std::string> names;
  for (const Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    const wire::Assignment& assignment = launch.supervisor->assignment();
    if (assignment.ended() || assignment.outcome().verified()) continue;
    for (const auto& [name, member] : launch.members) {
      const wire::Hello& hello = hosts_.at(name).hello;
      const wire::Report* report = launch.supervisor->reports().last_report_of(hello.supervisor());
      const bool is_done = lists(hello.finished(), launch.supervisor->launch().number());
      if (!is_done && !(assignment.abandoned() && report && report->rows_kept()))
        names.insert(name);
    }
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> Coordinator::missed_hosts() const {
  std::vector<std::string> names = hosts_with_unsaved_rows();
  std::erase_if(names, [&](const std::string& name) { return is_in_touch(hosts_.at(name)); });
  return names;
}

void Coordinator::assign(uint32_t number) {
  Launch& launch = launches_[number - 1];
  Allocation allocation;
  for (const auto& entry : hosts_) {
    const std::string& name = entry.first;
    const Host& host = entry.second;
    if (!is_in_touch(host)) continue;
    // A host offers enough for one launch, and offers more once it has heard of that one.
    const auto is_free = [&](const net::Address& offer) { return !taken_.contains(offer); };
    if (std::ranges::count_if(host.hello.offers(), is_free) < kStores + kMaxAggregatorsOnHost) {
      if (io_.now() - launch.grew_at < kRingsAppear) return;
      continue;
    }
    (launch.members.contains(name) ? allocation.busy : allocation.spare).push_back(name);
  }
  if (allocation.busy.empty() && allocation.spare.empty()) return;

  wire::Launch assigned = later_launch(options_.first, number);
  assigned.set_hosts(std::max<size_t>(hosts_.size(), launched_));
  assigned.set_lasting_stores(!options_.stores.empty());
  wire::Assignment& assignment = *assigned.mutable_assignment();
  const std::vector<std::string> store_hosts = place_stores(allocation);
  for (uint32_t store = 0; store < kStores; ++store) {
    const std::string& host = store_hosts[store];
    *assignment.add_stores() =
        place_on(host, assigned.lasting_stores() ? options_.stores[store] : take_offer(host));
    assignment.add_replacements();
  }
  for (const net::Address& address : options_.aggregators) {
    assignment.add_aggregators()->set_address(address);
  }
  if (options_.aggregators.empty()) {
    const uint32_t tiles =
        choose_tiling(launch.set.ranks(), options_.tile_ranks, 0).weighted_tiles();
    for (const std::string& host :
         place_aggregators(allocation, tiles, options_.aggregator_count)) {
      *assignment.add_aggregators() = place_on(host, take_offer(host));
    }
  }
  if (number == 1 && hosts_.size() < launched_) {
    platform_.say(fmt::format("only {} of {} hosts have reported", hosts_.size(), launched_));
  }
  // With only one host, there is nowhere else for them.
  if (number == 1 && !assigned.lasting_stores() && hosts_.size() == kStores - 1) {
    platform_.say(fmt::format(
        "two of the three stores share the host {}, so saving stops if it is lost; a third host in "
        "the job avoids that",
        printable(store_hosts.back())));
  }
  launch.supervisor.emplace(io_, platform_, Identity{"", options_.address, options_.address},
                            std::move(assigned));
  if (launch.may_be_mixed) refuse(number);
  remember();
  welcome_all();
}

// The host replaces an offer only once it finds it in an assignment, so each one taken must be
// used.
net::Address Coordinator::take_offer(const std::string& name) {
  for (const net::Address& offer : hosts_.at(name).hello.offers()) {
    if (taken_.insert(offer).second) return offer;
  }
  return {};
}

wire::Place Coordinator::place_on(const std::string& name, const net::Address& address) const {
  wire::Place place;
  place.set_supervisor(hosts_.at(name).hello.supervisor());
  place.set_host(name);
  place.set_address(address);
  return place;
}

std::vector<wire::Launch> Coordinator::launches() const {
  std::vector<wire::Launch> assigned;
  for (const Launch& launch : launches_) {
    if (launch.supervisor) assigned.push_back(launch.supervisor->launch());
  }
  return assigned;
}

}  // namespace laggard::launch
