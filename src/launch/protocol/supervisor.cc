#include "launch/protocol/supervisor.h"

#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "model/check.h"

namespace laggard::launch {

Supervisor::Supervisor(net::Io& io, Platform& platform, Identity self, wire::Launch launch)
    : io_(io),
      platform_(platform),
      self_(std::move(self)),
      launch_(std::move(launch)),
      reports_(io, launch_.hosts()),
      replacer_(io, launch_, reports_, self_.address),
      awake_at_(io.now()),
      report_at_(io.now()),
      heard_at_(io.now()),
      coordinator_heard_at_(io.now()),
      running_at_(io.now()),
      needed_at_(io.now()) {
  LAGGARD_CHECK(is_well_formed(assignment()));
}

void Supervisor::on_answer(const net::Address& from, net::Service channel, std::string_view bytes) {
  if (!prober_) return;
  notice_pause();
  prober_->on_message(from, channel, bytes);
  follow_replacement();
  if (!prober_ || !prober_->run_has_ended() || assignment().ended()) return;
  wire::Assignment news = assignment();
  news.set_ended(true);
  learn(news);
}

void Supervisor::on_message(const net::Address& from, const wire::Message& message) {
  notice_pause();
  if (message.has_report()) take_report(from, message.report());
  if (message.has_invitation()) accept(message.invitation());
}

void Supervisor::on_tick(const Circumstances& circumstances) {
  notice_pause();
  circumstances_ = circumstances;
  needed_at_ = std::max(
      needed_at_, circumstances.processes == wire::RUNNING ? io_.now() : circumstances.welcomed_at);
  advance();
  // A tick that comes a moment early must not put the report off by a whole rest.
  if (!finished_ && io_.now() + kHostTick / 2 >= report_at_) report();
}

bool Supervisor::is_calm() const {
  return !assignment().ending() && !assignment().ended() && !assignment().abandoned() &&
         !circumstances_.terminated_at && circumstances_.processes != wire::ENDED &&
         missed_.empty() && !replacement_place() &&
         (!watches() || (prober_ && prober_->finds_all_well()));
}

// A process that was stopped or starved must not take its own deafness for the others' silence.
void Supervisor::notice_pause() {
  const net::Time pause = io_.now() - std::exchange(awake_at_, io_.now());
  if (pause < 2 * kProbe) return;
  if (prober_) prober_->discount_pause(pause);
  replacer_.discount_pause(pause);
  for (net::Time* since : {&heard_at_, &coordinator_heard_at_, &running_at_, &needed_at_})
    *since += pause;
}

// Two supervisors whose digests differ send each other their assignments, and then agree.
void Supervisor::take_report(const net::Address& from, const wire::Report& report) {
  if (report.supervisor() == self_.address) return;
  if (report.has_assignment() && !fits(assignment(), report.assignment())) return;
  heard_at_ = io_.now();
  if (report.coordinates()) coordinator_heard_at_ = io_.now();
  if (report.processes() == wire::RUNNING) heard_running_at_ = io_.now();
  if (report.processes() == wire::RUNNING || report.hears_running()) needed_at_ = io_.now();
  reports_.note(from, report);
  if (report.has_assignment()) learn(report.assignment());
  follow_replacement();
  const bool differs = report.digest() != digest_of(assignment());
  if (differs || !report.is_answer()) tell(from, differs, !report.is_answer());
}

void Supervisor::learn(const wire::Assignment& news) {
  if (!fits(assignment(), news)) return;
  const uint64_t before = digest_of(assignment());
  merge(*launch_.mutable_assignment(), news);
  if (digest_of(assignment()) == before) return;
  missed_.clear();
  // The few that everyone reports to pass news on at once.
  if (watches() || prober_) {
    for (const SupervisorReports::Sender* sender : reports_.in_touch()) {
      if (sender->report.supervisor() != self_.address) tell(sender->reply_to, true, true);
    }
  }
  report();
  advance();
}

void Supervisor::accept(const wire::Invitation& invitation) {
  if (self_.coordinates() || closed_at_ || !replacer_.may_accept(invitation)) return;
  const uint32_t number = invitation.place();
  wire::Assignment news = assignment();
  wire::Place& place = number < kStores ? *news.mutable_replacements(number)
                                        : *news.mutable_aggregators(number - kStores);
  const bool has_process = number >= kStores || !launch_.lasting_stores();
  place.set_address(has_process ? platform_.reserve_address() : news.stores(number).address());
  if (place.address().empty()) return;
  place.set_generation(invitation.generation());
  place.set_supervisor(self_.address);
  place.set_host(self_.host);
  spdlog::info("takes place {} of {}, in generation {}", number, launch_.run(), place.generation());
  learn(news);
}

void Supervisor::follow_replacement() {
  const std::optional<uint32_t> store = replacement_place();
  if (!store) return;
  const wire::Place& replacement = assignment().replacements(*store);
  if (!replacement_may_start()) {
    if (!replacer_.replacement_is_confirmed(*store)) return;
    // The other stores' hosts must first know that it may start, or they could yet withdraw it.
    if (replacement.cleared() < replacement.generation()) {
      wire::Assignment news = assignment();
      news.mutable_replacements(*store)->set_cleared(replacement.generation());
      return learn(news);
    }
    confirmed_ = {*store, replacement.generation()};
    assign_duties();
  }
  if (!launch_.lasting_stores() && !(prober_ && prober_->is_ready(replacement.address()))) return;
  wire::Assignment news = assignment();
  *news.mutable_stores(*store) = replacement;
  learn(news);
}

// Two replacements that were accepted at once would wait for each other for ever. Another store's
// host can tell that one has not started, since that needs its own word.
void Supervisor::withdraw_rivals() {
  const auto holds = [&](uint32_t store) {
    return assignment().stores(store).supervisor() == self_.address;
  };
  wire::Assignment news = assignment();
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Place* replacement = replacement_of(assignment(), store);
    const bool is_asked = holds((store + 1) % kStores) || holds((store + 2) % kStores);
    if (!replacement || !is_asked || !has_other_replacement(assignment(), store) ||
        replacement_may_have_started(assignment(), store)) {
      continue;
    }
    spdlog::info("withdraws the replacement of store {} of {}, since another is being replaced",
                 store, launch_.run());
    news.mutable_replacements(store)->set_withdrawn(replacement->generation());
  }
  learn(news);
}

bool Supervisor::replacement_may_start() const {
  const std::optional<uint32_t> store = replacement_place();
  return store && confirmed_ == std::pair(*store, assignment().replacements(*store).generation());
}

void Supervisor::advance() {
  if (finished_) return;
  reports_.note(self_.address, own_report());
  if (assignment().ending() && !ending_at_) ending_at_ = io_.now();
  if ((assignment().ended() || assignment().abandoned()) && !closed_at_) closed_at_ = io_.now();
  assign_duties();
  if (self_.coordinates() || store_place()) {
    const net::Cluster cluster = cluster_of(launch_);
    if (cluster.stores != published_.stores || cluster.aggregators != published_.aggregators) {
      platform_.publish(launch_);
    }
    published_ = cluster;
  }
  if (should_keep_rows()) keep_rows();
  if (should_write()) write_trace();
  finish();
}

void Supervisor::assign_duties() {
  const std::vector<Duty> duties =
      duties_of(launch_, self_.address, circumstances_.ring_set, replacement_may_start());
  std::vector<std::string> keys;
  keys.reserve(duties.size());
  for (const Duty& duty : duties) keys.push_back(duty.key);
  if (std::exchange(assigned_, keys) != keys) platform_.run_roles(launch_, duties);
}

void Supervisor::report() {
  if (!watches()) prober_.reset();
  const bool eager = watches() && !assignment().has_outcome();
  const net::Time eager_pause = is_calm() ? report_interval(1) : kProbe;
  report_at_ = io_.now() + (eager ? eager_pause : report_interval(launch_.hosts()));
  std::set<net::Address> contacts;
  for (uint32_t store = 0; store < kStores; ++store) {
    contacts.insert(assignment().stores(store).supervisor());
    contacts.insert(latest_in(assignment(), store).supervisor());
  }
  // The coordinator knows where the stores' places have gone, and waits for the kept rows.
  if (watches() || assignment().abandoned() || alone_for() > kVacancy)
    contacts.insert(self_.coordinator);
  contacts.erase(self_.address);
  if (eager) missed_ = prober_ ? replacer_.missed(*prober_) : std::vector<uint32_t>();
  for (const net::Address& contact : contacts) tell(contact, false, false);
  if (eager) watch();
}

void Supervisor::watch() {
  if (!prober_) {  // Until now it has heard only the stores' hosts.
    prober_ = std::make_unique<Prober>(io_, launch_);
    watching_since_ = coordinator_heard_at_ = running_at_ = io_.now();
  }
  reports_.note(self_.address, own_report());
  // The watchers of one host then ask at the same moment, and a role wakes once for them.
  if (!is_calm() || io_.now() / kCalmProbe != prober_->probed_at() / kCalmProbe) {
    prober_->probe(root_should_end());
  }
  if (closed_at_ || assignment().ended() || assignment().abandoned()) return;
  if (store_place()) {
    withdraw_rivals();
    replacer_.invite();
  }
  notice_ending();
}

void Supervisor::tell(const net::Address& to, bool with_assignment, bool is_answer) {
  wire::Message message;
  message.set_launch(launch_.number());
  wire::Report& report = *message.mutable_report() = own_report();
  report.set_is_answer(is_answer);
  if (with_assignment) *report.mutable_assignment() = assignment();
  post(io_, to, message);
}

wire::Report Supervisor::own_report() const {
  wire::Report report;
  report.set_supervisor(self_.address);
  report.set_host(self_.host);
  report.set_coordinates(self_.coordinates());
  report.set_watches(watches());
  report.set_digest(digest_of(assignment()));
  report.mutable_missed()->Assign(missed_.begin(), missed_.end());
  report.set_processes(circumstances_.processes);
  report.set_hears_running(heard_running_at_ &&
                           io_.now() - *heard_running_at_ <
                               kMissedReports * report_interval(launch_.hosts()));
  report.set_terminated(circumstances_.terminated_at.has_value());
  report.set_rows_kept(rows_ == Work::kDone || !circumstances_.ring_set);
  return report;
}

std::optional<uint32_t> Supervisor::store_place() const {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (assignment().stores(store).supervisor() == self_.address) return store;
  }
  return std::nullopt;
}

std::optional<uint32_t> Supervisor::replacement_place() const {
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Place* replacement = replacement_of(assignment(), store);
    if (replacement && replacement->supervisor() == self_.address) return store;
  }
  return std::nullopt;
}

net::Time Supervisor::alone_for() const {
  return reports_.include_two_of(assignment()) ? net::Time::zero() : io_.now() - heard_at_;
}

}  // namespace laggard::launch
