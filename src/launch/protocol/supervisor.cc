#include "launch/protocol/supervisor.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "launch/protocol/lasting_stores.h"
#include "model/beat.h"
#include "model/check.h"

namespace laggard::launch {

Supervisor::Supervisor(net::Io& io, Platform& platform, Identity self, wire::Launch launch)
    : io_(io),
      platform_(platform),
      self_(std::move(self)),
      launch_(std::move(launch)),
      digests_(assignment()),
      replacer_(io, launch_, digests_, reports_, self_.address),
      awake_at_(io.now()),
      coordinator_heard_at_(io.now()),
      running_at_(io.now()),
      needed_at_(io.now()) {
  LAGGARD_CHECK(is_well_formed(assignment()));
  note_own_aggregators();
}

void Supervisor::on_role_message(const net::Address& from, net::Service service,
                                 std::string_view bytes) {
  const auto message = tree::open_message(service, bytes, launch_.run());
  if (message && message->has_hello()) {  // The agent has lost every aggregator.
    // It asks again, and by then this host has heard of all moves.
    agent_is_lost_until_ = io_.now() + kMissed;
    tree::Plan plan(assignment().aggregators_size());
    plan.learn(plan_of(assignment()));
    return tree::post(io_, from, launch_.run(), plan, {});
  }
  if (!prober_) return;
  notice_pause();
  if (message && message->has_status()) hear_clock(message->run_clock_ns());
  prober_->on_message(from, service, bytes);
  follow_replacement();
  if (prober_) follow_stores();
}

void Supervisor::follow_stores() {
  wire::Assignment found;
  found.set_ended(prober_->run_has_ended() && !assignment().ended());
  found.set_lost_its_log(prober_->run_was_ended_by_another() && !assignment().lost_its_log());
  bool some_moved = false;
  for (uint32_t store = 0; store < kStores && launch_.lasting_stores(); ++store) {
    const store::Member& member = prober_->stores().member(store);
    const auto& known = assignment().moved_stores();
    some_moved |= member.generation() > (known.empty() ? 0 : known[store].generation());
  }
  if (!found.ended() && !found.lost_its_log() && !some_moved) return;
  if (some_moved) write_moves(prober_->stores(), found);
  *found.mutable_stores() = assignment().stores();
  *found.mutable_replacements() = assignment().replacements();
  learn(found);
}

// Only its first reading is worth a message.
void Supervisor::hear_clock(int64_t ns) {
  const net::Time before = std::exchange(run_clock_ahead_, net::Time(ns) - io_.now());
  if (std::chrono::abs(run_clock_ahead_ - before) <= 1min) return;
  for (const SupervisorReports::Sender& sender : reports_.senders()) {
    if (sender.report.is_upward()) tell(sender.reply_to, answer_to(sender.report));
  }
}

net::Time Supervisor::next_beat() const {
  using Clock = std::chrono::system_clock;
  return reported_at_ + time_to_beat(beat(), Clock::time_point(reported_at_ + run_clock_ahead_));
}

void Supervisor::on_message(const net::Address& from, const wire::Message& message) {
  notice_pause();
  if (message.has_report()) take_report(from, message.report());
  if (message.has_invitation()) accept(message.invitation());
}

void Supervisor::on_tick(const Circumstances& circumstances) {
  notice_pause();
  circumstances_ = circumstances;
  knows_all_rings_ = assignment().has_outcome() && !circumstances.has_stray_rings;
  if (circumstances.processes == wire::RUNNING) running_at_ = io_.now();
  needed_at_ = std::max(
      needed_at_, circumstances.processes == wire::RUNNING ? io_.now() : circumstances.welcomed_at);
  advance();
  // A tick that comes a moment early must not put the report off until the next.
  const net::Time due_at = is_calm() ? next_beat() : reported_at_ + kProbe;
  if (!finished_ && (io_.now() + kHostTick / 2 >= due_at || signs() != reported_signs_)) report();
}

bool Supervisor::is_calm() const {
  return !assignment().ending() && !assignment().ended() && !assignment().abandoned() &&
         !is_outline(assignment()) && !circumstances_.terminated_at &&
         interim_at_ == net::kNoDeadline && !circumstances_.may_be_killed && missed_.empty() &&
         !replacement_place() && (self_.coordinates() || hears_running()) &&
         (watches() ? prober_ && prober_->finds_all_well() : !unanswered_since_);
}

net::Time Supervisor::idle_until() const {
  return is_calm() && signs() == reported_signs_ ? next_beat() : net::kAtOnce;
}

// A process that was stopped or starved must not take its own deafness for the others' silence.
void Supervisor::notice_pause() {
  const net::Time pause = io_.now() - std::max(std::exchange(awake_at_, io_.now()), idle_until());
  if (reports_.forget_silent(io_.now() - in_touch_for(beat())))
    bereft_until_ = io_.now() + kVacancy + in_touch_for(beat());
  if (pause < 2 * kProbe) return;
  if (prober_) prober_->discount_pause(pause);
  for (net::Time* since : {&coordinator_heard_at_, &running_at_, &needed_at_}) *since += pause;
  if (unanswered_since_) *unanswered_since_ += pause;
}

// Two supervisors whose digests differ send each other their extracts, and then agree on those.
void Supervisor::take_report(const net::Address& from, const wire::Report& report) {
  if (report.supervisor() == self_.address) return;
  if (report.has_extract() && !fits(assignment(), report.extract().assignment())) return;
  if (contacts_.contains(report.supervisor())) {
    unanswered_since_.reset();
    if (!watches()) hear_clock(report.run_clock_ns());
  }
  const auto& ancestors = launch_.ancestors();
  if (const auto above = std::ranges::find(ancestors, report.supervisor());
      above != ancestors.end())
    reach_ = std::min<size_t>(reach_, above - ancestors.begin() + 1);
  if (report.coordinates()) coordinator_heard_at_ = io_.now();
  if (report.hears_running()) needed_at_ = io_.now();
  // The report may be forgotten before the next beat looks at it.
  if ((report.signs() & wire::RUNNING) != 0) running_at_ = io_.now();
  if (prober_) prober_->heard_from(report.supervisor());
  reports_.note(from, report, io_.now());
  if (report.has_extract()) {
    merge(*launch_.mutable_assignment(), report.extract());
    follow_assignment();
  }
  follow_replacement();
  const bool differs = report.digest() != digests_.of(report.concerns());
  if (!differs && report.is_answer()) return;
  wire::Report reply = report.is_answer() ? own_report() : answer_to(report);
  if (differs) *reply.mutable_extract() = extract_for(report, reply.concerns());
  tell(from, std::move(reply));
}

void Supervisor::learn(const wire::Assignment& news) {
  if (!fits(assignment(), news)) return;
  merge(*launch_.mutable_assignment(), news);
  follow_assignment();
}

// A change goes down only to those that it concerns.
void Supervisor::follow_assignment() {
  const Digests before = std::exchange(digests_, Digests(assignment()));
  if (before.of_all() == digests_.of_all()) return;
  note_own_aggregators();
  missed_.clear();
  for (const SupervisorReports::Sender& sender : reports_.senders()) {
    const wire::Report& theirs = sender.report;
    if (!theirs.is_upward() || theirs.digest() == digests_.of(theirs.concerns())) continue;
    wire::Report answer = answer_to(theirs);
    *answer.mutable_extract() = extract_for(theirs, theirs.concerns(), &before);
    tell(sender.reply_to, std::move(answer));
  }
  report(&before);
  advance();
}

void Supervisor::note_own_aggregators() {
  own_aggregators_.clear();
  for (int index = 0; index < assignment().aggregators_size(); ++index) {
    if (assignment().aggregators(index).supervisor() == self_.address)
      own_aggregators_.push_back(index);
  }
}

void Supervisor::announce(const std::function<void(wire::Assignment&)>& change) {
  wire::Assignment news = assignment();
  change(news);
  learn(news);
}

void Supervisor::accept(const wire::Invitation& invitation) {
  if (self_.coordinates() || closed_at_ || !replacer_.may_accept(invitation)) return;
  if (invitation.may_pass_down() && !own_aggregators_.empty() && pass_down(invitation)) return;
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
  place.set_rack(self_.rack);
  *place.mutable_ranks_beside() = circumstances_.ranks;
  spdlog::info("takes place {} of {}, in generation {}", number, launch_.run(), place.generation());
  learn(news);
}

// By chance, since several invitations may pass before any child has reported again.
bool Supervisor::pass_down(const wire::Invitation& invitation) {
  const auto children = filtered(reports_.senders(), [](const SupervisorReports::Sender& sender) {
    const wire::Report& report = sender.report;
    return report.is_upward() && !report.watches() && (report.signs() & wire::UNBURDENED) != 0;
  });
  if (children.empty()) return false;
  wire::Message message;
  message.set_launch(launch_.number());
  *message.mutable_invitation() = invitation;
  post(io_, children[io_.random() % children.size()].reply_to, message);
  return true;
}

void Supervisor::follow_replacement() {
  const std::optional<uint32_t> store = replacement_place();
  if (!store) return;
  const wire::Place& replacement = assignment().replacements(*store);
  if (!replacement_may_start()) {
    if (!replacer_.replacement_is_confirmed(*store)) return;
    // The other stores' hosts must first know that it may start, or they could yet withdraw it.
    if (replacement.cleared() < replacement.generation()) {
      return announce([&](wire::Assignment& news) {
        news.mutable_replacements(*store)->set_cleared(replacement.generation());
      });
    }
    confirmed_ = {*store, replacement.generation()};
    assign_duties();
  }
  if (!launch_.lasting_stores() && !(prober_ && prober_->role_at(replacement.address()).ready))
    return;
  announce([&](wire::Assignment& news) { *news.mutable_stores(*store) = replacement; });
}

// Two replacements that were accepted at once would wait for each other for ever, and so would one
// and that of a lost store, whose word it needs. Another store's host can tell that one has not
// started, since that needs its own word.
void Supervisor::withdraw_rivals() {
  const auto holds = [&](uint32_t store) {
    return assignment().stores(store).supervisor() == self_.address;
  };
  std::vector<uint32_t> rivals;
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Place* replacement = replacement_of(assignment(), store);
    const bool is_asked = holds((store + 1) % kStores) || holds((store + 2) % kStores);
    const bool has_rival = has_other_replacement(assignment(), store) ||
                           std::ranges::any_of(missed_, [&](uint32_t place) {
                             return place < kStores && place != store;
                           });
    if (!replacement || !is_asked || !has_rival ||
        replacement_may_have_started(assignment(), store)) {
      continue;
    }
    spdlog::info("withdraws the replacement of store {} of {}, since another is being replaced",
                 store, launch_.run());
    rivals.push_back(store);
  }
  if (rivals.empty()) return;
  announce([&](wire::Assignment& news) {
    for (const uint32_t store : rivals)
      news.mutable_replacements(store)->set_withdrawn(news.replacements(store).generation());
  });
}

bool Supervisor::replacement_may_start() const {
  const std::optional<uint32_t> store = replacement_place();
  return store && confirmed_ == std::pair(*store, assignment().replacements(*store).generation());
}

void Supervisor::advance() {
  if (finished_) return;
  reports_.note(self_.address, own_report(), io_.now());
  if (assignment().ending() && !ending_at_) ending_at_ = io_.now();
  if ((assignment().ended() || assignment().abandoned()) && !closed_at_) closed_at_ = io_.now();
  assign_duties();
  if (assignment().is_shelved()) tend_shelved();
  notice_giving_back();
  notice_further_rows();
  if (should_keep_rows()) keep_rows();
  copy_rows();
  if (should_write()) write_trace();
  if (io_.now() >= interim_at_ && trace_ == Work::kNotBegun && !closed_at_) write_interim_trace();
  if (is_stranded() && io_.now() >= next_whole_trace_at_) write_whole_trace();
  finish();
}

void Supervisor::assign_duties() {
  const std::tuple grounds(digest(), circumstances_.ring_set, replacement_may_start());
  if (is_outline(assignment()) || std::exchange(assigned_, grounds) == grounds) return;
  platform_.run_roles(
      launch_, duties_of(launch_, self_.address, circumstances_.ring_set, replacement_may_start()));
  if (!self_.coordinates() && !store_place()) return;
  const net::Cluster cluster = cluster_of(launch_);
  if (cluster.stores != published_.stores || cluster.aggregators != published_.aggregators) {
    platform_.publish(launch_);
  }
  published_ = cluster;
}

// A host goes past ancestors that do not answer, and past one that watches to all the watchers. So
// every living host is in touch with those, or below one that is and that could take a store's
// place.
void Supervisor::choose_contacts() {
  std::set<net::Address> watchers;
  for (uint32_t store = 0; store < kStores; ++store) {
    watchers.insert(assignment().stores(store).supervisor());
    watchers.insert(latest_in(assignment(), store).supervisor());
  }
  const auto first = launch_.ancestors().begin();
  const auto is_watcher = [&](const net::Address& above) { return watchers.contains(above); };
  const size_t usable =
      watches() ? 0 : std::ranges::find_if(launch_.ancestors(), is_watcher) - first;
  if (unanswered_since_ && io_.now() - std::max(*unanswered_since_, reached_at_) >= kUnanswered) {
    reach_ = std::min(kReachGrows * reach_, usable + 1);
    reached_at_ = io_.now();
  }
  contacts_ = {first, first + static_cast<int>(std::min(reach_, usable))};
  if (reach_ > usable) {
    // Until an ancestor answers. Otherwise it would fall back on a lost watcher whose store has
    // moved.
    reach_ = launch_.ancestors_size() + 1;
    contacts_.merge(watchers);
    // It knows where the stores' places have gone, and waits for the kept rows.
    if (watches() || assignment().abandoned() || alone_for() > kVacancy)
      contacts_.insert(self_.coordinator);
  }
  contacts_.erase(self_.address);
}

void Supervisor::report(const Digests* before) {
  if (!watches() || assignment().is_shelved()) prober_.reset();
  const bool is_watching = watches() && !is_outline(assignment()) && !assignment().has_outcome() &&
                           !lacks_roles(assignment()) && !assignment().is_shelved();
  reported_at_ = io_.now();
  reported_signs_ = signs();
  choose_contacts();
  if (!unanswered_since_) unanswered_since_ = io_.now();
  if (is_watching) missed_ = prober_ ? replacer_.missed(*prober_) : std::vector<uint32_t>();
  const wire::Report own = own_report();
  for (const net::Address& contact : contacts_) {
    wire::Report told = own;
    const wire::Report* theirs = reports_.report_of(contact);
    if (before && theirs && theirs->digest() != own.digest())
      *told.mutable_extract() = extract_for(*theirs, own.concerns(), before);
    tell(contact, std::move(told));
  }
  if (is_watching) watch();
}

void Supervisor::watch() {
  if (!prober_) {  // Until now it has heard only its neighbours in the tree.
    prober_ = std::make_unique<Prober>(io_, launch_);
    watching_since_ = coordinator_heard_at_ = running_at_ = io_.now();
  }
  reports_.note(self_.address, own_report(), io_.now());
  prober_->set_flushing(circumstances_.may_be_killed || is_deserted_);
  prober_->probe(root_should_end(), circumstances_.told_alerts);
  prober_->heard_from(self_.address);
  if (closed_at_ || assignment().ended() || assignment().abandoned()) return;
  if (store_place() && !assignment().lost_its_log()) {
    withdraw_rivals();
    replacer_.invite(*prober_);
  }
  if (self_.coordinates() && launch_.lasting_stores() && !assignment().lost_its_log() &&
      !reports_.include_two_of(assignment()) && !prober_->root() && prober_->stores_lack_a_root())
    replacer_.invite(*prober_);
  notice_desertion();
  notice_ending();
}

void Supervisor::tell(const net::Address& to, wire::Report report) {
  report.set_run_clock_ns((io_.now() + run_clock_ahead_).count());
  report.set_is_upward(contacts_.contains(to));
  wire::Message message;
  message.set_launch(launch_.number());
  *message.mutable_report() = std::move(report);
  post(io_, to, message);
}

wire::Report Supervisor::answer_to(const wire::Report& question) const {
  wire::Report answer = own_report();
  answer.set_is_answer(true);
  *answer.mutable_concerns() = question.concerns();
  answer.set_digest(digests_.of(question.concerns()));
  return answer;
}

wire::Extract Supervisor::extract_for(const wire::Report& report, const wire::Concerns& concerns,
                                      const Digests* before) const {
  if (!report.has_outline()) return extract_of(assignment(), digests_.moved(concerns, before));
  wire::Extract whole;
  *whole.mutable_assignment() = assignment();
  return whole;
}

// The roles learn of moves from each other. A host needs only those that end its own aggregators.
wire::Concerns Supervisor::concerns() const {
  wire::Concerns concerns;
  concerns.set_all(watches() || (signs() & wire::ASTRAY) != 0);
  if (concerns.all()) return concerns;
  std::set<uint32_t> some(own_aggregators_.begin(), own_aggregators_.end());
  for (const SupervisorReports::Sender& sender : reports_.senders()) {
    if (!sender.report.is_upward() || sender.report.watches()) continue;
    const wire::Concerns& theirs = sender.report.concerns();
    some.insert(theirs.aggregators().begin(), theirs.aggregators().end());
  }
  concerns.mutable_aggregators()->Assign(some.begin(), some.end());
  return concerns;
}

wire::Report Supervisor::own_report() const {
  wire::Report report;
  report.set_supervisor(self_.address);
  report.set_host(self_.host);
  report.set_coordinates(self_.coordinates());
  report.set_watches(watches());
  *report.mutable_concerns() = concerns();
  report.set_digest(digests_.of(report.concerns()));
  report.set_has_outline(is_outline(assignment()));
  report.set_rack(self_.rack);
  report.mutable_missed()->Assign(missed_.begin(), missed_.end());
  report.set_own_signs(own_signs());
  *report.mutable_own_ranks() = circumstances_.ranks;
  report.set_signs(signs());
  report.set_hears_running(hears_running());
  return report;
}

uint32_t Supervisor::own_signs() const {
  return circumstances_.processes | (circumstances_.terminated_at ? wire::NONE : wire::UNWARNED) |
         (own_aggregators_.empty() && !circumstances_.terminated_at ? wire::UNBURDENED
                                                                    : wire::NONE) |
         (awake_at_ < bereft_until_ ? wire::BEREFT : wire::NONE) |
         (awake_at_ < agent_is_lost_until_ ? wire::ASTRAY : wire::NONE) |
         (circumstances_.ring_set && rows_ != Work::kDone ? wire::UNKEPT : wire::NONE);
}

// Signs only go up and word of a running process only down, or they could go round for ever.
uint32_t Supervisor::signs() const {
  uint32_t signs = own_signs();
  // The stores' hosts hear all others themselves, and the coordinator needs only this one.
  const uint32_t passed_on = watches() ? uint32_t{wire::BEREFT} : UINT32_MAX;
  for (const SupervisorReports::Sender& sender : reports_.senders()) {
    if (sender.report.is_upward() && !sender.report.watches())
      signs |= sender.report.signs() & passed_on;
  }
  return signs;
}

bool Supervisor::hears_running() const {
  const auto tells_of_one = [&](const SupervisorReports::Sender& sender) {
    const wire::Report& report = sender.report;
    if (report.supervisor() == self_.address) return false;
    if (!watches() && contacts_.contains(report.supervisor())) return report.hears_running();
    return (report.is_upward() || report.watches()) && (report.signs() & wire::RUNNING) != 0;
  };
  const auto senders = reports_.senders();
  return circumstances_.processes == wire::RUNNING ||
         std::any_of(senders.begin(), senders.end(), tells_of_one);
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
  if (reports_.include_two_of(assignment())) return net::Time::zero();
  return io_.now() - unanswered_since_.value_or(io_.now());
}

}  // namespace laggard::launch
