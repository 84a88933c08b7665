#include "tree/aggregator.h"

#include <spdlog/spdlog.h>

#include "model/check.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using Role = store::Proposer::Role;

// Two blocks of 128 ranks. A task for so few is over in milliseconds, and threads only add
// wake-ups.
constexpr uint64_t kMostRowsWithoutThreads = 128 * 2 * kBlockSteps;

// An agent that has told no ring the run's clock, and still asks for a fresh reading, has only one
// that may have waited in a socket for any time. If that lags by more than restore_clock() mends, a
// new start fits the rings' ticks better.
bool is_stale_hearsay(const wire::Message& message, net::Time calendar) {
  return message.hello().has_sent_ns() && message.plan().clock_starter() != kClockIsInUse &&
         message.run_clock_ns() <= kRunClockOriginNs + (calendar - kClockPatience).count();
}

// Only a root hears from the stores that one was replaced. Its plan tells all other roles.
wire::Plan moves_of(const store::Directory& stores) {
  wire::Plan plan;
  for (uint32_t index = 0; index < store::kStores; ++index) {
    if (stores.member(index).generation() == 0) continue;
    wire::Move& move = *plan.add_moves();
    move.set_place(index);
    move.set_generation(stores.member(index).generation());
    move.set_address(stores.address(index));
  }
  return plan;
}

}  // namespace

Aggregator::Aggregator(net::Io& io, net::Cluster cluster, uint32_t index,
                       const RunSettings& settings, CrashGuard* guard)
    : io_(io),
      cluster_(std::move(cluster)),
      own_aggregators_(digest_of_own_aggregators(cluster_)),
      index_(index),
      settings_(settings),
      guard_(guard),
      plan_(cluster_.aggregators.size()),
      lookout_(std::chrono::seconds(settings.hang_after_seconds)),
      nodes_(io, *this, plan_, index, &lookout_.alerts()),
      log_(io, cluster_.stores, cluster_.run),
      election_(log_, failure_timeout_, index, io.now()),
      link_gauge_(io, cluster_, index),
      due_at_(io.now()) {}

void Aggregator::on_message(const net::Address& from, net::Service service,
                            std::string_view bytes) {
  notice_pause();
  if (service == net::Service::kEcho) {
    if (link_gauge_.on_echo(from, bytes)) failure_timeout_.note_full_link(io_.now());
  } else if (service == net::Service::kStore) {
    const net::Time heard_at = log_.heard_at();
    const bool was_awaited = log_.appending();
    log_.on_message(from, service, bytes);
    if (log_.stores().addresses() != cluster_.stores) learn(moves_of(log_.stores()));
    if (was_awaited)
      failure_timeout_.note_delay(log_.heard_at() - heard_at - kHeartbeat, io_.now());
  } else if (auto message = open_message(service, bytes, cluster_.run);
             message && !plan_.is_of_another_job(message->plan(), own_aggregators_)) {
    if (plan_.clock().is_started(io_.now()) || !is_stale_hearsay(*message, io_.calendar()))
      plan_.clock().hear(message->run_clock_ns(), io_.now());
    has_heard_others_ = true;
    if (message->has_hello_sent_ns()) {
      fresh_clock_.time_round_trip(net::Time(message->hello_sent_ns()),
                                   net::Time(message->clock_error_ns()), io_, plan_.clock());
    }
    fresh_clock_.watch_for_leaps(io_, plan_.clock());
    dispatch(from, std::move(*message));
    restore_clock();
    check_clock();
  }
  settle();
}

// A refusal needs no timeout: however loaded a process is, its kernel accepts connections.
void Aggregator::on_gone(const net::Address& peer) {
  acquaintances_.erase(peer);
  const auto found = std::ranges::find(cluster_.aggregators, peer);
  if (found == cluster_.aggregators.end() || plan_.wire().epoch() == 0 || plan_.ended()) return;
  const auto index = static_cast<uint32_t>(found - cluster_.aggregators.begin());
  notice_pause();
  if (root_) {
    root_->take_refusal(index);
  } else if (index == plan_.wire().root()) {
    root_has_gone();
  }
  settle();
}

void Aggregator::root_has_gone() {
  heartbeat_due_at_ = std::min(heartbeat_due_at_, io_.now() - kLate);
  epoch_heard_ = 0;
  election_.root_has_died(io_.now());
}

void Aggregator::on_link_lost(const net::Address& peer) {
  notice_pause();
  log_.on_link_lost(peer);
  rouse();
  settle();
}

void Aggregator::on_tick() {
  notice_pause();
  const net::Time now = io_.now();
  log_.set_patience(failure_timeout_.for_load(now));
  log_.on_tick();
  if (run_is_removed() && !plan_.ended()) end_removed_run();
  if (link_gauge_.on_tick()) failure_timeout_.note_full_link(now);
  follow_election();
  if (root_) {
    root_->on_tick();
    election_.lead(root_->is_isolated() || log_.is_stuck(), root_->hears_most(), plan_.ended(),
                   now);
    if (root_->is_slow() && !plan_.ended()) {
      election_.step_down_as_slow(now);
    } else if (root_->is_guest() && election_.give_way(now)) {
      spdlog::error("the run '{}' is another job's; each launch needs a new name", cluster_.run);
    } else if (root_->is_fruitless() && election_.give_way(now)) {
      spdlog::warn("no block gets through this root's tree, so another gets a turn");
    }
    follow_election();
  } else {
    election_.follow(plan_.ended(), now);
  }
  if (misses_root()) nodes_.on_heartbeat(0);
  // Word of the rest's end may have been lost on its way up.
  if (misses_root() && plan_.awake_for(now) < kSuspicion) to_aggregator(plan_.wire().root(), {});
  if (stopping_) follow_flush();
  if (root_ && now >= next_heartbeat()) send_heartbeats(/*may_relay=*/true);
  settle();
}

// No root can tell of that, so each aggregator that finds out tells all others and its agents.
void Aggregator::end_removed_run() {
  spdlog::error("the run '{}' was removed from the stores, so nothing more is saved", cluster_.run);
  log_.resign();
  follow_election();
  wire::Plan fact;
  fact.set_ended(true);
  learn(fact);
  tell_others({});
}

// While all is well, the root wakes for each heartbeat, and the others only for messages.
net::Time Aggregator::idle_until() const {
  if (leave_at_) return net::kAtOnce;
  const net::Time own =
      root_ ? std::min(next_heartbeat(), root_->idle_until()) : heartbeat_due_at_ + kLate;
  return std::min({own, log_.idle_until(), link_gauge_.idle_until()});
}

bool Aggregator::misses_root() const { return !root_ && io_.now() >= heartbeat_due_at_ + kLate; }

// It would hear the other hosts no better than the root does, so it is no use as a successor.
bool Aggregator::shares_roots_lot() const {
  const auto is_here = std::bind_front(share_a_host, cluster_.aggregators[index_]);
  return is_here(cluster_.aggregators[plan_.wire().root()]) &&
         !std::ranges::all_of(cluster_.aggregators, is_here);
}

// A process that was stopped or starved must not take its own deafness for the others' silence.
void Aggregator::notice_pause() {
  const net::Time now = io_.now();
  const net::Time pause = now - std::exchange(due_at_, now);
  if (pause < kLate) return;
  failure_timeout_.note_delay(pause, now);
  log_.discount_pause(pause);
  election_.discount_pause(pause);
  nodes_.discount_pause();
  link_gauge_.discount_pause();
  lookout_.note_pause(pause, now);
  if (root_) root_->discount_pause(pause);
}

void Aggregator::on_stop_request() {
  notice_pause();
  stopping_ = true;
  awaits_agents_ = true;
  // A clock that is not known yet reads zero, as does the report of an agent that was never heard.
  flush_asked_ns_ = std::max<int64_t>(plan_.clock().ns_at(io_.now()), 1);
  flush_through_ = std::max(flush_through_, nodes_.recorded_steps());
  rouse();
  reply_to_root();
  if (!leave_at_) leave_at_ = io_.now() + kStopPatience;
  settle();
}

// Only the agents know which steps were whole at the request to stop, so the wish grows until each
// has reported since. A block that saves a part of them may begin a rest, in which none would.
void Aggregator::follow_flush() {
  const bool awaited = std::exchange(awaits_agents_, !nodes_.have_reports_since(flush_asked_ns_));
  if ((awaited || awaits_agents_) && nodes_.recorded_steps() > flush_through_) {
    flush_through_ = nodes_.recorded_steps();
    reply_to_root();
  }
  if (!is_flushed()) rouse();
}

bool Aggregator::done() const {
  if (!leave_at_) return false;
  const net::Time left = *leave_at_ - io_.now();
  if (left <= net::Time::zero()) return true;
  // If the whole job got the signal, the run is about to end, and that needs this aggregator.
  return stopping_ && !plan_.ended() && is_flushed() && !has_copies_under_way_ &&
         left <= kStopPatience - 2 * kTimeToNoticeDeath;
}

// On a slow link, the copies of all that it holds would keep it from becoming the next root.
std::vector<RankRange> Aggregator::missed_ranks() const {
  const bool spares_link = election_.was_slow_as_root(io_.now()) ||
                           (std::ranges::count(plan_.wire().slow(), index_) > 0 &&
                            io_.now() < heartbeat_due_at_ + kExclusion);
  if (stopping_ || (misses_root() && !spares_link)) return {{0, kMaxRanks}};
  std::vector<RankRange> ranks;
  for (const format::RankRange& range : missed_.ranges())
    ranks.push_back({range.first(), range.count()});
  if (missed_.more() && !ranks.empty()) ranks.back().count = kMaxRanks - ranks.back().first;
  return merged(std::move(ranks));
}

bool Aggregator::is_arriving_from(const std::string& host) const {
  const auto agent = agents_by_host_.find(host);
  return agent != agents_by_host_.end() && io_.receiving_at(agent->second) > io_.now() - kSilence;
}

void Aggregator::set_copies_under_way(bool are_under_way) {
  if (std::exchange(has_copies_under_way_, are_under_way) || !are_under_way) return;
  reply_to_root();
  settle();
}

void Aggregator::dispatch(const net::Address& from, wire::Message message) {
  learn(message.plan());
  if (message.has_ledger()) {
    roll_.hear(message.ledger());
    if (root_) root_->recall(roll_.ledger());
  }
  const bool same_owners = plan_.has_tree() && plan_.has_same_owners(message.plan());
  const auto is_top = [&](const wire::Node& node) { return node_of(node) == plan_.tiling().top(); };
  wire::Message reply;
  switch (message.body_case()) {
    case wire::Message::kHello:
      if (!same_owners) message.mutable_hello()->clear_unreachable_ms();
      return take_hello(from, message.hello());
    case wire::Message::kClockAskedNs:
      reply.set_hello_sent_ns(message.clock_asked_ns());
      reply.set_clock_error_ns(fresh_clock_.error().count());
      if (fresh_clock_.is_fresh()) to_peer(from, std::move(reply));
      return;
    case wire::Message::kRows:
      return take_rows(from, std::move(*message.mutable_rows()), message.plan());
    case wire::Message::kHeartbeat:
      return take_heartbeat(message);
    case wire::Message::kHeartbeatReply:
      if (!same_owners || !failure_timeout_.is_calm(io_.now()))
        message.mutable_heartbeat_reply()->clear_suspects();
      if (root_ && heard_running_ns_ == 0 && root_->heard_running_ns() == 0) {
        heard_running_ns_ = std::max<int64_t>(message.heartbeat_reply().heard_running_ns(), 0);
        root_->resume_hearing(heard_running_ns_);
      }
      if (root_) root_->take_reply(message.heartbeat_reply());
      return;
    case wire::Message::kAsk:
      return take_ask(from, message.ask());
    case wire::Message::kProgress:
      if (!same_owners) return;
      if (root_ && is_top(message.progress().node())) root_->take_progress(message.progress());
      return nodes_.take_progress(message.progress());
    case wire::Message::kTask:
      if (same_owners) nodes_.take_task(std::move(*message.mutable_task()));
      return;
    case wire::Message::kResult:
      if (!same_owners) return;
      if (!is_top(message.result().node()))
        return nodes_.take_result(std::move(*message.mutable_result()));
      if (root_) root_->take_result(std::move(*message.mutable_result()));
      return;
    default:
      return;
  }
}

// An answer wakes its agent once more, which takes a core from the application.
void Aggregator::take_rows(const net::Address& from, wire::Rows rows,
                           const wire::Plan& agents_plan) {
  listeners_[from] = io_.now();
  agents_by_host_[rows.host()] = from;
  const uint64_t agents_roll_step = rows.roll_step();
  const bool needs_credit =
      !rows.needs_no_credit() || misses_root() || agents_roll_step != roll_.step();
  std::vector<uint64_t> ends;
  for (const wire::Rows::Batch& batch : rows.batches())
    ends.push_back(batch.first_step() + batch.steps());
  wire::Message reply;
  wire::Credit& credit = *reply.mutable_credit() = nodes_.take_rows(std::move(rows));
  credit.set_lost_root(misses_root());
  credit.set_lacks_roll(agents_roll_step > roll_.step());
  if (agents_roll_step < roll_.step()) *reply.mutable_ledger() = roll_.ledger();
  if (!needs_credit && std::ranges::equal(ends, credit.next_steps())) return;
  if (agents_plan.SerializeAsString() != plan_.wire().SerializeAsString())
    return to_peer(from, std::move(reply));
  post_without_plan(io_, from, cluster_.run, plan_, std::move(reply));
}

void Aggregator::take_hello(const net::Address& from, const wire::Hello& hello) {
  listeners_[from] = io_.now();
  acquaintances_.insert(from);
  if (!suspect_ && hello.unreachable_ms() * 1ms >= failure_timeout_.suspicion(io_.now())) {
    suspect_ = hello.unreachable();
    reply_to_root();
  }
  if (ranks_heard_ == 0 && hello.ranks() != 0) {
    ranks_heard_ = hello.ranks();
    ring_heard_ = hello.ring();
    reply_to_root();
  }
  holds_rings_back_ |= hello.holds_rings_back();
  wire::Message answer;
  if (hello.has_sent_ns() && fresh_clock_.is_fresh()) {
    answer.set_hello_sent_ns(hello.sent_ns());
    answer.set_clock_error_ns(fresh_clock_.error().count());
  }
  answer.set_lost_root(misses_root());
  to_peer(from, std::move(answer));
}

void Aggregator::take_ask(const net::Address& from, const wire::Ask& ask) {
  if (ask.follows()) listeners_[from] = io_.now();
  if (ask.rouses()) rouse();
  if (ask.tells_alerts()) alert_teller_ = from;
  lookout_.learn(ask.alerts());
  wire::Message reply;
  if (root_) *reply.mutable_status() = root_->take_request(ask);
  to_peer(from, std::move(reply));
}

void Aggregator::take_heartbeat(const wire::Message& message) {
  const wire::Heartbeat& heartbeat = message.heartbeat();
  const wire::Plan& plan = message.plan();
  if (plan.epoch() != plan_.wire().epoch()) return;
  if (heartbeat.resigns()) {
    epoch_resigned_ = plan.epoch();
    root_has_gone();
    if (shares_roots_lot()) election_.step_down(io_.now() + kGrace);
    return;
  }
  const net::Time now = io_.now();
  const bool same_root = std::exchange(epoch_heard_, plan.epoch()) == plan.epoch();
  if (same_root && heartbeat.serial() <= heartbeat_heard_) return;
  heartbeat_heard_ = heartbeat.serial();
  const net::Time delay = now - heartbeat_due_at_;
  // Its root may not yet have heard that the rest ends.
  const bool misses_end = plan.rest().from_ns() == plan_.wire().rest().from_ns() &&
                          plan.rest().until_ns() - kLate / 1ns > plan_.wire().rest().until_ns();
  const net::Time longest = misses_end ? kHeartbeat : kBeat + (plan_.rests() ? kLongBeat : kBeat);
  const net::Time next_at = now + std::min<net::Time>(heartbeat.next_ms() * 1ms, longest);
  // A root that cannot hear keeps nobody from standing. If it can, the stores keep its lease.
  const bool is_deaf =
      !root_ && same_root && ((heartbeat.is_unanswered() && !shares_roots_lot()) || misses_end);
  heartbeat_due_at_ = is_deaf ? std::min(heartbeat_due_at_, next_at) : next_at;
  const bool was_promised = !std::exchange(root_is_deaf_, is_deaf) && !misses_end;
  if (!root_ && !is_deaf) {
    if (same_root && was_promised) failure_timeout_.note_delay(delay, now);
    failure_timeout_.adopt(heartbeat.timeout_ms() * 1ms, now);
    // A root's first plan does not show yet whom it misses.
    election_.heard_root(now - epoch_learnt_at_ >= kSuspicion &&
                             2 * plan.absent_size() < std::ssize(cluster_.aggregators),
                         heartbeat_due_at_, now);
  }
  if (heartbeat.relayed()) tell_below(message);
  link_gauge_.hear(heartbeat.link_question());
  reply_to_root(heartbeat.relayed() && plan_.has_nodes(index_));
  suspect_.reset();
  launched_ns_ = heartbeat.launched_ns();
  missed_ = heartbeat.missed();
  if (heartbeat.heard_running_ns() != 0) heard_running_ns_ = heartbeat.heard_running_ns();
  if (heartbeat.has_ledger()) roll_.hear(heartbeat.ledger());
  if (heartbeat.wants_ledger() && roll_.step() > 0) {
    wire::Message answer;
    *answer.mutable_ledger() = roll_.ledger();
    to_aggregator(plan.root(), std::move(answer));
  }
  if (heartbeat.has_legacy() && !root_) lookout_.inherit(heartbeat.legacy());
  if (heartbeat.has_roll()) nodes_.take_roll(heartbeat.roll());
  nodes_.on_heartbeat(heartbeat.serial());
  if (spare_links_due_at_ && now >= *spare_links_due_at_) open_spare_links();
}

// A first connection can take seconds, which a failover does not have. Any message opens one.
void Aggregator::open_spare_links() {
  spare_links_due_at_.reset();
  for (const uint32_t index : plan_.peers_after_a_failure(index_)) {
    if (!share_a_host(cluster_.aggregators[index], cluster_.aggregators[index_]))
      to_aggregator(index, {});
  }
  if (std::ranges::count(plan_.successors(), index_) == 0) return;
  for (const net::Address& store : cluster_.stores) to_peer(store, {});
}

void Aggregator::reply_to_root(bool only_with_news) {
  if (plan_.wire().epoch() == 0) return;
  wire::Message message;
  wire::HeartbeatReply& reply = *message.mutable_heartbeat_reply();
  reply.set_aggregator(index_);
  reply.set_ranks(ranks_heard_);
  reply.set_ring(ring_heard_);
  reply.set_flush_through(flush_through_);
  reply.set_flush_asked_ns(flush_asked_ns_);
  reply.set_lacks_memory(std::exchange(lacks_memory_, false));
  reply.set_holds_rings_back(std::exchange(holds_rings_back_, false));
  reply.set_needs_clock(wants_clock_ && !plan_.clock().is_started(io_.now()));
  reply.set_has_copies_under_way(has_copies_under_way_);
  reply.set_heard_running_ns(heard_running_ns_);
  reply.set_was_slow_as_root(election_.was_slow_as_root(io_.now()));
  if (const auto rate = link_gauge_.answer()) *reply.mutable_link_rate() = *rate;
  if (suspect_) reply.add_suspects(*suspect_);
  // Either end may be at fault, and finding out which would take as long again.
  if (const auto child =
          nodes_.missed_child(failure_timeout_.suspicion(io_.now()) + kBeat - kHeartbeat);
      child && !root_) {
    reply.add_suspects(*child);
    reply.add_suspects(index_);
  }
  if (wanted_footing_ && !plan_.wire().has_footing())
    *reply.mutable_wanted_footing() = *wanted_footing_;
  const bool has_news = !reply.suspects().empty() || flush_through_ > plan_.released() ||
                        (stopping_ && plan_.wire().has_fallback()) || reply.has_wanted_footing() ||
                        reply.needs_clock() || has_copies_under_way_ || reply.has_link_rate() ||
                        reply.holds_rings_back();
  if (has_news || !only_with_news) to_aggregator(plan_.wire().root(), std::move(message));
}

void Aggregator::learn(const wire::Plan& plan) {
  const uint64_t epoch = plan_.wire().epoch();
  const bool rested = plan_.rests();
  const Plan::Change change = plan_.learn(plan);
  if (change.addresses) {
    plan_.relocate(cluster_);
    log_.expect_stores_at(cluster_.stores);
  }
  if (plan_.wire().epoch() != epoch) epoch_learnt_at_ = io_.now();
  election_.set_slow(std::ranges::count(plan_.wire().slow(), index_) > 0);
  if (root_ && plan_.wire().epoch() > root_->plan().epoch()) {
    log_.resign();
    follow_election();
  }
  if (root_ && plan_.rests() != rested)
    spdlog::info("the rest {} at step {}", rested ? "ends" : "begins", plan_.released());
  if (change.rest && !plan_.rests()) pass_on_rousing();
  if (!change.owners && !change.settled && !change.rest) return;
  failure_timeout_.note(change, io_.now());
  if (change.settled && epoch_heard_ != 0) election_.saw_record(io_.now());
  if (root_ && change.owners) {
    send_heartbeats(/*may_relay=*/false);
  } else if (is_large() && !plan_.ended()) {
    tell_below({});
  } else if (root_) {
    tell_others({});
  }
  tell_listeners(change.failover);
  if (change.owners) suspect_.reset();
  if (change.owners && plan_.has_tree() && (change.failover || plan_.released() == 0))
    spare_links_due_at_ = io_.now() + kSettling;
  if (change.settled && plan_.ended())
    leave_at_ = std::min(leave_at_.value_or(net::kNoDeadline), io_.now() + kLinger);
  nodes_.follow_plan(change);
}

// The root answers with a heartbeat, whenever it had promised the next, even if a new rest begins
// first.
void Aggregator::pass_on_rousing() {
  if (root_) {
    heartbeat_due_at_ = std::min(heartbeat_due_at_, heartbeat_sent_at_ + kHeartbeat);
    return;
  }
  for (const uint32_t index : nodes_.above()) to_aggregator(index, {});
  if (nodes_.above().empty()) to_aggregator(plan_.wire().root(), {});
  if (heartbeat_due_at_ <= io_.now() + kHeartbeat) return;
  heartbeat_due_at_ = io_.now() + kHeartbeat;
  election_.heard_root(/*does_better=*/false, heartbeat_due_at_, io_.now());
}

// In a large run the root speaks to all only when something is amiss, so that its load does not
// grow with their number. A failure then takes one heartbeat longer to find.
bool Aggregator::is_large() const {
  return plan_.has_tree() && cluster_.aggregators.size() > plan_.tiling().fan_in + 1;
}

void Aggregator::tell_below(const wire::Message& message) {
  for (const uint32_t index : nodes_.below()) to_aggregator(index, message);
}

void Aggregator::tell_others(const wire::Message& message) {
  for (uint32_t index = 0; index < cluster_.aggregators.size(); ++index) {
    if (index != index_) to_aggregator(index, message);
  }
}

void Aggregator::tell_listeners(bool is_failover) {
  const net::Time now = io_.now();
  std::erase_if(listeners_,
                [&](const auto& entry) { return now - entry.second > kLongBeat + kSilence; });
  for (const auto& [listener, heard_at] : listeners_) to_peer(listener, {});
  // A resting agent whose leaf has failed would hear of it only on its long beat.
  if (!is_failover) return;
  for (const net::Address& agent : acquaintances_) {
    if (!listeners_.contains(agent)) to_peer(agent, {});
  }
}

// The teller would otherwise ask only on its beat, which may be ten seconds away.
void Aggregator::tell_of_alerts() {
  if (lookout_.take_news() && !alert_teller_.empty()) take_ask(alert_teller_, {});
}

// Messages to this aggregator itself wait until the event that caused them has been handled.
void Aggregator::settle() {
  for (;;) {
    follow_election();
    if (root_) {
      plan_.clock().stand_in(io_.now());
      root_->advance();
      tell_of_alerts();
      if (root_->may_start_clock() && !plan_.clock().is_started(io_.now()))
        start_clock(/*is_new=*/!root_->has_begun_run());
      learn(wire::Plan(root_->plan()));
      LAGGARD_CHECK(!root_ || plan_.wire().epoch() == log_.epoch());
    }
    if (to_self_.empty()) break;
    wire::Message message = std::move(to_self_.front());
    to_self_.pop_front();
    dispatch(cluster_.aggregators[index_], std::move(message));
  }
  due_at_ = std::max(due_at_, idle_until());
}

// Others hear of it at once, or a successor might wait for a clock that nobody knows.
void Aggregator::start_clock(bool is_new) {
  plan_.clock().start(io_.now(), io_.calendar());
  fresh_clock_.vouch(io_, plan_.clock());
  has_read_calendar_ = true;
  wire::Plan fact;
  fact.set_clock_starter(index_ + 1);
  fact.set_clock_is_new(is_new);
  plan_.learn(fact);
  tell_others({});
  tell_listeners(/*is_failover=*/false);
}

// If all who knew the clock well have died, it lives on only as late messages told it, and no
// longer fits the ticks that rings cut by a right calendar. The aggregator that started it can mend
// that after a restart. Any other calendar, or one that has been set since, would put a hole in the
// run.
void Aggregator::restore_clock() {
  if (has_read_calendar_ || plan_.wire().clock_starter() != index_ + 1 ||
      !plan_.clock().is_started(io_.now()))
    return;
  const net::Time behind =
      io_.calendar() - net::Time(plan_.clock().ns_at(io_.now()) - kRunClockOriginNs);
  if (behind >= kClockPatience) return;  // A link that has healed brings its oldest message first.
  has_read_calendar_ = true;
  const bool has_moved = std::ranges::count(plan_.wire().moves(), cluster_.stores.size() + index_,
                                            &wire::Move::place) > 0;
  if (!has_moved && behind > kClocksAgree) start_clock(/*is_new=*/false);
}

// Its reading may come from a message that was seconds on its way, so it vouches for it to nobody
// before the root has confirmed it. A root has nobody to ask, but soon hears all who know better.
void Aggregator::check_clock() {
  const net::Time now = io_.now();
  if (fresh_clock_.is_fresh() || !plan_.clock().is_started(now)) return;
  if (root_) {
    if (!leads_with_clock_since_) leads_with_clock_since_ = now;
    if (now - *leads_with_clock_since_ >= kSuspicion) fresh_clock_.vouch(io_, plan_.clock());
  } else if (plan_.wire().epoch() != 0 && now >= clock_question_due_at_) {
    leads_with_clock_since_.reset();
    clock_question_due_at_ = now + kAggregatorTick;
    wire::Message question;
    question.set_clock_asked_ns(now.count());
    if (plan_.wire().root() != index_) to_aggregator(plan_.wire().root(), std::move(question));
  }
}

void Aggregator::follow_election() {
  const bool leads = log_.role() == Role::kLeading;
  if (root_ && (!leads || root_->plan().epoch() != log_.epoch())) {
    spdlog::info("no longer the root");
    if (root_->plan().epoch() == plan_.wire().epoch()) {
      wire::Message message;
      message.mutable_heartbeat()->set_resigns(true);
      tell_others(message);
    }
    root_.reset();
    election_.lost(io_.now());
  }
  if (leads && !root_) {
    spdlog::info("now the root, in epoch {}", log_.epoch());
    // One that has stepped down on this host is no worse off than this one, and keeps its leaves.
    const bool follows_neighbour = epoch_resigned_ == plan_.wire().epoch() && shares_roots_lot();
    const bool follows_rival = io_.now() - epoch_learnt_at_ < kGrace || follows_neighbour;
    root_ = std::make_shared<Root>(io_, static_cast<Outbox&>(*this), log_, failure_timeout_,
                                   cluster_, settings_, index_, plan_, follows_rival, &lookout_);
    root_->recall(roll_.ledger());
    root_->resume_hearing(heard_running_ns_);
    election_.won(io_.now());
  }
}

bool Aggregator::is_answered() const {
  return root_->has_all_replies() &&
         (!(is_relayed_ || plan_.rests()) || root_->last_wave() == heartbeats_sent_);
}

bool Aggregator::hears_only_own_host() const {
  bool has_other_hosts = false;
  for (uint32_t index = 0; index < cluster_.aggregators.size(); ++index) {
    if (share_a_host(cluster_.aggregators[index], cluster_.aggregators[index_])) continue;
    if (!root_->awaits_reply_of(index)) return false;
    has_other_hosts = true;
  }
  return has_other_hosts;
}

net::Time Aggregator::next_heartbeat() const {
  return root_->is_calm() && is_answered()
             ? heartbeat_due_at_
             : std::min(heartbeat_due_at_, heartbeat_sent_at_ + kHeartbeat);
}

// While all is calm, a wave follows each round of the agents' rows.
void Aggregator::send_heartbeats(bool may_relay) {
  const net::Time now = heartbeat_sent_at_ = io_.now();
  if (may_relay && !is_answered()) rouse();
  const net::Time next =
      root_->is_calm() ? plan_.next_report(now + kLate) + kRowsArrive - now : kHeartbeat;
  heartbeat_due_at_ = now + next;
  if (!is_answered()) log_.check_stores();  // The root itself may be deaf.
  is_relayed_ =
      may_relay && is_large() && root_->has_all_replies() && root_->last_wave() == heartbeats_sent_;
  wire::Message message;
  message.mutable_heartbeat()->set_timeout_ms(failure_timeout_.for_load(now) / 1ms);
  message.mutable_heartbeat()->set_next_ms(next / 1ms);
  message.mutable_heartbeat()->set_serial(++heartbeats_sent_);
  message.mutable_heartbeat()->set_relayed(is_relayed_);
  const bool was_heard = std::exchange(has_heard_others_, false);
  message.mutable_heartbeat()->set_is_unanswered(may_relay &&
                                                 (!was_heard || hears_only_own_host()));
  if (root_->take_news_of_roll()) *message.mutable_heartbeat()->mutable_ledger() = root_->ledger();
  message.mutable_heartbeat()->set_wants_ledger(root_->may_lack_ends());
  if (const auto question = root_->slow_links().question())
    *message.mutable_heartbeat()->mutable_link_question() = *question;
  message.mutable_heartbeat()->set_launched_ns(root_->launched_ns());
  message.mutable_heartbeat()->set_heard_running_ns(root_->heard_running_ns());
  if (const wire::Ranks* missed = root_->missed_ranks())
    *message.mutable_heartbeat()->mutable_missed() = *missed;
  if (auto legacy = lookout_.legacy(/*has_new_heirs=*/!may_relay, now))
    *message.mutable_heartbeat()->mutable_legacy() = *std::move(legacy);
  if (!root_->leaves_know_roll())
    *message.mutable_heartbeat()->mutable_roll() = root_->ledger().roll();
  for (uint32_t index = 0; index < cluster_.aggregators.size(); ++index) {
    const bool is_asked = !is_relayed_ || !plan_.has_nodes(index);
    if (is_asked) root_->note_heartbeat(index);
    if (is_asked || index == index_) to_aggregator(index, message);
  }
}

void Aggregator::to_aggregator(uint32_t index, wire::Message message) {
  if (index != index_) return to_peer(cluster_.aggregators[index], std::move(message));
  *message.mutable_plan() = plan_.wire();
  to_self_.push_back(std::move(message));
}

void Aggregator::to_peer(const net::Address& peer, wire::Message message) {
  post(io_, peer, cluster_.run, plan_, std::move(message));
}

void Aggregator::offload(std::function<void()> work, std::function<void()> done) {
  const auto lacked_memory = std::make_shared<bool>(false);
  work = [work = std::move(work), lacked_memory] {
    try {
      work();
    } catch (const std::bad_alloc&) {
      *lacked_memory = true;
    } catch (const std::exception& error) {
      spdlog::warn("a block must start again: {}", error.what());
    }
  };
  if (guard_)
    work = std::bind_front(&CrashGuard::perform, guard_, std::move(work), plan_.released());
  done = [this, done = std::move(done), lacked_memory] {
    notice_pause();
    follow_election();
    if (*lacked_memory) {
      spdlog::warn("a block must start again: out of memory");
      lacks_memory_ = true;
      reply_to_root();
    }
    done();
    settle();
  };
  const bool is_brief = plan_.wire().ranks() * plan_.credit_steps() <= kMostRowsWithoutThreads;
  is_brief ? io_.offload_brief(std::move(work), std::move(done))
           : io_.offload(std::move(work), std::move(done));
}

}  // namespace laggard::tree
