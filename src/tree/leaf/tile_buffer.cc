#include "tree/leaf/tile_buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>
#include <utility>

#include "format/process_facts.h"
#include "model/packed_regions.h"
#include "tree/census/departed.h"
#include "tree/merge.h"
#include "tree/own_time.h"
#include "tree/wire/row_packing.h"
#include "tree/wire/squeezed_slabs.h"

namespace laggard::tree {
namespace {

constexpr size_t kMaxHostNameBytes = 255;
// Far more than the steps that are usually unsettled at a leaf.
constexpr int kMostIntervals = 512;
constexpr size_t kBytesOfAnEntry = 80;  // In a map, with its node.

std::shared_ptr<const std::string> host_called(const std::string& name) {
  return std::make_shared<const std::string>(name, 0, kMaxHostNameBytes);
}

format::Gap::Cause cause_of(Lack lack) {
  switch (lack) {
    case Lack::kSkipped:
      return format::Gap::NOT_IN_INPUT;
    case Lack::kOtherVersion:
      return format::Gap::RING_VERSION;
    case Lack::kClocksApart:
      return format::Gap::CLOCKS_APART;
    case Lack::kUnfinished:
      return format::Gap::MISSING;
    default:
      return format::Gap::RING_DAMAGED;
  }
}

// The intervals stay in order, and apart from each other.
void observe(HeardProcess& process, wire::Observation latest, uint64_t released) {
  const auto news = std::exchange(*latest.mutable_intervals(), {});
  uint64_t end = 0;
  for (const auto* list : {&process.observed().intervals(), &news}) {
    for (const wire::Observation::Interval& interval : *list) {
      if (interval.first_step() < end || interval.first_step() >= kNever || interval.steps() == 0 ||
          interval.steps() >= kNever || latest.intervals_size() == kMostIntervals)
        continue;
      end = interval.first_step() + interval.steps();
      if (end > released) *latest.add_intervals() = interval;
    }
  }
  process.observation = std::make_shared<const wire::Observation>(std::move(latest));
}

// Each row's Lack, which is kDamaged if a value is impossible.
std::array<int64_t, kSlabRows> lacks_of(Slab slab) {
  std::array<int64_t, kSlabRows> lacks, values;  // NOLINT(*-member-init): filled as far as used.
  slab.field(Field::kLack).copy_to(std::span(lacks).first(slab.rows()));
  for (size_t region = 0; region < slab.regions(); ++region) {
    const Column column = slab.values(region);
    if (std::cmp_less_equal(8 * column.width, std::bit_width(uint64_t{kMaxStepNs}))) continue;
    column.copy_to(std::span(values).first(slab.rows()));
    for (size_t row = 0; row < slab.rows(); ++row) {
      if (values[row] < 0 || values[row] > kMaxStepNs)
        lacks[row] = static_cast<int>(Lack::kDamaged);
    }
  }
  return lacks;
}

}  // namespace

format::Gap::Cause HeardProcess::why_no_row(uint64_t step) const {
  if (const auto said = lacks.find(step); said != lacks.end()) return cause_of(said->second);
  if (state != wire::Rows::RUNNING && step >= recorded) {
    if (unreadable != Lack::kNone) return cause_of(unreadable);
    return state == wire::Rows::FINISHED ? format::Gap::UNKNOWN : format::Gap::PROCESS_DIED;
  }
  return step < next_step ? format::Gap::RING_FULL : format::Gap::MISSING;
}

uint64_t launch_of(std::span<const HeardProcess> processes) {
  uint64_t digest = 0;
  for (const HeardProcess& process : processes) digest += process.share_of_launch();
  return digest;
}

TileBuffer::TileBuffer(RankRange ranks, const Plan& plan)
    : ranks_(ranks),
      schedule_(plan.schedule()),
      credit_steps_(plan.credit_steps()),
      released_(plan.released()),
      processes_(ranks.count),
      slots_(credit_steps_ * ranks.count) {
  for (HeardProcess& process : processes_) process.next_step = released_;
  if (plan.wire().has_opening()) admit_only(plan.wire().opening());
}

void TileBuffer::take(wire::Rows rows, net::Time now, wire::Credit& credit, size_t spare_bytes) {
  if (schedule_of(rows.schedule()) != schedule_) return;
  const auto host = host_called(rows.host());
  std::vector<std::shared_ptr<const RegionTable>> tables;
  for (const std::string& bytes : rows.tables()) tables.push_back(table_for(bytes));

  std::vector<HeardProcess*> senders;
  senders.reserve(rows.batches_size());
  for (const wire::Rows::Batch& batch : rows.batches()) {
    HeardProcess* process = senders.emplace_back(claim(batch, host));
    if (!process) continue;
    if (batch.told_table() != 0) {
      if (batch.told_table() != process->table_digest) return;
    } else if (batch.table() < tables.size()) {
      const auto& table = tables[batch.table()];
      if (!process->table || table->size() >= process->table->size()) process->table = table;
      process->table_digest = digest_of_table(rows.tables(static_cast<int>(batch.table())));
    }
    process->heard_at = now;
    process->agent_leaves = rows.flush_asked_ns() != 0;
    if (batch.has_opened_ns()) process->opened_ns = batch.opened_ns();
    process->ring_rows = rows.ring_rows();
    may_drop_ |= rows.may_drop();
    flush_through_ = std::max(flush_through_, rows.flush_through());
    flush_asked_ns_ = std::max(flush_asked_ns_, rows.flush_asked_ns());
    process->dropped_until = std::clamp(batch.dropped_until(), process->dropped_until, kNever - 1);
    // An ending is final, even with a lower count: it may lie before the schedule's beginning.
    if (process->state == wire::Rows::RUNNING &&
        (batch.recorded() >= process->recorded || batch.state() != wire::Rows::RUNNING)) {
      process->recorded = std::min(batch.recorded(), kNever - 1);
      process->state = batch.state();
      process->has_tail = batch.has_tail();
      if (batch.has_ending()) process->ending = batch.ending();
      process->is_cut_short = batch.state() == wire::Rows::DIED && batch.ending().has_ns() &&
                              schedule_.by_clock() &&
                              batch.recorded() > schedule_.steps_at({0, batch.ending().ns()});
      process->unreadable = static_cast<Lack>(batch.unreadable());
    }
    if (batch.state() != process->state) continue;
    process->stopped = batch.stopped();
    process->open_region = batch.has_open_region() ? batch.open_region() : UINT32_MAX;
    process->open_for_ms = batch.open_for_ms();
    if (batch.has_observation()) observe(*process, batch.observation(), released_);
  }
  const auto takes_all = [&, leaves = rows.flush_asked_ns() != 0] {
    return leaves && bytes_past_credit() < spare_bytes;
  };
  take_rows(rows, senders, takes_all());
  credit.set_takes_all(takes_all());
  for (const HeardProcess* process : senders)
    credit.add_next_steps(process ? process->next_step : kNever);
  if (credit.next_steps().empty() || credit.next_steps(0) == kNever) return;
  AgentNews& latest = agents_[rows.batches(0).rank()];
  if (rows.pace().sent_ns() < latest.pace.sent_ns()) return;
  latest = {rows.pace(), rows.own_time(), now};
  for (const wire::Rows::Batch& batch : rows.batches()) {
    latest.end_step =
        std::max(latest.end_step, batch.state() == wire::Rows::RUNNING ? kNever : batch.recorded());
  }
  // The agent may have spoken before it found its first rank's ring.
  for (int i = 1; i < rows.batches_size(); ++i) agents_.erase(rows.batches(i).rank());
}

void TileBuffer::forget(HeardProcess& process) const {
  process = {};
  process.next_step = released_;
}

bool TileBuffer::is_stranger(int64_t opened_unix_ns) const {
  return opening_ && opened_unix_ns != 0 &&
         (opened_unix_ns < opening_->first_ns() || opened_unix_ns > opening_->last_ns());
}

// Of rings that may be the run's, the older keeps a rank, whichever comes first, so that every leaf
// makes the same choice. A wrong clock can only make it one that the root refuses.
HeardProcess* TileBuffer::claim(const wire::Rows::Batch& batch,
                                const std::shared_ptr<const std::string>& host) {
  if (!ranks_.contains(batch.rank()) || is_stranger(batch.opened_unix_ns())) return nullptr;
  const uint32_t place = batch.rank() - ranks_.first;
  HeardProcess& process = processes_[place];
  if (process.is_recalled) forget(process);
  if (process.host && process.opened_unix_ns == batch.opened_unix_ns()) return &process;
  const auto own_host = batch.host().empty() ? host : host_called(batch.host());
  if (process.departed_launch) {
    if (!process.host) process.host = own_host;
    return &process;
  }
  // Until a step is saved, only its agent remembers that an earlier leaf knew an older ring.
  if (!opening_ && batch.first_step() == kNever && released_ != kNever) return nullptr;
  // A ring that cannot be read says nothing of its age, and takes a rank only on its own host.
  const auto age = [&](int64_t opened_unix_ns) {
    return std::tuple(is_stranger(opened_unix_ns),
                      opened_unix_ns == 0 && *process.host != *own_host, opened_unix_ns);
  };
  if (process.host && age(process.opened_unix_ns) < age(batch.opened_unix_ns())) return nullptr;
  if (process.host) {
    for (uint64_t step = 0; step < credit_steps_; ++step) slots_[slot_of(step) + place] = {};
    std::erase_if(past_credit_, [place](const auto& entry) { return entry.first.second == place; });
  }
  forget(process);
  process.host = own_host;
  process.opened_unix_ns = batch.opened_unix_ns();
  return &process;
}

void TileBuffer::take_rows(wire::Rows& rows, std::span<HeardProcess* const> senders,
                           bool takes_all) {
  if (rows.squeezed()) rows.set_slabs(unsqueeze_slabs(rows.slabs()));
  Parcel parcel{std::make_shared<const std::string>(std::move(*rows.mutable_slabs()))};
  RowOrder order(rows);
  for (std::string_view rest = *parcel.data; const std::optional<Slab> slab = Slab::take(rest);) {
    const std::array<int64_t, kSlabRows> lacks = lacks_of(*slab);
    const Column regions = slab->field(Field::kRegions);
    for (uint32_t row = 0, end = slab->rows(); row < end; ++row) {
      const std::optional<RowOrder::Place> place = order.next();
      HeardProcess* const process = place ? senders[place->batch] : nullptr;
      if (!process || place->step != process->next_step) continue;
      const bool has_ended = process->state != wire::Rows::RUNNING;
      if (place->step >= released_ + credit_steps_ && !(takes_all && has_ended)) continue;
      ++process->next_step;
      // The ledger may have spoken for it, and the block must not depend on whether this came.
      if (process->departed_launch && place->step >= process->recorded) continue;
      const auto lack = static_cast<Lack>(lacks[row]);
      if (lack == Lack::kNone && process->table &&
          static_cast<uint64_t>(regions.at(row)) <= process->table->size()) {
        put(place->step, process - processes_.data(), {*slab, row});
        parcel.end_step = std::max(parcel.end_step, process->next_step);
      } else if (lack != Lack::kDropped) {
        process->lacks[place->step] = lack == Lack::kNone ? Lack::kDamaged : lack;
      }
    }
  }
  if (parcel.end_step != 0) parcels_.push_back(std::move(parcel));
}

void TileBuffer::put(uint64_t step, uint32_t place, Slot slot) {
  (step < released_ + credit_steps_ ? slots_[slot_of(step) + place] : past_credit_[{step, place}]) =
      slot;
}

void TileBuffer::set_credit(uint64_t steps) {
  if (steps == credit_steps_) return;
  const uint64_t old_steps = std::exchange(credit_steps_, steps);
  const auto old_slots = std::exchange(slots_, std::vector<Slot>(steps * ranks_.count));
  for (const auto& [where, slot] : std::exchange(past_credit_, {}))
    put(where.first, where.second, slot);
  for (uint64_t step = released_; step < released_ + old_steps; ++step) {
    for (uint32_t place = 0; place < ranks_.count; ++place) {
      if (const Slot& slot = old_slots[step % old_steps * ranks_.count + place]; slot.slab)
        put(step, place, slot);
    }
  }
}

size_t TileBuffer::bytes_past_credit() const {
  size_t bytes = past_credit_.size() * kBytesOfAnEntry;
  for (const Parcel& parcel : parcels_) {
    if (parcel.end_step > released_ + credit_steps_) bytes += parcel.data->size();
  }
  return bytes;
}

// Processes mostly have the same table, and sharing it lets a leaf treat their rows alike.
std::shared_ptr<const RegionTable> TileBuffer::table_for(const std::string& bytes) {
  if (tables_.size() > size_t{2} * ranks_.count) {
    std::erase_if(tables_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  auto& table = tables_[bytes];
  if (!table) table = std::make_shared<const RegionTable>(unpack_regions(bytes));
  return table;
}

void TileBuffer::release(uint64_t step) {
  if (step <= released_) return;
  for (uint64_t old = released_; old < std::min(step, released_ + credit_steps_); ++old) {
    std::fill_n(&slots_[slot_of(old)], ranks_.count, Slot{});
  }
  released_ = step;
  while (!past_credit_.empty() && past_credit_.begin()->first.first < step + credit_steps_) {
    const auto entry = past_credit_.extract(past_credit_.begin());
    if (entry.key().first >= step) put(entry.key().first, entry.key().second, entry.mapped());
  }
  for (HeardProcess& process : processes_) {
    process.next_step = std::max(process.next_step, step);
    process.lacks.erase(process.lacks.begin(), process.lacks.lower_bound(step));
  }
  std::erase_if(parcels_, [&](const Parcel& parcel) { return parcel.end_step <= step; });
}

void TileBuffer::take_departed(const format::Departed& departed) {
  // A log that has lost records lists fewer, and its digest lacks the others' shares.
  const uint64_t count = count_of(departed);
  if (count < most_departed_) return;
  // A longer one may split ranks that share a digest as leaving. Its ledger lists the rest anew.
  if (std::exchange(most_departed_, count) < count) {
    for (HeardProcess& process : processes_) {
      if (process.is_recalled) forget(process);
    }
  }
  uint64_t launch = departed.launch();
  const auto take = [&](const format::RankRuns& runs, wire::Rows::State state) {
    for (const RankRange range : format::from_runs(runs, kMaxRanks)) {
      const RankRange here = range.within(ranks_);
      for (uint32_t rank = here.first; rank < here.end(); ++rank) {
        HeardProcess& process = processes_[rank - ranks_.first];
        process.departed_launch = std::exchange(launch, 0);
        if (process.state == wire::Rows::RUNNING || process.recorded > released_)
          process.recorded = 0;
        process.state = state;
        process.unreadable = Lack::kNone;
        process.has_tail = process.is_recalled = false;
      }
    }
  };
  for (const format::Departure& some : departed.ranks())
    take(some.ranks(), some.died() ? wire::Rows::DIED : wire::Rows::FINISHED);
  take(departed.just_finished(), wire::Rows::FINISHED);
}

void TileBuffer::take_leaving(const format::Leaving& leaving) {
  if (schedule_.by_clock() && !leaving.has_ns() && !leaving.is_settled()) return;
  std::vector<HeardProcess*> listed;
  for (const RankRange range : format::from_runs(leaving.ranks(), kMaxRanks)) {
    const RankRange here = range.within(ranks_);
    for (uint32_t rank = here.first; rank < here.end(); ++rank) {
      HeardProcess& process = processes_[rank - ranks_.first];
      if (process.host || process.departed_launch) return;
      listed.push_back(&process);
    }
  }
  const uint64_t recorded = leaving.is_settled()
                                ? 0
                                : schedule_.steps_of_ended({leaving.own_steps(), leaving.ns()},
                                                           leaving.has_ns(), !leaving.died());
  const auto host = host_called(leaving.host());
  for (uint64_t launch = leaving.launch(); HeardProcess * process : listed) {
    process->departed_launch = std::exchange(launch, 0);
    process->is_recalled = true;
    process->host = host;
    process->state = leaving.died() ? wire::Rows::DIED : wire::Rows::FINISHED;
    process->recorded = std::min(recorded, kNever - 1);
    process->has_tail = leaving.has_tail() && !schedule_.by_clock();
  }
}

wire::Progress TileBuffer::progress(net::Time now) const {
  wire::Progress progress;
  progress.set_complete(kNever);
  for (uint32_t rank = ranks_.first; const HeardProcess& process : processes_) {
    const RankRange own{rank++, 1};
    const bool runs = process.state == wire::Rows::RUNNING, in_touch = process.is_in_touch(now);
    progress.set_recorded(std::max(progress.recorded(), process.recorded));
    progress.set_running(progress.running() + runs);
    progress.set_active(progress.active() + (runs && in_touch));
    add_silent(progress, process.owes_rows() && !in_touch, process.next_step);
    runs
        ? progress.set_ring_rows(smaller_ring(progress.ring_rows(), process.ring_rows))
        : progress.set_ended_ring_rows(smaller_ring(progress.ended_ring_rows(), process.ring_rows));
    if (process.unreadable != Lack::kNone) progress.set_some_nameless(true);
    if (process.state == wire::Rows::DIED) progress.set_died(true);
    if (in_touch && !runs) progress.set_some_ended(true);
    const bool has_departed = process.has_departed_by(released_),
               is_leaving = process.is_leaving_at(released_);
    progress.set_departed(progress.departed() + has_departed);
    progress.set_leaving(progress.leaving() + is_leaving);
    if ((has_departed || is_leaving) && (!in_touch || process.agent_leaves))
      progress.set_departed_lack_agent(true);
    if (process.owes_rows()) add_holding(progress, process.next_step, own);
    if (process.dropped_until > released_) add_dropping(progress, process.dropped_until, own);
  }
  progress.set_launch(launch_of(processes_));
  progress.set_may_drop(may_drop_);
  progress.set_flush_through(flush_through_);
  progress.set_flush_asked_ns(flush_asked_ns_);
  for (const auto& [rank, news] : agents_) {
    wire::Pace pace = news.pace;
    const bool is_silent = now - news.heard_at > kSilence;
    if (is_silent) pace.clear_released();
    if (!is_silent || news.end_step > released_) join_pace(*progress.mutable_pace(), pace);
    join_own_time(*progress.mutable_agents(), news.own_time);
  }
  return progress;
}

std::optional<TileView> TileBuffer::view(StepRange steps) const {
  if (steps.first < released_ || steps.first > kNever || steps.count > kMaxWideBlockSteps ||
      steps.first - released_ + steps.count > credit_steps_) {
    return std::nullopt;
  }
  TileView view{
      .ranks = ranks_, .steps = steps, .processes = processes_, .runs = {}, .storage = {}};
  for (uint64_t step = steps.first; step < steps.end(); ++step) {
    std::vector<RowRun>& runs = view.runs.emplace_back();
    const Slot* const slots = &slots_[slot_of(step)];
    for (uint32_t first = 0, end = 0; first < ranks_.count; first = end) {
      const auto [slab, row] = slots[first];
      while (end < ranks_.count && slots[end].slab == slab &&
             (!slab || slots[end].row == row + (end - first))) {
        ++end;
      }
      runs.push_back({{first, end - first}, slab, row});
    }
  }
  for (const Parcel& parcel : parcels_) view.storage.push_back(parcel.data);
  return view;
}

}  // namespace laggard::tree
