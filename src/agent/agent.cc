#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "tree/wire/gone.h"

namespace laggard::tree {

Agent::Agent(net::Io& io, net::Cluster cluster, std::string host,
             std::unique_ptr<RingFinder> finder, KeepOnDisk keep_on_disk)
    : io_(io),
      cluster_(std::move(cluster)),
      own_aggregators_(digest_of_own_aggregators(cluster_)),
      host_(std::move(host)),
      own_addresses_{cluster_.supervisor.empty() ? host_ + ':' : cluster_.supervisor},
      finder_(std::move(finder)),
      plan_(cluster_.aggregators.size()),
      last_serial_(io.random() >> 1),
      contacts_(io, cluster_, plan_),
      leaving_(io, plan_),
      sealing_(io, cluster_, plan_, host_, std::move(keep_on_disk)) {}

void Agent::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  sealing_.on_message(from, service, bytes);
  const auto message = open_message(service, bytes, cluster_.run);
  if (!message || !may_follow(message->plan())) return;
  if (from == cluster_.supervisor) return follow_plan(plan_.learn(message->plan()));
  contacts_.hear_aggregator(*message, streams_);
  if (message->has_ledger()) remember_roll(message->ledger());
  const bool doubted = doubts_clock();
  plan_.clock().hear(message->run_clock_ns(), io_.now());
  fresh_clock_.watch_for_leaps(io_, plan_.clock());
  follow_plan(plan_.learn(message->plan()));
  if (message->has_hello_sent_ns() &&
      fresh_clock_.time_round_trip(net::Time(message->hello_sent_ns()),
                                   net::Time(message->clock_error_ns()), io_, plan_.clock())) {
    on_tick();
  }
  if (!doubted && doubts_clock()) {
    contacts_.ask_at_once();
    look_for_plan();
  }
  learn_own_address(from);
  if (message->has_credit()) take_credit(message->credit());
}

// A plan that names other aggregators than the cluster file may be a namesake's. But they may also
// have been moved, which the plan's own rings prove, or this host may spell their addresses in
// another way. So a plan that frees nothing is followed, once the run's own have had their time.
bool Agent::may_follow(const wire::Plan& plan) const {
  if (!plan_.is_of_another_job(plan, own_aggregators_)) return true;
  if (plan_.wire().aggregators() != 0) return false;
  const bool frees_nothing =
      plan.released() == 0 && !plan.ended() && io_.now() - started_at_ >= kReconnection;
  return std::ranges::any_of(newcomers_, [&](const Source& source) {
    const RingStatus ring = source.ring->status();
    return (plan.ranks() == 0 || plan.ranks() == ring.ranks) &&
           (plan.has_opening() ? opens(plan.opening(), ring.opened_unix_ns) : frees_nothing);
  });
}

void Agent::remember_roll(const format::Ledger& ledger) {
  roll_.hear(ledger);
  if (kept_roll_ && roll_.step() > 0) kept_roll_->write(roll_.ledger());
}

void Agent::on_gone(const net::Address& peer) {
  for (auto& [tile, stream] : streams_) {
    stream.needs_plan |= stream.leaf && cluster_.aggregators[*stream.leaf] == peer;
  }
}

void Agent::on_tick() {
  if (moved_at_ && io_.now() - *moved_at_ >= kSettling) moved_at_.reset();
  sealing_.watch_links(streams_);
  find_rings();
  leaving_.flush_if_suspension_is_near(newcomers_, streams_);
  for (auto& [tile, stream] : streams_) poll(tile, stream);
  for (auto& [tile, spare] : spares_) poll(tile, spare);
  if (spare_links_due_at_ && io_.now() >= *spare_links_due_at_) {
    spare_links_due_at_.reset();
    if (has_other_hosts()) contacts_.open_spare_links(streams_);
  }
  look_for_plan();
  if (io_.now() >= tell_of_boot_at_) tell_of_boot();
  sealing_.tend(newcomers_, streams_, leaving_);
}

net::Time Agent::idle_until() const {
  if (streams_.empty() || !newcomers_.empty() || leaving_.has_begun() ||
      leaving_.expects_suspension() || is_starting()) {
    return net::kAtOnce;
  }
  net::Time until = block_sent_at_ ? *block_sent_at_ + kSavePatience : net::kNoDeadline;
  until = std::min(until, sealing_.idle_until());
  for (const auto& [tile, stream] : streams_) {
    if (stream.needs_plan) return net::kAtOnce;
    until = std::min(until, stream.cadence.idle_until(plan_));
    if (stream.waiting_since) until = std::min(until, *stream.waiting_since + kLeafPatience);
  }
  return until;
}

void Agent::on_stop_request() {
  leaving_.begin();
  on_tick();
  leaving_.flush_all_steps(newcomers_, streams_);
}

bool Agent::done() const {
  return has_nothing_to_keep() || (plan_.ended() && sealing_.has_handed_over()) ||
         (leaving_.is_done(sealing_.has_handed_over()) && !sealing_.awaits_disk());
}

void Agent::hear_of_end_without_rows() {
  wire::Plan fact;
  fact.set_ended(true);
  fact.set_keeps_rows(true);
  follow_plan(plan_.learn(fact));
}

bool Agent::has_running_ranks() const {
  return std::ranges::any_of(streams_, [](const auto& entry) {
    return std::ranges::any_of(entry.second.sources, [](const Source& source) {
      return source.ring->status().state == ProcessState::kRunning;
    });
  });
}

// A rank that runs is sealed without its end, so a later agent may need its given-up rows again.
// While the run may go on, they must leave half of the ring to the steps that can still be saved.
void Agent::release(Ring& ring) const {
  const wire::Plan& plan = plan_.wire();
  if (!names_aggregators(plan, own_aggregators_) &&
      !opens(plan.opening(), ring.status().opened_unix_ns))
    return;  // Nothing proves that those steps are this ring's.
  if (keeps_rows(plan) && plan.saved_through() < plan.released()) {
    const RingStatus status = ring.status();
    const bool has_room =
        status.steps + plan_.block_steps() < plan.saved_through() + status.capacity_rows / 2;
    if (status.state == ProcessState::kRunning && (plan.keeps_rows() || has_room)) return;
  }
  ring.release(plan.released());
}

void Agent::recut() {
  schedule_ = plan_.schedule();
  spares_.clear();
  for (auto& [tile, stream] : streams_) {
    stream.leaf.reset();
    for (Source& source : stream.sources) {
      source.ring->follow(schedule_, clock_for_rings());
      source.watch.follow(schedule_, clock_ahead(), io_.now());
      if (source.next_step != kNever) source.next_step = 0;
    }
  }
  if (leaving_.has_begun()) leaving_.flush_all_steps(newcomers_, streams_);
}

void Agent::follow_plan(Plan::Change change) {
  sealing_.keep_given_up_rows(newcomers_, streams_);
  if (plan_.ended() && !leaving_.has_begun()) leaving_.begin();
  if (change.addresses) plan_.relocate(cluster_);
  if (change.owners && plan_.schedule() != schedule_) recut();
  if (change.owners) adopt_rings();
  if (change.owners || change.addresses) choose_spares();
  if (change.failover) spare_links_due_at_ = io_.now() + kSettling;
  if (!change.owners && !change.settled) return;
  if (change.settled && plan_.ended() && has_running_ranks())
    spdlog::warn("'{}' has ended, and what ranks on this host still do is not saved", cluster_.run);
  block_sent_at_.reset();
  moved_at_ = change.settled ? std::nullopt : std::optional(io_.now());
  for (auto& [tile, stream] : streams_) {
    if (change.settled) stream.resends = false;
    for (Source& source : stream.sources) release(*source.ring);
    poll(tile, stream);
  }
  for (auto& [tile, spare] : spares_) poll(tile, spare);
}

// Rings do not outlast a reboot, so a host that has one of this run has nothing to tell.
void Agent::tell_of_boot() {
  tell_of_boot_at_ = io_.now() + kSilence;
  const auto has_own_ring = [](const auto& entry) {
    return std::ranges::any_of(entry.second.sources,
                               [](const Source& source) { return source.next_step != kNever; });
  };
  if (!plan_.has_tree() || plan_.ended() || std::ranges::any_of(streams_, has_own_ring)) return;
  wire::Message message;
  *message.mutable_ask()->add_gone() = word_of_reboot(host_, uptime_());
  post(io_, cluster_.aggregators[plan_.wire().root()], cluster_.run, plan_, std::move(message));
}

void Agent::look_for_plan() {
  if (!contacts_.may_ask()) return;
  const RingStatus first = newcomers_.empty() ? RingStatus{} : newcomers_.front().ring->status();
  contacts_.look_for_plan({.about_clock = doubts_clock(),
                           .holds_rings_back = holds_rings_back(),
                           .unsaved_for = io_.now() - block_sent_at_.value_or(io_.now()),
                           .ranks = first.ranks,
                           .ring = first.opened_unix_ns},
                          streams_);
}

}  // namespace laggard::tree
