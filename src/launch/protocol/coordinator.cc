#include "launch/protocol/coordinator.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/map.hpp>
#include <boost/range/adaptor/reversed.hpp>
#include <utility>

#include "model/text.h"

namespace laggard::launch {
namespace {

// A fault of the site is often the same on every host.
constexpr size_t kMostComplaints = 8;
constexpr int kClocksDriftOnePartIn = 1000;  // At most. Quartz is ten times as good.

bool lists(const google::protobuf::RepeatedField<uint32_t>& numbers, uint32_t number) {
  return std::ranges::count(numbers, number) > 0;
}

}  // namespace

Coordinator::Coordinator(net::Io& io, Platform& platform, CoordinatorOptions options)
    : io_(io),
      platform_(platform),
      options_(std::move(options)),
      joined_at_(io.now()),
      roll_called_at_(io.now()) {
  for (const wire::LaunchNote& note : options_.recalled) recall(note);
  call_roll_through_launches();
}

void Coordinator::on_message(const net::Address& from, net::Service service,
                             std::string_view bytes) {
  std::optional<wire::Message> message = open_message(service, bytes);
  if (message && message->has_hello())
    return take_hello(from, std::move(*message->mutable_hello()));
  for (Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    if (!message) {
      launch.supervisor->on_role_message(from, service, bytes);
    } else if (message->launch() == launch.supervisor->launch().number()) {
      launch.supervisor->on_message(from, *message);
    }
  }
}

// Places, rings and kept rows all go by a host's name, so the first to come keeps it.
bool Coordinator::rename_namesake(const net::Address& from, const wire::Hello& hello) {
  const auto holder = hosts_.find(hello.host());
  if (holder == hosts_.end() || holder->second.reply_to.empty() ||
      holder->second.hello.machine() == hello.machine()) {
    return false;
  }
  wire::Message message;
  message.mutable_welcome()->set_new_name(
      fmt::format("{}-{:06x}", hello.host(), hello.machine() % 0x1000000));
  post(io_, from, message);
  return true;
}

void Coordinator::take_hello(const net::Address& from, wire::Hello hello) {
  if (rename_namesake(from, hello)) return;
  const auto [entry, is_new] = hosts_.try_emplace(hello.host());
  auto& [name, host] = *entry;
  if (is_new) joined_at_ = io_.now();
  launched_ = std::max(launched_, hello.launched());
  if (!hello.complaint().empty() && complaints_.size() < kMostComplaints &&
      complaints_.insert(hello.complaint()).second) {
    platform_.say(printable(fmt::format("on {}, {}", name, hello.complaint())));
  }
  const net::Time behind = io_.now() - net::Time(hello.clock_ns());
  const net::Time drift = (io_.now() - host.looked_at()) / kClocksDriftOnePartIn;
  host.behind = host.reply_to.empty() ? behind : std::min(behind, host.behind + drift);
  host.reply_to = from;
  asked_at_.erase(name);
  has_news_ = true;
  if (hello.terminated_ns() != 0 && hello.terminated_ns() != host.hello.terminated_ns()) {
    host.warned_at = io_.now();
    if (!warned_at_) warned_at_ = io_.now();
  }
  host.hello = std::move(hello);
  host.owners.resize(std::max<size_t>(host.owners.size(), host.hello.ring_sets_size()));
  for (int index = 0; index < host.hello.ring_sets_size(); ++index) {
    if (host.owners[index] != 0) count_rings(name, index);
  }
  hear_of_succession(host.hello);
  welcome(name);
}

bool Coordinator::is_traceable(uint32_t number) const {
  return !launches_[number - 1].is_foreign && (number == 1 || options_.aggregators.empty());
}

void Coordinator::welcome(const std::string& name, bool wants_hello) {
  if (wants_hello) asked_at_.try_emplace(name, io_.now());
  const Host& host = hosts_.at(name);
  if (host.reply_to.empty()) return;  // It is only recalled.
  wire::Message message;
  wire::Welcome& welcome = *message.mutable_welcome();
  for (const Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    const wire::Launch& assigned = launch.supervisor->launch();
    if (lists(over_ ? host.hello.finished() : host.hello.known(), assigned.number())) continue;
    // The others get the aggregators down their tree, or the bytes sent here would be quadratic.
    const bool watches =
        std::ranges::count(assigned.assignment().stores(), name, &wire::Place::host) > 0;
    (*welcome.add_launches() = watches ? assigned : launch.outline).set_parent(parent_of(name));
  }
  for (const uint32_t owner : host.owners) {
    const Launch* launch = owner != 0 ? &launches_[owner - 1] : nullptr;
    if (launch && launch->set.rings() >= launch->set.ranks())
      welcome.add_whole(welcome.owners_size());
    welcome.add_owners(launch && launch->supervisor ? owner : 0);
  }
  if (host.hello.known().empty()) *welcome.mutable_first() = options_.first;
  welcome.set_clock_ns(host.hello.clock_ns());
  welcome.set_process(options_.process);
  welcome.set_is_of_stand_in(stands_in());
  welcome.set_stand_in(stand_in_);
  if (options_.bequest && name == heir_ && stand_in_.empty())
    *welcome.mutable_bequest() = *options_.bequest;
  welcome.set_hosts(hosts_.size());
  welcome.set_application_ended(application_ended_at_.has_value());
  welcome.set_over(over_);
  welcome.set_terminated(terminated_at_.has_value());
  welcome.set_wants_hello(wants_hello);
  post(io_, host.reply_to, message);
}

// A parent's name is later than its child's, so there is no cycle whichever hosts have joined. The
// last hosts, which are often the spare ones, are then those that the watchers can invite.
net::Address Coordinator::parent_of(const std::string& name) {
  if (names_.size() != hosts_.size()) {
    const auto names = boost::adaptors::keys(hosts_);
    names_.assign(names.begin(), names.end());
    std::ranges::reverse(names_);
  }
  const size_t place = std::ranges::lower_bound(names_, name, std::greater{}) - names_.begin();
  return place < options_.fan_in
             ? ""
             : hosts_.at(names_[place / options_.fan_in - 1]).hello.supervisor();
}

// Parents come first, so that they know a new launch by the time that their children ask.
void Coordinator::call_roll() {
  roll_called_at_ = io_.now();
  for (const auto& [name, host] : boost::adaptors::reverse(hosts_)) welcome(name, true);
}

// That reaches even a host that is at rest and has lost its connection to this process.
void Coordinator::call_roll_through_launches() {
  for (Launch& launch : launches_) {
    if (!launch.supervisor || launch.supervisor->finished()) continue;
    launch.supervisor->announce(
        [&](wire::Assignment& news) { news.set_roll_call_ns(io_.now().count()); });
  }
}

net::Time Coordinator::silence_of(const std::string& name) const {
  const auto asked = asked_at_.find(name);
  return asked == asked_at_.end() ? 0s
                                  : io_.now() - asked->second - std::ssize(hosts_) * kEachHello;
}

void Coordinator::on_stop_request() {
  if (!terminated_at_) terminated_at_ = io_.now();
}

bool Coordinator::take_warning() {
  if ((!warned_at_ && !doubted_since_) || io_.now() < next_warning_at_) return false;
  if (!doubted_since_) doubted_since_ = warned_at_;
  warned_at_.reset();
  next_warning_at_ = io_.now() + kSignalReachesAll;
  return true;
}

// The time that the job has left counts from the signal, however late the word comes.
void Coordinator::on_word_of_job(bool is_ending) {
  if (is_ending && !terminated_at_) terminated_at_ = doubted_since_.value_or(io_.now());
  doubted_since_.reset();
}

bool Coordinator::most_were_warned(net::Time since) const {
  const auto was_warned = [&](const auto& entry) { return entry.second.warned_at >= since; };
  return 2 * std::ranges::count_if(hosts_, was_warned) > std::ssize(hosts_);
}

void Coordinator::on_application_end() {
  if (application_ended_at_) return;
  application_ended_at_ = io_.now();
  call_roll();
}

void Coordinator::on_tick() {
  ticked_at_ = io_.now();
  if (doubted_since_ && io_.now() - *doubted_since_ >= kGraceAfterSigterm)
    on_word_of_job(most_were_warned(*doubted_since_));
  if (terminated_at_ && io_.now() - *terminated_at_ >= kGraceAfterSigterm) on_application_end();
  appoint_heir();
  if (has_news_) {
    has_news_ = !place_strays();
    has_news_ |= !find_mixed_launches();
  }
  assign_those_due();
  for (uint32_t number = 1; number <= launches_.size(); ++number) tend(number);
  remember();
  advance();
}

// Those that still run come first, since their rings are filling.
void Coordinator::assign_those_due() {
  if (!hosts_have_joined()) return;
  const net::Time patience = application_ended_at_ ? kRingsAppear : kLateRingsAppear;
  std::vector<uint32_t> due;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    const Launch& launch = launches_[number - 1];
    if (!launch.supervisor && is_traceable(number) &&
        (launch.set.rings() >= launch.set.ranks() || io_.now() - launch.grew_at >= patience)) {
      due.push_back(number);
    }
  }
  std::stable_partition(due.begin(), due.end(),
                        [&](uint32_t number) { return runs(launches_[number - 1]); });
  bool has_news = false;
  for (const uint32_t number : due) {
    std::optional<wire::Assignment> assignment = assignment_for(number);
    if (!assignment) continue;
    if (!std::exchange(has_news, true)) call_roll_through_launches();
    start(number, std::move(*assignment));
  }
  if (!has_news) return;
  remember();
  call_roll();
}

void Coordinator::tend(uint32_t number) {
  Launch& launch = launches_[number - 1];
  const bool lacks_rings = launch.set.rings() < launch.set.ranks();
  if (!launch.supervisor) return;

  Supervisor& supervisor = *launch.supervisor;
  supervisor.on_tick({.ring_set = {}, .processes = wire::NONE, .terminated_at = terminated_at_});
  if (application_ended_at_) {
    if (lacks_rings && all_rings_are_known(true))
      supervisor.announce([](wire::Assignment& news) { news.set_lacks_ranks(true); });
    supervisor.end(terminated_at_ || supervisor.assignment().lacks_ranks());
  }
  for (const std::string& warning : launch.warnings.review(
           supervisor, lacks_rings ? options_.advice_on_unheard_ranks : "", io_.now())) {
    platform_.say(number == 1 ? warning : fmt::format("launch {}: {}", number, warning));
  }
  // Rows prove that a host lives. Only without them is it worth asking which host is missing.
  const tree::wire::Status* root = supervisor.prober() ? supervisor.prober()->root() : nullptr;
  const bool hears_all = supervisor.finished() || (root && root->progress().silent() == 0);
  if ((!hears_all || application_ended_at_) &&
      io_.now() - roll_called_at_ >= hello_interval(hosts_.size()))
    call_roll();
}

net::Time Coordinator::idle_until() const {
  net::Time until = net::kNoDeadline;
  for (const Launch& launch : launches_) {
    if (launch.is_foreign) continue;
    if (!launch.supervisor) return net::kAtOnce;
    if (!launch.supervisor->finished()) until = std::min(until, launch.supervisor->idle_until());
  }
  if (until == net::kNoDeadline) until = ticked_at_ + kHostBeat;  // For its process's own chores.
  const bool is_ending = warned_at_ || doubted_since_ || terminated_at_ || application_ended_at_;
  return has_news_ || is_ending ? net::kAtOnce : until;
}

// Each host has looked at its rings since the application ended, or is not waited for.
bool Coordinator::all_rings_are_known(bool even_of_silent_hosts) const {
  return hosts_have_joined() && strays().empty() &&
         std::ranges::all_of(hosts_, [&](const auto& entry) {
           return entry.second.hello.is_final() ||
                  (!even_of_silent_hosts && silence_of(entry.first) >= kMissed);
         });
}

void Coordinator::advance() {
  if (over_ || !application_ended_at_ || !all_rings_are_known(false)) return;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    const std::optional<Supervisor>& supervisor = launches_[number - 1].supervisor;
    if (supervisor ? !supervisor->finished() : is_traceable(number)) return;
  }
  over_ = true;
  call_roll();
}

bool Coordinator::hosts_have_joined() const {
  const net::Time quiet = io_.now() - joined_at_;
  if (hosts_.empty()) return quiet >= kFirstHostJoins;
  // A stand-in hears nothing from the hosts of a launch that is calm.
  if (stands_in())
    return has_heard_heir_ && (quiet >= kUncountedHostsJoin || hosts_.size() == launched_);
  if (launched_ == 0) return quiet >= kUncountedHostsJoin;
  return hosts_.size() >= launched_ || quiet >= kCountedHostsJoin;
}

bool Coordinator::has_unsaved_rows(const std::string& name) const {
  const wire::Hello& hello = hosts_.at(name).hello;
  return std::ranges::any_of(launches_, [&](const Launch& launch) {
    if (!launch.supervisor || !launch.members.contains(name)) return false;
    const wire::Launch& assigned = launch.supervisor->launch();
    return !assigned.assignment().ended() && !assigned.assignment().outcome().verified() &&
           !lists(hello.finished(), assigned.number()) && !lists(hello.kept(), assigned.number());
  });
}

std::vector<std::string> Coordinator::hosts_with_unsaved_rows() const {
  return filtered(boost::adaptors::keys(hosts_),
                  std::bind_front(&Coordinator::has_unsaved_rows, this));
}

// A host that was lost before a launch began could not tell of its rings.
std::vector<std::string> Coordinator::missed_hosts() const {
  const bool lacks_rings = std::ranges::any_of(launches_, [](const Launch& launch) {
    return launch.supervisor && !launch.supervisor->launch().assignment().ended() &&
           launch.set.rings() < launch.set.ranks();
  });
  return filtered(boost::adaptors::keys(asked_at_), [&](const std::string& name) {
    return silence_of(name) >= kMissed && (lacks_rings || has_unsaved_rows(name));
  });
}

std::vector<wire::Launch> Coordinator::launches() const {
  std::vector<wire::Launch> assigned;
  for (const Launch& launch : launches_) {
    if (launch.supervisor) assigned.push_back(launch.supervisor->launch());
  }
  return assigned;
}

}  // namespace laggard::launch
