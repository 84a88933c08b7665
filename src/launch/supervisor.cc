#include "launch/supervisor.h"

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
      peers_(io, launch_.hosts()),
      succession_(io, launch_, peers_, self_.address),
      awake_at_(io.now()),
      report_at_(io.now()),
      heard_at_(io.now()),
      convener_heard_at_(io.now()),
      running_at_(io.now()) {
  LAGGARD_CHECK(is_well_formed(seating()));
}

void Supervisor::on_answer(const net::Address& from, net::Channel channel, std::string_view bytes) {
  if (!lookout_) return;
  notice_pause();
  lookout_->on_message(from, channel, bytes);
  follow_heir();
  if (!lookout_ || !lookout_->run_has_ended() || seating().ended()) return;
  wire::Seating news = seating();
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
  advance();
  if (!finished_ && io_.now() >= report_at_) report();
}

// A process that was stopped or starved must not take its own deafness for the others' silence.
void Supervisor::notice_pause() {
  const net::Time pause = io_.now() - std::exchange(awake_at_, io_.now());
  if (pause < 2 * kProbe) return;
  if (lookout_) lookout_->discount_pause(pause);
  succession_.discount_pause(pause);
  for (net::Time* since : {&heard_at_, &convener_heard_at_, &running_at_}) *since += pause;
}

// Two supervisors whose digests differ send each other their seatings, and then agree.
void Supervisor::take_report(const net::Address& from, const wire::Report& report) {
  if (report.supervisor() == self_.address) return;
  if (report.has_seating() && !fits(seating(), report.seating())) return;
  heard_at_ = io_.now();
  if (report.convenes()) convener_heard_at_ = io_.now();
  peers_.note(from, report);
  if (report.has_seating()) learn(report.seating());
  follow_heir();
  const bool differs = report.digest() != digest_of(seating());
  if (differs || !report.is_answer()) tell(from, differs, !report.is_answer());
}

void Supervisor::learn(const wire::Seating& news) {
  if (!fits(seating(), news)) return;
  const uint64_t before = digest_of(seating());
  merge(*launch_.mutable_seating(), news);
  if (digest_of(seating()) == before) return;
  missed_.clear();
  // The few that everyone reports to pass news on at once.
  if (watches() || lookout_) {
    for (const Peers::Peer* peer : peers_.in_touch()) {
      if (peer->report.supervisor() != self_.address) tell(peer->reply_to, true, true);
    }
  }
  report();
  advance();
}

void Supervisor::accept(const wire::Invitation& invitation) {
  if (self_.convenes() || closed_at_ || !succession_.may_accept(invitation)) return;
  const uint32_t number = invitation.seat();
  wire::Seating news = seating();
  wire::Seat& seat =
      number < kStores ? *news.mutable_heirs(number) : *news.mutable_aggregators(number - kStores);
  const bool has_process = number >= kStores || !launch_.lasting_stores();
  seat.set_address(has_process ? platform_.reserve_address() : news.stores(number).address());
  if (seat.address().empty()) return;
  seat.set_generation(invitation.generation());
  seat.set_supervisor(self_.address);
  seat.set_host(self_.host);
  spdlog::info("takes seat {} of {}, in generation {}", number, launch_.run(), seat.generation());
  learn(news);
}

void Supervisor::follow_heir() {
  const std::optional<uint32_t> store = heir_seat();
  if (!store) return;
  const wire::Seat& heir = seating().heirs(*store);
  if (confirmed_generation_ != heir.generation() * kStores + *store) {
    if (!succession_.heir_is_confirmed(*store)) return;
    confirmed_generation_ = heir.generation() * kStores + *store;
    assign_duties();
  }
  if (!launch_.lasting_stores() && !(lookout_ && lookout_->is_ready(heir.address()))) return;
  wire::Seating news = seating();
  *news.mutable_stores(*store) = heir;
  learn(news);
}

void Supervisor::advance() {
  if (finished_) return;
  peers_.note(self_.address, own_report());
  if (seating().ending() && !ending_at_) ending_at_ = io_.now();
  if ((seating().ended() || seating().abandoned()) && !closed_at_) closed_at_ = io_.now();
  assign_duties();
  if (self_.convenes() || store_seat()) {
    const net::Cluster cluster = cluster_of(launch_);
    if (cluster.stores != published_.stores || cluster.aggregators != published_.aggregators) {
      platform_.publish(launch_);
    }
    published_ = cluster;
  }
  keep_rows();
  if (should_write()) write_trace();
  finish();
}

void Supervisor::assign_duties() {
  const std::optional<uint32_t> store = heir_seat();
  const bool heir_may_start =
      store && confirmed_generation_ == seating().heirs(*store).generation() * kStores + *store;
  const std::vector<Duty> duties =
      duties_of(launch_, self_.address, circumstances_.ring_set, heir_may_start);
  std::vector<std::string> keys;
  keys.reserve(duties.size());
  for (const Duty& duty : duties) keys.push_back(duty.key);
  if (std::exchange(assigned_, keys) != keys) platform_.run_roles(launch_, duties);
}

void Supervisor::report() {
  if (!watches()) lookout_.reset();
  const bool eager = watches() && !seating().has_outcome();
  report_at_ = io_.now() + (eager ? kProbe : report_interval(launch_.hosts()));
  std::set<net::Address> contacts;
  for (uint32_t store = 0; store < kStores; ++store) {
    contacts.insert(seating().stores(store).supervisor());
    contacts.insert(latest_in(seating(), store).supervisor());
  }
  // The convener knows where the stores' seats have gone, and waits for the kept rows.
  if (watches() || seating().abandoned() || alone_for() > kVacancy) contacts.insert(self_.convener);
  contacts.erase(self_.address);
  if (eager) missed_ = lookout_ ? succession_.missed(*lookout_) : std::vector<uint32_t>();
  for (const net::Address& contact : contacts) tell(contact, false, false);
  if (eager) watch();
}

void Supervisor::watch() {
  if (!lookout_) lookout_ = std::make_unique<Lookout>(io_, launch_);
  peers_.note(self_.address, own_report());
  lookout_->probe(root_should_end());
  if (closed_at_ || seating().ended() || seating().abandoned()) return;
  if (store_seat()) succession_.invite();
  notice_ending();
}

void Supervisor::tell(const net::Address& to, bool with_seating, bool is_answer) {
  wire::Message message;
  message.set_launch(launch_.number());
  wire::Report& report = *message.mutable_report() = own_report();
  report.set_is_answer(is_answer);
  if (with_seating) *report.mutable_seating() = seating();
  post(io_, to, message);
}

wire::Report Supervisor::own_report() const {
  wire::Report report;
  report.set_supervisor(self_.address);
  report.set_host(self_.host);
  report.set_convenes(self_.convenes());
  report.set_digest(digest_of(seating()));
  report.mutable_missed()->Assign(missed_.begin(), missed_.end());
  report.set_processes(circumstances_.processes);
  report.set_terminated(circumstances_.terminated_at.has_value());
  report.set_rows_kept(rows_ == Work::kDone || !circumstances_.ring_set);
  return report;
}

std::optional<uint32_t> Supervisor::store_seat() const {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (seating().stores(store).supervisor() == self_.address) return store;
  }
  return std::nullopt;
}

std::optional<uint32_t> Supervisor::heir_seat() const {
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Seat* heir = heir_of(seating(), store);
    if (heir && heir->supervisor() == self_.address) return store;
  }
  return std::nullopt;
}

net::Time Supervisor::alone_for() const {
  return peers_.include_two_of(seating()) ? net::Time::zero() : io_.now() - heard_at_;
}

}  // namespace laggard::launch
