#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/own_pace.h"
#include "tree/merge.h"
#include "tree/wire/row_packing.h"
#include "tree/wire/squeezed_slabs.h"

namespace laggard::tree {
namespace {

// About a megabyte, so that no message holds up a leaf or a link for long.
constexpr uint64_t kUsualRowsPerMessage = 8192;
// Forty regions take less. Larger rows go in smaller numbers.
constexpr uint64_t kUsualRowBytes = 160;
// While one ring is read, the rows of the one so far on are on their way from memory.
constexpr size_t kRingsAhead = 3;
// After a ring has appeared, more are likely, and the run may be a short one.
constexpr net::Time kStart = 3s;
// A block that the root closes early has counts of calls that are no older than this.
constexpr net::Time kTellAll = 15s;
constexpr uint32_t kContacts = 4;
constexpr uint32_t kAcquaintances = 3;  // The first of them.
// From one answer to the next, if only one of them can be reached.
constexpr net::Time kRoundOfHellos = kOverdue + kContacts * kHelloPause;
// An agent that is itself starved gets few answers from anyone, and accuses nobody.
constexpr uint32_t kAnswersBeforeAccusing = 3;

uint64_t in_proportion(uint64_t usual_rows, uint64_t row_bytes) {
  return usual_rows * kUsualRowBytes / std::max(row_bytes, kUsualRowBytes);
}

// Each message costs a look at every ring, and processes that wait for room lose nothing by delay.
uint64_t rows_per_message(std::span<const RingStatus> statuses, uint64_t row_bytes) {
  const bool patient = std::ranges::all_of(statuses, &RingStatus::patient);
  return in_proportion((patient ? 2 : 1) * kUsualRowsPerMessage, row_bytes);
}

void squeeze(wire::Rows& rows) {
  const auto round_rows = std::ranges::count_if(rows.batches(), &wire::Rows::Batch::steps);
  std::string squeezed = squeeze_slabs(rows.slabs(), round_rows);
  if (squeezed.size() >= rows.slabs().size()) return;
  rows.set_slabs(std::move(squeezed));
  rows.set_squeezed(true);
}

wire::Rows::Ending to_wire(const ProcessEnd& ending) {
  wire::Rows::Ending message;
  message.set_own_steps(ending.own_steps);
  if (ending.ns) message.set_ns(*ending.ns);
  message.set_is_exact(ending.is_exact);
  return message;
}

std::optional<int64_t> finished_ns(const RingStatus& status) {
  if (status.state != ProcessState::kFinished || !status.ending) return std::nullopt;
  return status.ending->ns;
}

}  // namespace

Agent::Agent(net::Io& io, net::Cluster cluster, std::string host,
             std::unique_ptr<RingFinder> finder)
    : io_(io),
      cluster_(std::move(cluster)),
      host_(std::move(host)),
      finder_(std::move(finder)),
      plan_(cluster_.aggregators.size()),
      last_serial_(io.random() >> 1),
      first_contact_(io.random() % cluster_.aggregators.size()),
      hello_sent_at_(io.now() - kHelloPause),
      heard_at_(io.now() - kSuspicion),
      in_touch_since_(io.now()) {}

void Agent::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  const auto message = open_message(service, bytes, cluster_.run);
  if (!message) return;
  if (from == cluster_.supervisor) return follow_plan(plan_.learn(message->plan()));
  if (unanswered_for() >= kSuspicion) {
    in_touch_since_ = io_.now();
    for (auto& [tile, stream] : streams_) stream.cadence.hurry();
  }
  heard_at_ = io_.now();
  if (!message->has_credit() && std::exchange(unanswered_hellos_, 0) > 0 && !streams_.empty()) {
    hello_pause_ = kHeartbeat;  // That aggregator will pass on any new plan by itself.
    for (auto& [tile, stream] : streams_) ++stream.hellos_answered;
  }
  const bool doubted = doubts_clock();
  plan_.clock().hear(message->run_clock_ns(), io_.now());
  follow_plan(plan_.learn(message->plan()));
  if (message->has_hello_sent_ns()) time_round_trip(net::Time(message->hello_sent_ns()));
  if (!doubted && doubts_clock()) {
    hello_pause_ = kFirstHelloPause;
    hello_sent_at_ = io_.now() - hello_pause_;
    look_for_plan();
  }
  if (message->has_credit()) take_credit(message->credit());
}

void Agent::on_gone(const net::Address& peer) {
  for (auto& [tile, stream] : streams_) {
    stream.needs_plan |= stream.leaf && cluster_.aggregators[*stream.leaf] == peer;
  }
}

void Agent::on_tick() {
  if (moved_at_ && io_.now() - *moved_at_ >= kSettling) moved_at_.reset();
  for (auto& ring : finder_->find_new()) {
    if (newcomers_.empty()) hello_pause_ = kFirstHelloPause;
    found_at_ = io_.now();
    newcomers_.push_back({std::move(ring)});
  }
  // Kept rows have only their ended rings' word, but a host that is sure gets the first turn.
  if (!plan_.clock().is_started(io_.now()) && io_.now() - found_at_ >= kSuspicion) {
    for (const auto& [tile, stream] : streams_) {
      for (const Source& source : stream.sources) hear_clock_of(source, /*if_ended=*/true);
    }
  }
  adopt_rings();
  // The tree may be slow to form, and the scheduler's counts do not say when a loss was.
  for (Source& source : newcomers_) source.watch.look(source.ring->status(), true, io_.now());
  for (auto& [tile, stream] : streams_) poll(tile, stream);
  if (spare_links_due_at_ && io_.now() >= *spare_links_due_at_) open_spare_links();
  look_for_plan();
}

net::Time Agent::idle_until() const {
  if (streams_.empty() || !newcomers_.empty() || stop_deadline_ || io_.now() - found_at_ < kStart) {
    return net::kAtOnce;
  }
  net::Time until = block_sent_at_ ? *block_sent_at_ + kSavePatience : net::kNoDeadline;
  for (const auto& [tile, stream] : streams_) {
    if (stream.needs_plan) return net::kAtOnce;
    until = std::min(until, stream.cadence.idle_until(plan_));
    if (stream.waiting_since) until = std::min(until, *stream.waiting_since + kLeafPatience);
  }
  return until;
}

void Agent::on_stop_request() {
  stop_deadline_ = io_.now() + kStopPatience;
  on_tick();
  flush_all_steps();
}

void Agent::flush_all_steps() {
  flush_through_ = 0;
  flush_asked_ns_ = run_clock_ns();
  const auto flush = [this](const Source& source) {
    // That a process has ended is saved with the step after its last.
    const RingStatus status = source.ring->status();
    flush_through_ =
        std::max(flush_through_, status.steps + (status.state == ProcessState::kRunning ? 0 : 1));
  };
  std::ranges::for_each(newcomers_, flush);
  for (auto& [tile, stream] : streams_) {
    std::ranges::for_each(stream.sources, flush);
    stream.cadence.hurry();
  }
}

bool Agent::done() const {
  if (plan_.ended()) return true;
  if (!stop_deadline_) return false;
  // Once its processes have gone, it stays to see the run end: only it can say that they have.
  const bool processes_go_on = std::ranges::all_of(streams_, [](const auto& entry) {
    return std::ranges::all_of(entry.second.sources, [](const Source& source) {
      return source.told_state == ProcessState::kRunning;
    });
  });
  const net::Time left = *stop_deadline_ - io_.now();
  return left <= net::Time::zero() || (plan_.released() >= flush_through_ && processes_go_on &&
                                       left <= kStopPatience - kTimeToNoticeDeath);
}

bool Agent::has_running_ranks() const {
  return std::ranges::any_of(streams_, [](const auto& entry) {
    return std::ranges::any_of(entry.second.sources, [](const Source& source) {
      return source.ring->status().state == ProcessState::kRunning;
    });
  });
}

void Agent::hear_clock_of(const Source& source, bool if_ended) {
  const RingStatus status = source.ring->status();
  if (status.run_clock_ns && (if_ended || status.state == ProcessState::kRunning))
    plan_.clock().hear(*status.run_clock_ns - kShortestTickNs, io_.now());
}

bool Agent::doubts_clock() const {
  return !has_fresh_clock_ && !newcomers_.empty() && plan_.clock().is_started(io_.now());
}

void Agent::time_round_trip(net::Time sent_at) {
  if (has_fresh_clock_) return;
  if (io_.now() - sent_at <= longest_round_trip_) {
    has_fresh_clock_ = true;
    on_tick();
  } else if (sent_at >= round_trip_missed_at_) {
    round_trip_missed_at_ = io_.now();
    longest_round_trip_ *= 2;
  }
}

void Agent::adopt_rings() {
  if (!plan_.has_tree() || !plan_.clock().is_known()) return;
  // If every role has restarted, only the rings still know the run's clock: to within a tick.
  for (const Source& source : newcomers_) hear_clock_of(source, /*if_ended=*/false);
  for (Source& source : std::exchange(newcomers_, {})) {
    Ring* ring = source.ring.get();
    if (!has_fresh_clock_ && ring->status().awaits_run_clock) {
      newcomers_.push_back(std::move(source));
      continue;
    }
    ring->follow(schedule_, run_clock_ns());
    const RingStatus status = ring->status();
    const bool starts_over = status.state == ProcessState::kRunning && !schedule_.by_clock() &&
                             status.steps < plan_.wire().saved_through();
    if (status.ranks != plan_.tiling().ranks || status.rank >= status.ranks || starts_over) {
      spdlog::error("rank {} of {} belongs to another run than '{}', and is not traced",
                    status.rank, status.ranks, cluster_.run);
      continue;
    }
    if (schedule_.by_clock()) source.watch.follow(schedule_, clock_ahead(), io_.now());
    ring->release(plan_.released());
    Stream& stream = streams_[plan_.tiling().tile_of(status.rank)];
    source.rank = status.rank;
    const auto later = std::ranges::upper_bound(stream.sources, source.rank, {}, &Source::rank);
    stream.sources.insert(later, std::move(source));
    if (rings_++ == 0 && !plan_.wire().rows_on_each_beat()) make_acquaintances();
    stream.leaf.reset();
    spare_links_due_at_ = io_.now() + kSettling;
  }
}

// A first connection can take seconds, which a failover does not have.
void Agent::open_spare_links() {
  spare_links_due_at_.reset();
  wire::Message message;
  message.mutable_hello();
  for (const auto& [tile, stream] : streams_) {
    if (rings_ < plan_.wire().ranks())
      post(io_, cluster_.aggregators[plan_.stand_in({0, tile})], cluster_.run, plan_, message);
  }
}

// If its leaf fails in a rest, these tell it of the new plan before its long beat.
void Agent::make_acquaintances() {
  const size_t aggregators = cluster_.aggregators.size();
  wire::Message message;
  message.mutable_hello();
  for (size_t turn = 0; turn < std::min<size_t>(kAcquaintances, aggregators); ++turn) {
    post(io_, cluster_.aggregators[(first_contact_ + turn) % aggregators], cluster_.run, plan_,
         message);
  }
}

void Agent::recut() {
  schedule_ = plan_.schedule();
  for (auto& [tile, stream] : streams_) {
    stream.leaf.reset();
    for (Source& source : stream.sources) {
      source.ring->follow(schedule_, run_clock_ns());
      source.watch.follow(schedule_, clock_ahead(), io_.now());
      if (source.next_step != kNever) source.next_step = 0;
    }
  }
  if (stop_deadline_) flush_all_steps();
}

void Agent::follow_plan(Plan::Change change) {
  if (change.addresses) plan_.relocate(cluster_);
  if (change.owners && plan_.schedule() != schedule_) recut();
  if (change.owners) adopt_rings();
  if (change.failover) spare_links_due_at_ = io_.now() + kSettling;
  if (!change.owners && !change.settled) return;
  if (change.settled && plan_.ended() && has_running_ranks())
    spdlog::warn("'{}' has ended, and what ranks on this host still do is not saved", cluster_.run);
  block_sent_at_.reset();
  moved_at_ = change.settled ? std::nullopt : std::optional(io_.now());
  for (auto& [tile, stream] : streams_) {
    if (change.settled) stream.resends = false;
    for (Source& source : stream.sources) source.ring->release(plan_.released());
    poll(tile, stream);
  }
}

void Agent::poll(uint32_t tile, Stream& stream) {
  if (!plan_.has_tree() || plan_.ended()) return;
  const net::Time now = io_.now();
  const uint32_t leaf = plan_.owner({0, tile});
  if (stream.leaf != leaf) {
    stream.resends = stream.leaf.has_value();
    stream.leaf = leaf;
    stream.in_step = stream.leaf_has_answered = false;
    stream.waiting_since.reset();
    stream.cadence.hurry();
  }
  const bool due = stream.cadence.is_due(plan_, now);
  if (stream.waiting_since) stream.in_step = false;
  const auto has_credit = [&](const Source& source) {
    return source.next_step < credit_end(stream, source);
  };
  if (!due && !(stream.in_step && std::ranges::any_of(stream.sources, has_credit))) return;

  std::vector<RingStatus> statuses;
  statuses.reserve(stream.sources.size());
  for (const Source& source : stream.sources) source.ring->expect_status();
  bool has_new_loss = false;
  for (Source& source : stream.sources) {
    if (due || schedule_.by_clock()) source.ring->follow(schedule_, run_clock_ns());
    const RingStatus& status = statuses.emplace_back(source.ring->status());
    source.next_step = std::max(source.next_step, source.ring->released());
    const bool had_lost_time = source.watch.has_lost_time();
    source.watch.look(status, due && source.watch.is_suspect(status), now);
    has_new_loss |= source.watch.has_lost_time() && !had_lost_time;
  }
  const Sight sight = sight_of(stream, statuses);
  const bool sends = stream.cadence.take(sight, plan_, now);
  // The scheduler's counts are cumulative, and cost more to read than all the rest of a look.
  if ((sends && (due || sight.completes_block(plan_))) || has_new_loss ||
      now - found_at_ < kStart) {
    for (size_t i = 0; i < statuses.size(); ++i)
      stream.sources[i].watch.look(statuses[i], true, now);
  }
  if (!sends) return;

  // A repeat keeps its serial, so that a slow answer still counts.
  if (!stream.waiting_since) {
    stream.serial = ++last_serial_;
    stream.waiting_since = now;
    stream.hellos_answered = 0;
  }
  wire::Message message;
  *message.mutable_rows() = gather_rows(stream, statuses, sight);
  message.mutable_rows()->set_tile(tile);
  *message.mutable_rows()->mutable_own_time() =
      own_time_.read(io_.processor_time(), plan_.released(), time_of_other_roles());
  post(io_, cluster_.aggregators[leaf], cluster_.run, plan_, std::move(message));
}

Sight Agent::sight_of(const Stream& stream, std::span<const RingStatus> statuses) const {
  Sight sight{.credited = credit_end(stream), .has_other_hosts = rings_ < plan_.wire().ranks()};
  uint64_t rows = 0;
  std::vector<net::Time> silences;
  for (size_t i = 0; i < statuses.size(); ++i) {
    const Source& source = stream.sources[i];
    const RingStatus& status = statuses[i];
    const bool runs = status.state == ProcessState::kRunning;
    const bool awaits_names = !runs && status.ready_steps < status.steps;
    const uint64_t steps = steps_to_send(stream, source, status);
    rows += steps;
    sight.has_backlog |= steps > 0 && source.next_step < source.told_steps;
    sight.has_ending |= status.state != source.told_state;
    sight.is_newly_pressed |=
        status.pace.is_crowded && !stream.told_pressed && is_pressed(pace_of(status), schedule_);
    sight.is_in_trouble |= status.patient || awaits_names || source.watch.is_stopped();
    if (!runs) continue;
    sight.ready = std::min({sight.ready, status.steps, status.ready_steps});
    sight.sent = std::min(sight.sent, source.next_step);
    sight.ring_rows = std::min<uint64_t>(sight.ring_rows, status.capacity_rows);
    silences.push_back(schedule_.by_clock() ? net::Time(status.open_for_ns)
                                            : io_.now() - source.watch.stepped_at());
  }
  sight.still_for = time_held_up(silences, schedule_.by_clock());
  sight.has_backlog |= rows >= rows_per_message(statuses, stream.row_bytes);
  return sight;
}

// All the steps that it marked are settled, and the others have had some time to end the next.
bool Agent::takes_tail_away(const RingStatus& status) const {
  return stop_deadline_ && *stop_deadline_ - io_.now() <= kStopPatience - kPatienceWithTail &&
         status.tail != RingStatus::Tail::kNone &&
         schedule_.steps_at({status.pace.steps, 0}) == plan_.released();
}

// The second block of the credit only keeps the link busy while the first is coded, which is not
// worth doubling a leaf's memory for large rows.
uint64_t Agent::credit_end(const Stream& stream) const {
  const uint64_t block_steps = plan_.credit_steps() / 2;
  // After a move, the links are left to the block that is waiting for its rows again.
  if (moved_at_) return plan_.released() + block_steps;
  return plan_.released() + block_steps + in_proportion(block_steps, stream.row_bytes);
}

uint64_t Agent::credit_end(const Stream& stream, const Source& source) const {
  return stream.takes_all && source.told_state != ProcessState::kRunning ? kNever
                                                                         : credit_end(stream);
}

uint64_t Agent::steps_to_send(const Stream& stream, const Source& source,
                              const RingStatus& status) const {
  const uint64_t end = std::min({status.steps, status.ready_steps, credit_end(stream, source)});
  return end - std::min(end, source.next_step);
}

wire::Rows Agent::gather_rows(Stream& stream, std::span<const RingStatus> statuses,
                              const Sight& sight) const {
  wire::Rows rows;
  rows.set_serial(stream.serial);
  rows.set_host(host_);
  rows.set_flush_through(flush_through_);
  rows.set_flush_asked_ns(flush_asked_ns_);
  *rows.mutable_schedule() = to_wire(schedule_);
  rows.mutable_pace()->set_sent_ns(run_clock_ns());
  rows.mutable_pace()->set_released(plan_.released());
  const uint64_t share =
      stream.in_step
          ? std::max<uint64_t>(1, rows_per_message(statuses, stream.row_bytes) / statuses.size())
          : 0;
  // What seldom changes goes with a block's last row, and now and then for one that closes early.
  const net::Time now = io_.now();
  const bool in_full = !stream.in_step || stop_deadline_ ||
                       now - stream.told_all_at >= std::min((now - found_at_) / 2, kTellAll) ||
                       sight.completes_block(plan_);
  if (in_full) stream.told_all_at = now;

  for (size_t i = 0; i < statuses.size(); ++i) {
    Source& source = stream.sources[i];
    const RingStatus& status = statuses[i];
    // A step that only some have ended yet would lie in scraps, which are slow to read at the leaf.
    const bool is_early = (plan_.rests() || schedule_.by_clock()) &&
                          status.state == ProcessState::kRunning &&
                          std::min(status.steps, status.ready_steps) == sight.ready + 1;
    source.told_steps = is_early ? sight.ready : status.steps;
    source.told_state = status.state;
    if (status.state == ProcessState::kRunning || sight.ring_rows == kNever)
      rows.set_ring_rows(smaller_ring(rows.ring_rows(), status.capacity_rows));
    if (!status.patient) rows.set_may_drop(true);
    wire::Pace pace = pace_of(status);
    if (status.state == ProcessState::kRunning) {
      pace.set_stepped_ns(plan_.clock().ns_at(source.watch.stepped_at()));
    } else {
      pace.set_ended_ns(finished_ns(status).value_or(rows.pace().sent_ns()));
    }
    if (status.state != ProcessState::kRunning && status.steps < plan_.released()) {
      forget_tail(pace);
      if (schedule_ != Schedule{}) forget_count(pace);
    }
    const bool leaves = stop_deadline_ && status.state != ProcessState::kRunning;
    const bool fits = !schedule_.by_clock() || status.pace.tick_level <= schedule_.tick_level;
    pace.set_takes_tail_away(takes_tail_away(status) || (leaves && !fits));
    if (leaves && fits) {
      pace.set_leaving_rows_end(schedule_.by_clock() ? status.steps
                                                     : schedule_.steps_at({status.pace.steps, 0}));
    }
    join_pace(*rows.mutable_pace(), pace);

    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(status.rank);
    if (const auto other = other_hosts_.find(status.rank); other != other_hosts_.end()) {
      batch.set_host(other->second);
    }
    batch.set_opened_unix_ns(status.opened_unix_ns);
    if (in_full && status.pace.windows != Windows::kSteps)
      batch.set_opened_ns(status.pace.opened_ns);
    batch.set_recorded(status.steps);
    batch.set_state(static_cast<wire::Rows::State>(status.state));
    batch.set_has_tail(status.tail == RingStatus::Tail::kAfterRows);
    if (status.ending) *batch.mutable_ending() = to_wire(*status.ending);
    batch.set_dropped_until(status.dropped_until);
    batch.set_unreadable(static_cast<uint32_t>(status.unreadable));
    source.watch.describe(status, plan_.released(), stream.in_step, in_full, now, batch);
    if (batch.has_observation()) add_calls(source.ring->calls(), *batch.mutable_observation());
    batch.set_first_step(source.next_step);
    batch.set_steps(std::min({share, steps_to_send(stream, source, status),
                              source.told_steps - std::min(source.told_steps, source.next_step)}));

    const uint32_t table = digest_of_table(status.regions);
    if (std::exchange(source.told_table, table) == table && !in_full) {
      batch.set_told_table(table);
      continue;
    }
    if (rows.tables().empty() || *rows.tables().rbegin() != status.regions) {
      rows.add_tables(std::string(status.regions));
    }
    batch.set_table(rows.tables_size() - 1);
  }
  // It is still there for the ticks that it asks for.
  if (rows.pace().takes_tail_away()) rows.mutable_pace()->clear_leaving_rows_end();
  rows.mutable_pace()->set_cannot_resend(stop_deadline_ && *stop_deadline_ - now < kTimeToResend &&
                                         rows.pace().leaving_rows_end() > plan_.released());
  stream.told_pressed = is_pressed(rows.pace(), schedule_);
  const auto read = [&](uint32_t batch, StepRange steps, std::string& into) {
    stream.sources[(batch + kRingsAhead) % statuses.size()].ring->expect_read(steps.count);
    stream.sources[batch].ring->read(steps.first, steps.end(), into);
  };
  if (const size_t count = pack_rows(read, rows)) stream.row_bytes = rows.slabs().size() / count;
  if (stream.resends) squeeze(rows);
  return rows;
}

void Agent::take_credit(const wire::Credit& credit) {
  const auto found = streams_.find(credit.tile());
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  if (!stream.waiting_since || credit.serial() != stream.serial) return;
  stream.waiting_since.reset();
  stream.leaf_has_answered = true;
  stream.answered_at = io_.now();
  stream.needs_plan = credit.lost_root();
  stream.takes_all = credit.takes_all();
  stream.in_step = credit.next_steps_size() == std::ssize(stream.sources);
  if (!stream.in_step) return follow_plan(plan_.learn(plan_.roused(io_.now())));
  for (size_t i = 0; i < stream.sources.size(); ++i) {
    Source& source = stream.sources[i];
    if (credit.next_steps(i) == kNever && source.next_step != kNever &&
        plan_.released() != kNever) {
      spdlog::error("rank {} of '{}' is taken by an earlier launch", source.ring->status().rank,
                    cluster_.run);
    }
    source.next_step = credit.next_steps(i);
    if (!block_sent_at_ && plan_.block_start(source.next_step) > plan_.released()) {
      block_sent_at_ = io_.now();
    }
  }
  // Only a backlog goes at once.
  const bool backlog = std::ranges::any_of(
      stream.sources, [](const Source& source) { return source.next_step < source.told_steps; });
  if (backlog) poll(credit.tile(), stream);
}

// Leaves keep an agent's plan fresh. If one is silent or has lost the root, any aggregator can.
void Agent::look_for_plan() {
  const net::Time now = io_.now();
  if (now - hello_sent_at_ < hello_pause_) return;

  wire::Message message;
  wire::Hello& hello = *message.mutable_hello();
  // A leaf that fails with the block's rows in hand leaves no message unanswered.
  const net::Time unsaved_for = now - block_sent_at_.value_or(now);
  if (doubts_clock()) hello.set_sent_ns(now.count());
  bool lost = streams_.empty() || doubts_clock() ||
              (unsaved_for >= kSavePatience && unsaved_for < kSuspicion);
  for (auto& [tile, stream] : streams_) {
    const bool is_overdue = now - stream.waiting_since.value_or(now) >= kLeafPatience;
    lost |= stream.needs_plan || is_overdue;
    if (is_overdue && stream.leaf) {
      stream.sending_at =
          std::max(stream.sending_at, io_.sending_at(cluster_.aggregators[*stream.leaf]));
    }
    if (const auto ms = unreachable_for(stream) / 1ms; ms > hello.unreachable_ms()) {
      hello.set_unreachable(*stream.leaf);
      hello.set_unreachable_ms(std::min<int64_t>(ms, UINT32_MAX));
    }
  }
  if (!lost) return;
  if (!streams_.empty()) plan_.learn(plan_.roused(now));
  if (!newcomers_.empty()) hello.set_ranks(newcomers_.front().ring->status().ranks);

  // It keeps to a few aggregators while one of them answers, so as not to connect to every one.
  if (++unanswered_hellos_ > kContacts) {
    first_contact_ += kContacts;
    unanswered_hellos_ = 1;
    if (!cluster_.supervisor.empty() && unanswered_for() >= kReconnection)  // All may have moved.
      post(io_, cluster_.supervisor, cluster_.run, plan_, message);
  }
  const uint32_t contact = first_contact_ + hellos_++ % kContacts;
  hello_sent_at_ = now;
  hello_pause_ = std::min(kHelloPause, 2 * hello_pause_);
  const auto address = [&](uint32_t ahead) -> const net::Address& {
    return cluster_.aggregators[(contact + ahead) % cluster_.aggregators.size()];
  };
  post(io_, address(0), cluster_.run, plan_, message);
  // Many on one host fall silent together, and asking each in turn would take seconds.
  for (uint32_t ahead = 1; unanswered_hellos_ > 1 && ahead < cluster_.aggregators.size(); ++ahead) {
    if (share_a_host(address(0), address(ahead))) continue;
    if (ahead > 1) post(io_, address(ahead), cluster_.run, plan_, message);
    break;
  }
}

// An agent that has just started, or was itself cut off, blames nobody until its connection could
// have opened.
net::Time Agent::unreachable_for(const Stream& stream) const {
  const net::Time now = io_.now();
  const bool others_answer =
      stream.hellos_answered >= kAnswersBeforeAccusing && now - heard_at_ < kRoundOfHellos;
  if (!stream.leaf || !stream.waiting_since || !others_answer) return 0s;
  const net::Time since = std::max(*stream.waiting_since, stream.sending_at);
  if (stream.answered_at < in_touch_since_)
    return now - std::max(since, in_touch_since_) - kOpening;
  const net::Time opening =
      stream.leaf_has_answered ? 0s : opening_after_move(plan_.tiling().ranks);
  return now - since - opening;
}

}  // namespace laggard::tree
