// The part of the agent that sends a tile's rows to its leaf, as far as the leaf's credit allows.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "agent/agent.h"
#include "agent/ends.h"
#include "agent/own_pace.h"
#include "agent/standby.h"
#include "agent/unsettled_time.h"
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
// A block that the root closes early has counts of calls that are no older than this.
constexpr net::Time kTellAll = 15s;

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

}  // namespace

void Agent::poll(uint32_t tile, Stream& stream) {
  if (!plan_.has_tree() || plan_.ended()) return;
  const net::Time now = io_.now();
  const uint32_t leaf = stream.is_spare ? *stream.leaf : plan_.owner({0, tile});
  if (stream.leaf != leaf) {
    stream.resends = stream.leaf.has_value();
    stream.leaf = leaf;
    stream.in_step = stream.leaf_has_answered = false;
    stream.waiting_since.reset();
    stream.serial = 0;
    stream.cadence.hurry();
  }
  const bool due = stream.cadence.is_due(plan_, now);
  if (stream.waiting_since) stream.in_step = false;
  const auto has_credit = [&](const Source& source) {
    return source.next_step < credit_end(stream);
  };
  if (!due && !(stream.in_step && std::ranges::any_of(stream.sources, has_credit))) return;

  std::vector<RingStatus> statuses;
  statuses.reserve(stream.sources.size());
  for (const Source& source : stream.sources) source.ring->expect_status();
  bool has_new_loss = false;
  for (Source& source : stream.sources) {
    if (due || schedule_.by_clock()) source.ring->follow(schedule_, clock_for_rings());
    const RingStatus& status = statuses.emplace_back(source.ring->status());
    source.next_step = std::max(source.next_step, source.ring->released());
    const bool had_lost_time = source.watch.has_lost_time();
    source.watch.look(status, due && !stream.is_spare && source.watch.is_suspect(status), now);
    has_new_loss |= source.watch.has_lost_time() && !had_lost_time;
  }
  const Sight sight = sight_of(stream, statuses);
  Speech speech = stream.cadence.take(sight, plan_, now);
  if (speech == Speech::kRowsOnly && !stream.in_step) speech = Speech::kExchange;
  // The scheduler's counts are cumulative, and cost more to read than all the rest of a look.
  if (!stream.is_spare && ((speech == Speech::kExchange && (due || sight.completes_block(plan_))) ||
                           has_new_loss || is_starting())) {
    for (size_t i = 0; i < statuses.size(); ++i)
      stream.sources[i].watch.look(statuses[i], true, now);
  }
  if (speech == Speech::kNone) return;

  // A repeat keeps its serial, so that a slow answer still counts.
  if (!stream.waiting_since) {
    stream.serial = ++last_serial_;
    if (speech == Speech::kExchange) stream.waiting_since = now;
    stream.hellos_answered = 0;
  }
  wire::Message message;
  *message.mutable_rows() = gather_rows(stream, statuses, sight);
  message.mutable_rows()->set_tile(tile);
  tell_unsettled_time(stream, plan_, now, *message.mutable_rows()->mutable_pace());
  if (speech == Speech::kRowsOnly) {
    message.mutable_rows()->set_needs_no_credit(true);
    for (auto source = stream.sources.begin(); const auto& batch : message.rows().batches())
      (source++)->next_step += batch.steps();
  }
  message.mutable_rows()->set_is_spare(stream.is_spare);
  message.mutable_rows()->set_roll_step(roll_.step());
  if (stream.leaf_lacks_roll) *message.mutable_ledger() = roll_.ledger();
  *message.mutable_rows()->mutable_own_time() =
      own_time_.read(io_.processor_time(), plan_.released(), time_of_other_roles());
  post(io_, cluster_.aggregators[leaf], cluster_.run, plan_, std::move(message));
}

Sight Agent::sight_of(const Stream& stream, std::span<const RingStatus> statuses) const {
  Sight sight{.credited = credit_end(stream), .has_other_hosts = has_other_hosts()};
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
        (status.pace.is_crowded ||
         (schedule_.by_clock() && status.pace.tick_level > schedule_.tick_level)) &&
        !stream.told_pressed && is_pressed(pace_of(status), schedule_);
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

// The second block of the credit only keeps the link busy while the first is coded, which is not
// worth doubling a leaf's memory for large rows.
uint64_t Agent::credit_end(const Stream& stream) const {
  const uint64_t block_steps = plan_.credit_steps() / 2;
  // The block waits for someone else, and this host must not be the only holder of its lead.
  const bool is_held_up = block_sent_at_ && io_.now() - *block_sent_at_ >= kSavePatience;
  if (is_held_up && stream.may_drop && !stream.resends && has_other_hosts() &&
      plan_.lead_steps() > plan_.credit_steps()) {
    return plan_.released() + block_steps +
           in_proportion(plan_.lead_steps() - block_steps, stream.row_bytes);
  }
  // After a move, the links are left to the block that is waiting for its rows again.
  if (moved_at_) return plan_.released() + block_steps;
  return plan_.released() + block_steps + in_proportion(block_steps, stream.row_bytes);
}

uint64_t Agent::steps_to_send(const Stream& stream, const Source& source,
                              const RingStatus& status) const {
  const uint64_t end = std::min({status.steps, status.ready_steps, credit_end(stream)});
  return end - std::min(end, source.next_step);
}

wire::Rows Agent::gather_rows(Stream& stream, std::span<const RingStatus> statuses,
                              const Sight& sight) const {
  wire::Rows rows;
  rows.set_serial(stream.serial);
  rows.set_host(host_);
  *rows.mutable_schedule() = to_wire(schedule_);
  rows.mutable_pace()->set_sent_ns(run_clock_ns());
  rows.mutable_pace()->set_released(plan_.released());
  const uint64_t share =
      stream.in_step
          ? std::max<uint64_t>(1, rows_per_message(statuses, stream.row_bytes) / statuses.size())
          : 0;
  // What seldom changes goes with a block's last row, and now and then for one that closes early.
  const net::Time now = io_.now();
  const bool in_full = !stream.in_step || leaving_.has_begun() ||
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
      describe_end(status, schedule_, plan_.released(), rows.pace().sent_ns(), pace);
    }
    join_pace(*rows.mutable_pace(), pace);

    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(status.rank);
    if (const auto other = other_hosts_.find(status.rank); other != other_hosts_.end()) {
      batch.set_host(other->second);
    }
    describe_life(status, in_full, batch);
    batch.set_recorded(status.steps);
    batch.set_dropped_until(status.dropped_until);
    batch.set_freed_until(freed_until(status, schedule_, plan_.released()));
    batch.set_unreadable(static_cast<uint32_t>(status.unreadable));
    const bool has_news = source.watch.owes_partners(*source.ring, stream.in_step) || in_full;
    source.watch.describe(status, plan_.released(), stream.in_step, has_news, now, batch);
    if (batch.has_observation())
      source.watch.add_calls(*source.ring, now, *batch.mutable_observation());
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
  stream.may_drop = rows.may_drop();
  leaving_.describe(rows);
  stream.told_pressed = is_pressed(rows.pace(), schedule_);
  if (const std::optional<Schedule> ticks = plan_.standby(); ticks && has_other_hosts())
    *rows.mutable_standby() = standby_rows(stream, *ticks, rows, share);
  const auto read = [&](uint32_t batch, StepRange steps, std::string& into) {
    stream.sources[(batch + kRingsAhead) % statuses.size()].ring->expect_read(steps.count);
    stream.sources[batch].ring->read(steps.first, steps.end(), into);
  };
  if (const size_t count = pack_rows(read, rows)) stream.row_bytes = rows.slabs().size() / count;
  if (stream.resends) squeeze(rows);
  return rows;
}

void Agent::take_credit(const wire::Credit& credit) {
  const auto spare = spares_.find(credit.tile());
  const bool is_spare = spare != spares_.end() && spare->second.serial == credit.serial();
  const auto found = is_spare ? spare : streams_.find(credit.tile());
  if (!is_spare && found == streams_.end()) return;
  Stream& stream = found->second;
  if (credit.serial() != stream.serial) return;
  stream.serial = 0;
  stream.waiting_since.reset();
  stream.leaf_has_answered = true;
  stream.answered_at = io_.now();
  stream.needs_plan = credit.lost_root();
  stream.leaf_lacks_roll = credit.lacks_roll();
  if (credit.lacks_standby()) restart_standby(stream);
  stream.in_step = credit.next_steps_size() == std::ssize(stream.sources);
  if (!stream.in_step) return follow_plan(plan_.learn(plan_.roused(io_.now())));
  for (size_t i = 0; i < stream.sources.size(); ++i) {
    Source& source = stream.sources[i];
    if (credit.next_steps(i) == kNever && source.next_step != kNever &&
        plan_.released() != kNever) {
      spdlog::error("rank {} of '{}' is taken by an earlier launch, or was said to be gone",
                    source.ring->status().rank, cluster_.run);
    }
    source.next_step = credit.next_steps(i);
    source.is_done =
        source.is_done || is_done_with(*source.ring, credit, static_cast<int>(i), plan_);
    if (!block_sent_at_ && plan_.block_start(source.next_step) > plan_.released()) {
      block_sent_at_ = io_.now();
    }
  }
  // Only a backlog goes at once, and what the root has asked for.
  const bool backlog = std::ranges::any_of(
      stream.sources, [](const Source& source) { return source.next_step < source.told_steps; });
  const bool is_asked = owes_unsettled_time(stream, plan_, io_.now());
  if (is_asked) stream.cadence.hurry();
  if (backlog || is_asked) poll(credit.tile(), stream);
}

}  // namespace laggard::tree
