#include "launch/protocol/coordinator.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <utility>

#include "model/text.h"
#include "tree/wire/gone.h"

namespace laggard::launch {
namespace {

// A fault of the site is often the same on every host.
constexpr size_t kMostComplaints = 8;

bool lists(const google::protobuf::RepeatedField<uint32_t>& numbers, uint32_t number) {
  return std::ranges::count(numbers, number) > 0;
}

// Also those that may have some, since they have not looked after the application's end.
Seats seats_with_unplaced_rings(const Crew& crew) {
  Seats seats = crew.seats & ~seats_of(crew.muster.final());
  for (const Crew::Part& part : crew.parts) {
    if (part.owner == 0 && part.set.ranks() > 0) seats |= part.seats;
  }
  return seats & ~crew.settled;
}

}  // namespace

Coordinator::Coordinator(net::Io& io, Platform& platform, CoordinatorOptions options)
    : io_(io),
      platform_(platform),
      options_(std::move(options)),
      crews_(io, options_.lone_hosts),
      masters_(std::bind_front(&Platform::look_up, &platform)),
      roll_called_at_(io.now()),
      ticked_at_(io.now()) {
  if (!options_.stores.empty()) lasting_stores_.emplace(io, options_.stores, options_.first.run());
  for (const wire::LaunchNote& note : options_.recalled) recall(note);
  call_roll_through_launches();
}

void Coordinator::on_message(const net::Address& from, net::Service service,
                             std::string_view bytes) {
  if (lasting_stores_) lasting_stores_->on_message(service, bytes);
  std::optional<wire::Message> message = open_message(service, bytes);
  if (message && message->has_arrival()) return take_arrival(from, message->arrival());
  if (message && message->has_muster())
    return take_muster(from, std::move(*message->mutable_muster()));
  for (Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    if (!message) {
      launch.supervisor->on_role_message(from, service, bytes);
      tell_alerts(launch);
    } else if (message->launch() == launch.supervisor->launch().number()) {
      launch.supervisor->on_message(from, *message);
    }
  }
}

void Coordinator::take_arrival(const net::Address& from, const wire::Arrival& arrival) {
  const wire::Seating seating = crews_.take_arrival(arrival);
  tell_seating(from, seating);
  if (arrival.has_uptime_ns())
    on_word_of_host(tree::word_of_reboot(arrival.host(), net::Time(arrival.uptime_ns())));
  masters_.add_alias(seating.host(), arrival.host());
  for (const std::string& address : arrival.ip_addresses())
    masters_.add_alias(seating.host(), address);
  // A foreman is not replaced on one host's word, since that host may be the one that was cut off.
  if (arrival.seating().foreman() == seating.foreman() && !crews_.at(seating.crew()).asked_at)
    give_orders(seating.crew(), true);
}

void Coordinator::on_word_of_host(const tree::wire::Gone& gone) {
  for (Launch& launch : launches_) {
    if (launch.supervisor && io_.now() - net::Time(gone.ago_ns()) > launch.assigned_at)
      launch.supervisor->tell_of(gone);
  }
}

bool Coordinator::misses_ranks() const {
  return std::ranges::any_of(launches_, [](const Launch& launch) {
    const Prober* prober =
        launch.supervisor && !launch.supervisor->finished() ? launch.supervisor->prober() : nullptr;
    return prober && prober->missed_ranks_for() > net::Time::zero();
  });
}

// Hosts do not arrive again at a coordinator that has restarted.
void Coordinator::learn_address(const std::string& host, const net::Address& supervisor) {
  masters_.add_alias(host, host);
  masters_.add_alias(host, supervisor.substr(0, supervisor.rfind(':')));
}

void Coordinator::tell_seating(const net::Address& to, wire::Seating seating) {
  wire::Message message;
  seating.set_foreman(crews_.at(seating.crew()).foreman);
  seating.set_is_of_stand_in(stands_in());
  *message.mutable_seating() = std::move(seating);
  post(io_, to, message);
}

void Coordinator::take_muster(const net::Address& from, wire::Muster muster) {
  if (!crews_.hear_foreman(from, muster)) return tell_seating(from, muster.seating());
  const std::string name = muster.seating().crew();
  launched_ = std::max(launched_, muster.launched());
  for (const wire::Muster::Nominee& host : muster.nominees())
    learn_address(host.host(), host.supervisor());
  for (const wire::Muster::Part& part : muster.parts()) masters_.hear(part.set());
  if (!muster.complaint().empty() && complaints_.size() < kMostComplaints &&
      complaints_.insert(muster.complaint()).second) {
    platform_.say(printable(fmt::format("on {}, {}", muster.complainer(), muster.complaint())));
  }
  has_news_ = true;
  const net::Time warned_before = crews_.at(name).warned_at;
  const bool counts = crews_.take_muster(std::move(muster));
  if (!warned_at_ && crews_.at(name).warned_at != warned_before) warned_at_ = io_.now();
  if (counts) {
    count_rings(name);
    hear_of_succession(crews_.at(name).muster);
  }
  give_orders(name, /*wants_hello=*/!counts);
}

bool Coordinator::is_traceable(uint32_t number) const {
  return !launches_[number - 1].is_foreign && (number == 1 || options_.aggregators.empty());
}

void Coordinator::give_orders(const std::string& name, bool wants_hello) {
  Crew& crew = crews_.at(name);
  if (wants_hello && !crew.asked_at) crew.asked_at = io_.now();
  if (crew.reply_to.empty()) return;
  wire::Message message;
  wire::Orders& orders = *message.mutable_orders();
  for (const Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    const wire::Launch& assigned = launch.supervisor->launch();
    if (lists(over_ ? crew.muster.finished() : crew.muster.known(), assigned.number())) continue;
    const bool has_watcher = std::ranges::any_of(
        assigned.assignment().stores(),
        [&](const wire::Place& place) { return crews_.may_be_in(name, place.host()); });
    *orders.add_launches() = has_watcher ? assigned : launch.outline;
  }
  if (!orders.launches().empty()) {
    for (net::Address& above : crews_.ancestors_of(name, options_.fan_in))
      orders.add_ancestors(std::move(above));
  }
  for (const auto& [ring_set, owners] : crew.shares) {
    for (const auto& [number, seats] : owners) {
      const Launch& launch = launches_[number - 1];
      wire::Share& share = *orders.add_shares() = share_of(ring_set, seats, number);
      share.set_is_assigned(launch.supervisor.has_value());
      share.set_is_whole(!launch.takes_rings());
    }
  }
  orders.set_fan_in(options_.fan_in);
  orders.set_nominees(nominees_wanted_of(crew));
  wire::Welcome& welcome = *orders.mutable_common();
  if (crew.muster.known().empty()) *welcome.mutable_first() = options_.first;
  welcome.set_clock_ns(crew.muster.clock_ns());
  welcome.set_process(options_.process);
  welcome.set_is_of_stand_in(stands_in());
  welcome.set_stand_in(stand_in_);
  if (options_.bequest && name == heir_ && stand_in_.empty())
    *welcome.mutable_bequest() = *options_.bequest;
  welcome.set_crews(crews_.all().size());
  welcome.set_application_ended(application_ended_at_.has_value());
  welcome.set_over(over_);
  welcome.set_terminated(terminated_at_.has_value());
  welcome.set_wants_hello(wants_hello);
  welcome.set_wants_more_offers(crew.owes_more_offers);
  post(io_, crew.reply_to, message);
}

// Parents come first, so that they know a new launch by the time that their children ask.
void Coordinator::call_roll() {
  roll_called_at_ = io_.now();
  for (const auto& [name, crew] : boost::adaptors::reverse(crews_.all())) give_orders(name, true);
}

// That reaches even a host that is at rest and has lost its foreman.
void Coordinator::call_roll_through_launches() {
  next_rousing_at_ = io_.now() + kMissed;
  for (Launch& launch : launches_) {
    if (!launch.supervisor || launch.supervisor->finished()) continue;
    launch.supervisor->announce(
        [&](wire::Assignment& news) { news.set_roll_call_ns(io_.now().count()); });
  }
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
  const auto warned = [&](const auto& entry) -> size_t {
    return entry.second.warned_at >= since ? entry.second.warned : 0;
  };
  return 2 * sum_of(crews_.all(), warned) > crews_.hosts();
}

// The job may be about to be killed, or the signal may have been a warning. A copy of what is saved
// and of the rows that are not, suits both.
void Coordinator::settle_doubt() {
  if (!most_were_warned(*doubted_since_)) return on_word_of_job(false);
  const auto is_over = [](const Launch& launch) {
    return launch.is_foreign || (launch.supervisor && (launch.supervisor->finished() ||
                                                       launch.supervisor->assignment().ended()));
  };
  const bool may_go_on = !application_ended_at_ && !terminated_at_ && strays().empty() &&
                         std::ranges::all_of(launches_, [&](const Launch& launch) {
                           return is_over(launch) || launch.supervisor;
                         });
  // The last steps of the grace need some beats to reach the root, and be saved.
  if (may_go_on && io_.now() - *doubted_since_ < kGraceAfterSigterm + kHostBeat) return;
  on_word_of_job(!may_go_on);
  if (!may_go_on) return;
  platform_.say(
      "Slurm does not say why the job has had SIGTERM, so the trace is written as far as it goes, "
      "and again at the end");
  for (Launch& launch : launches_) {
    if (!is_over(launch)) launch.supervisor->plan_interim_trace();
  }
}

void Coordinator::on_application_end() {
  if (application_ended_at_) return;
  application_ended_at_ = io_.now();
  call_roll();
}

void Coordinator::on_tick() {
  const net::Time sleep = io_.now() - std::exchange(ticked_at_, io_.now());
  if (sleep < in_touch_for(tree::kLongBeat)) time_used_ += sleep;
  if (doubted_since_ && io_.now() - *doubted_since_ >= kGraceAfterSigterm) settle_doubt();
  if (terminated_at_ && io_.now() - *terminated_at_ >= kGraceAfterSigterm) on_application_end();
  if (io_.now() >= next_rousing_at_ && crews_.take_scattering()) call_roll_through_launches();
  appoint_heir();
  if (lasting_stores_ && is_between_launches()) lasting_stores_->ask_if_due();
  if (has_news_) {
    has_news_ = !place_strays();
    has_news_ |= !find_mixed_launches();
  }
  assign_those_due();
  for (uint32_t number = 1; number <= launches_.size(); ++number) tend(number);
  // A host that has died tells of no launch, and is missed only if it is asked.
  if (is_between_launches() && !has_heard_all_hosts() && !stands_in() &&
      io_.now() - roll_called_at_ >= std::max(kMissed, roll_call_interval(crews_.hosts()))) {
    call_roll();
  }
  remember();
  advance();
}

bool Coordinator::is_due(uint32_t number) const {
  const Launch& launch = launches_[number - 1];
  const net::Time patience = application_ended_at_ ? kRingsAppear : kLateRingsAppear;
  return !launch.supervisor && is_traceable(number) && !is_put_off(launch) &&
         (!launch.takes_rings() || io_.now() - launch.grew_at >= patience);
}

bool Coordinator::is_put_off(const Launch& launch) const {
  return launch.found_no_ports_to_spare && launch.takes_rings() && !application_ended_at_ &&
         !terminated_at_;
}

// Those that still run come first, since their rings are filling.
void Coordinator::assign_those_due() {
  if (!hosts_have_joined()) return;
  std::vector<uint32_t> due;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    if (is_due(number)) due.push_back(number);
  }
  std::stable_partition(due.begin(), due.end(),
                        [&](uint32_t number) { return runs(launches_[number - 1]); });
  bool has_news = false;
  for (const uint32_t number : due) {
    Launch& launch = launches_[number - 1];
    launch.found_no_ports_to_spare = launch.takes_rings() && !stands_in() && !has_ports_to_spare();
    if (is_put_off(launch)) {
      platform_.say(fmt::format("launch {}: only {} of its {} ranks have recorded so far", number,
                                launch.set.rings(), launch.set.ranks()));
      continue;
    }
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
  if (lasting_stores_) lasting_stores_->learn(supervisor.assignment());
  const bool may_be_killed = doubted_since_ && io_.now() - *doubted_since_ >= kGraceAfterSigterm &&
                             most_were_warned(*doubted_since_);
  supervisor.on_tick({.ring_set = {},
                      .processes = wire::NONE,
                      .terminated_at = terminated_at_,
                      .may_be_killed = may_be_killed,
                      .told_alerts = &launch.told_alerts,
                      .awaits_rows = hears_a_host_with_unkept_rows(launch)});
  if (launch.takes_rings() && has_heard_all_hosts()) {
    supervisor.announce([](wire::Assignment& news) { news.set_lacks_ranks(true); });
    for (const auto& [crew, member] : launch.members) give_orders(crew);  // They close its folders.
  }
  if (launch.takes_rings() && launch.holds_ports() && is_in_the_way(number))
    supervisor.announce([](wire::Assignment& news) { news.set_is_shelved(true); });
  if ((application_ended_at_ && !outlives_command(launch)) ||
      supervisor.assignment().lacks_ranks() ||
      (supervisor.assignment().is_shelved() && !lacks_rings && !runs(launch)))
    supervisor.end(terminated_at_ || supervisor.assignment().lacks_ranks());
  for (const std::string& warning : launch.warnings.review(
           supervisor, lacks_rings ? options_.advice_on_unheard_ranks : "", io_.now())) {
    platform_.say(number == 1 ? warning : fmt::format("launch {}: {}", number, warning));
  }
  // Rows prove that a host lives. Only without them is it worth asking which host is missing.
  const tree::wire::Status* root = supervisor.prober() ? supervisor.prober()->root() : nullptr;
  const bool hears_all = supervisor.finished() || (root && root->progress().silent() == 0);
  if (supervisor.has_word_of_silence() && io_.now() - roll_called_at_ >= kVacancy) call_roll();
  if ((!hears_all || application_ended_at_) &&
      io_.now() - roll_called_at_ >= roll_call_interval(crews_.hosts()))
    call_roll();
}

// SIGTERM may end a script at once, while its ranks go on to a checkpoint. Word of that signal may
// come a moment after the script's end.
bool Coordinator::outlives_command(const Launch& launch) const {
  const Prober* prober = launch.supervisor->prober();
  const bool is_heard = launch.supervisor->assignment().is_shelved() ||
                        (prober && prober->root() && prober->root()->progress().active() > 0);
  if (!runs(launch) || !is_heard) return false;
  if (terminated_at_) return io_.now() - *terminated_at_ < kGraceAfterSigterm;
  const net::Time patience = warned_at_ || doubted_since_ ? kAbandonInAHurry : kUnanswered;
  return io_.now() - *application_ended_at_ < patience;
}

// Its processes have ended, the script has gone on to another launch since, and every host has
// looked in vain for its other ranks. Those may yet start, so it is shelved only if a host has no
// ports left for another launch, and no whole launch will give any back.
bool Coordinator::is_in_the_way(uint32_t number) const {
  const Launch& launch = launches_[number - 1];
  const Launch& latest = launches_.back();
  // A rank's wrapper may run several programs under one name, and be far ahead of another rank's.
  const bool is_of_same_start = is_named(launch.set) && launch.set.name() == latest.set.name() &&
                                !launch.set.has_worker_started_ns();
  const bool lacks_ports = lacked_offers_at_ >= io_.now() - kProbe;
  if (!lacks_ports || runs(launch) || is_of_same_start || absent_hosts() > 0) return false;
  const auto will_give_back = [](const Launch& other) {
    return other.holds_ports() && !other.takes_rings();
  };
  if (std::ranges::any_of(launches_, will_give_back)) return false;
  const Span span = span_of(launch);
  const net::Time ended_at = std::max(span.alive_at, span.grew_at);
  const net::Time due_at = ended_at + kLateRingsAppear;
  const auto has_looked = [&](const auto& entry) {
    const Crew& crew = entry.second;
    return crew.looked_at >= due_at && (seats_of(crew.muster.late()) | crew.absent()).none();
  };
  return span_of(latest).grew_at > ended_at && std::ranges::all_of(crews_.all(), has_looked) &&
         strays().empty();
}

bool Coordinator::is_between_launches() const {
  return std::ranges::none_of(launches_, [](const Launch& launch) {
    return launch.supervisor && !launch.supervisor->finished();
  });
}

net::Time Coordinator::idle_until() const {
  net::Time until = net::kNoDeadline;
  for (const Launch& launch : launches_) {
    if (launch.is_foreign || is_put_off(launch)) continue;
    if (!launch.supervisor) return net::kAtOnce;
    if (!launch.supervisor->finished()) until = std::min(until, launch.supervisor->idle_until());
  }
  if (until == net::kNoDeadline) until = ticked_at_ + kHostBeat;  // For its process's own chores.
  if (lasting_stores_ && is_between_launches()) until = std::min(until, lasting_stores_->due_at());
  const bool is_ending = warned_at_ || doubted_since_ || terminated_at_ || application_ended_at_;
  return has_news_ || is_ending || crews_.may_find_killed() ? net::kAtOnce : until;
}

// Each host has looked at its rings since the application ended, or is not waited for.
bool Coordinator::all_rings_are_known() const {
  return hosts_have_joined() && strays().empty() &&
         std::ranges::all_of(crews_.all(), [&](const auto& entry) {
           return includes(crews_.missed_of(entry.second), seats_with_unplaced_rings(entry.second));
         });
}

bool Coordinator::has_heard_all_hosts() const {
  return application_ended_at_ && hosts_have_joined() && absent_hosts() == 0 &&
         std::ranges::all_of(crews_.all(), [](const auto& entry) {
           return seats_with_unplaced_rings(entry.second).none();
         });
}

void Coordinator::advance() {
  if (!application_ended_at_) return;
  // Once these have left, a new foreman will not tell of them.
  for (const auto& [name, crew] : crews_.all()) {
    if (over_) crews_.at(name).settled = crew.seats & ~seats_with_unplaced_rings(crew);
  }
  if (over_ || !all_rings_are_known()) return;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    const std::optional<Supervisor>& supervisor = launches_[number - 1].supervisor;
    if (supervisor ? !supervisor->finished() : is_traceable(number)) return;
  }
  over_ = true;
  call_roll();
}

bool Coordinator::hosts_have_joined() const {
  const net::Time quiet = io_.now() - crews_.joined_at();
  // The hosts may come after the application, whose rows are still in their rings.
  if (crews_.hosts() == 0) {
    const net::Time patience = options_.is_in_batch_job ? kLastRoles : kCountedHostsJoin;
    return quiet >= kFirstHostJoins &&
           (!application_ended_at_ || io_.now() - *application_ended_at_ >= patience);
  }
  // A stand-in hears nothing from the hosts of a launch that is calm.
  if (stands_in())
    return has_heard_heir_ && (quiet >= kUncountedHostsJoin || crews_.hosts() == launched_);
  if (launched_ == 0) return quiet >= kUncountedHostsJoin;
  return crews_.hosts() >= launched_ || quiet >= kCountedHostsJoin;
}

// A host may be slow to learn of a launch's end, so that it has not objected proves nothing.
bool Coordinator::hears_a_host_with_unkept_rows(const Launch& launch) const {
  return launch.supervisor->assignment().abandoned() &&
         std::ranges::any_of(launch.members, [&](const auto& entry) {
           const auto& [crew, member] = entry;
           return !includes(member.safe | crews_.missed_of(crews_.at(crew)), member.seats);
         });
}

Seats Coordinator::seats_with_unsaved_rows(const std::string& crew) const {
  Seats seats;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    const Launch& launch = launches_[number - 1];
    if (launch.supervisor ? rows_are_safe(launch.supervisor->assignment()) : !is_traceable(number))
      continue;
    if (const auto member = launch.members.find(crew); member != launch.members.end())
      seats |= member->second.seats & ~member->second.safe;
  }
  return application_ended_at_ ? seats | seats_with_unplaced_rings(crews_.at(crew)) : seats;
}

std::vector<std::string> Coordinator::hosts_with_unsaved_rows() const {
  return crews_.names_of(
      [&](const std::string& name, const Crew&) { return seats_with_unsaved_rows(name); });
}

// A host that is lost cannot tell of a launch that begins on it. But Open MPI starts nothing if any
// host is dead, so those that a running launch needs come first.
std::vector<std::string> Coordinator::missed_hosts() const {
  std::vector<std::string> needed = crews_.names_of([&](const std::string& name, const Crew& crew) {
    const Seats missed = crews_.missed_of(crew) | crews_.killed_of(crew);
    return missed.none() ? missed : missed & seats_with_unsaved_rows(name);
  });
  const bool needs_all = may_have_unknown_rings();
  if (application_ended_at_ || (!needs_all && !needed.empty())) return needed;
  std::vector<std::string> all = crews_.names_of([&](const std::string& name, const Crew& crew) {
    return crews_.missed_of(crew) | killed_with_rows(name);
  });
  if (!needs_all && !all.empty() && std::ranges::any_of(launches_, awaits_a_move)) return {};
  return all;
}

bool Coordinator::may_have_unknown_rings() const {
  const auto lacks_rings = [&](const Launch& launch) {
    return is_put_off(launch) ||
           (launch.supervisor && !launch.supervisor->assignment().ended() && launch.takes_rings());
  };
  return is_between_launches() || std::ranges::any_of(launches_, lacks_rings);
}

Seats Coordinator::killed_with_rows(const std::string& crew) const {
  const Seats killed = crews_.killed_of(crews_.at(crew));
  if (killed.none() || (!application_ended_at_ && !terminated_at_ && may_have_unknown_rings()))
    return killed;
  return killed & seats_with_unsaved_rows(crew);
}

bool Coordinator::misses_a_killed_host() const {
  return std::ranges::any_of(
      crews_.all(), [&](const auto& entry) { return killed_with_rows(entry.first).any(); });
}

// Its roles leave a spare host that has failed, before that gets a tracer again.
bool Coordinator::awaits_a_move(const Launch& launch) {
  const Prober* prober = launch.supervisor ? launch.supervisor->prober() : nullptr;
  if (!prober || launch.supervisor->finished()) return false;
  const wire::Assignment& assignment = launch.supervisor->assignment();
  for (uint32_t place = 0; place < place_count(assignment); ++place) {
    const net::Time silence = prober->silence_of(holder_of(assignment, place).address());
    if (silence >= kUnanswered && silence < 3 * kVacancy) return true;
  }
  return false;
}

size_t Coordinator::calls_for_hosts() const {
  return launches_.size() + application_ended_at_.has_value();
}

std::vector<wire::Launch> Coordinator::launches() const {
  std::vector<wire::Launch> assigned;
  for (const Launch& launch : launches_) {
    if (!launch.supervisor) continue;
    assigned.push_back(launch.supervisor->launch());
    if (assigned.back().out().empty() && assigned.back().assignment().has_outcome()) {
      if (const std::string trace = rescued_trace_of(launch); !trace.empty())
        assigned.back().mutable_assignment()->mutable_outcome()->set_trace(trace);
    }
  }
  return assigned;
}

}  // namespace laggard::launch
