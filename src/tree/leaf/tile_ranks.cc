#include "tree/leaf/tile_ranks.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "format/process_facts.h"
#include "format/roll.h"
#include "model/error.h"
#include "model/packed_regions.h"
#include "model/sequences.h"
#include "tree/census/ends.h"
#include "tree/merge.h"
#include "tree/own_time.h"
#include "tree/wire/row_packing.h"

namespace laggard::tree {
namespace {

using Listed = HeardProcess::Listed;

constexpr size_t kMaxHostNameBytes = 255;
// Far more than the steps that are usually unsettled at a leaf.
constexpr int kMostIntervals = 512;

std::shared_ptr<const std::string> host_called(const std::string& name) {
  return std::make_shared<const std::string>(name, 0, kMaxHostNameBytes);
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
  if (latest.traffic().empty()) latest.set_traffic(process.observed().traffic());
  if (latest.origin() == 0) latest.set_origin(process.observed().origin());
  // A segment has no count of threads, and must not erase the one that its agent gave.
  if (latest.threads() == 0) {
    latest.set_threads(process.observed().threads());
    latest.set_cores(process.observed().cores());
  }
  process.observation = std::make_shared<const wire::Observation>(std::move(latest));
}

// Ticks count none of the program's steps, so the furthest rank of the agent stands for all.
uint64_t own_steps_in(const wire::Rows& rows, const wire::Rows::Batch& batch,
                      const Schedule& schedule) {
  const uint64_t recorded = std::min(batch.recorded(), kNever - 1);
  return schedule.is_own(recorded) ? schedule.mark_of(recorded).own_steps
                                   : std::min(rows.pace().most().steps(), kNever - 1);
}

// The last step's row says more exactly how old the process was, if that comes and has values.
void note_own_steps(uint64_t own_steps, const wire::Rows::Batch& batch, HeardProcess& process) {
  if (own_steps <= process.own_steps) return;
  process.own_steps = own_steps;
  const auto opened_ns = batch.has_opened_ns() ? batch.opened_ns() : process.opened_ns;
  const auto age_ns = static_cast<uint64_t>(process.agent_spoke_ns) - opened_ns.value_or(0);
  if (opened_ns && age_ns <= kLongestLifeNs && !process.was_heard_from_segment)
    process.age_ns = static_cast<int64_t>(age_ns);
}

bool has_long_tail(const HeardProcess& process) {
  double ns = 0;
  for (size_t place = 0; const int64_t part_ns : process.end->tail_ns()) {
    const bool is_named = process.table && place < process.table->size();
    if (!is_named || !(*process.table)[place].is_count()) ns += static_cast<double>(part_ns);
    ++place;
  }
  return ns >= kLongTailNs;
}

}  // namespace

uint64_t launch_of(std::span<const HeardProcess> processes) {
  uint64_t sum = 0;
  for (const HeardProcess& process : processes) {
    if (process.listed == Listed::kNot && !process.is_lost) sum += process.opened_unix_ns;
  }
  return sum;
}

TileRanks::TileRanks(RankRange ranks, const Plan& plan, const Schedule& schedule)
    : ranks_(ranks),
      schedule_(schedule),
      released_(plan.released()),
      processes_(ranks.count),
      first_ring_(plan.wire().first_ring()) {
  for (HeardProcess& process : processes_) process.next_step = released_;
  if (plan.wire().has_opening()) admit_only(plan.wire().opening());
}

std::optional<std::vector<HeardProcess*>> TileRanks::hear(const wire::Rows& rows, net::Time now) {
  const auto host = host_called(rows.host());
  std::vector<std::shared_ptr<const RegionTable>> tables;
  for (const std::string& bytes : rows.tables()) tables.push_back(table_for(bytes));

  std::vector<HeardProcess*> senders;
  senders.reserve(rows.batches_size());
  for (const wire::Rows::Batch& batch : rows.batches()) {
    HeardProcess* process = senders.emplace_back(claim(batch, host));
    if (!process) continue;
    if (batch.told_table() != 0) {
      if (batch.told_table() != process->table_digest) return std::nullopt;
    } else if (batch.table() < tables.size()) {
      const auto& table = tables[batch.table()];
      if (!process->table || table->size() >= process->table->size()) process->table = table;
      if (!rows.is_copy())
        process->table_digest = digest_of_table(rows.tables(static_cast<int>(batch.table())));
    }
    if (rows.is_copy()) {
      hear_copy(rows, batch, *process);
      continue;
    }
    process->heard_at = now;
    process->was_heard_from_segment = rows.serial() == kSerialOfSegments;
    process->reported_ns = std::max(process->reported_ns, rows.pace().sent_ns());
    if (process->was_heard_from_segment) {
      process->sealed_steps = std::max(process->sealed_steps, batch.recorded());
    } else {
      process->agent_spoke_ns = std::max(process->agent_spoke_ns, rows.pace().sent_ns());
    }
    note_own_steps(own_steps_in(rows, batch, schedule_), batch, *process);
    process->agent_leaves = rows.flush_asked_ns() != 0;
    process->ring_rows = rows.ring_rows();
    process->dropped_until = std::clamp(batch.dropped_until(), process->dropped_until, kNever - 1);
    process->freed_until = batch.freed_until();
    may_drop_ |= rows.may_drop();
    flush_through_ = std::max(flush_through_, rows.flush_through());
    flush_asked_ns_ = std::max(flush_asked_ns_, rows.flush_asked_ns());
    // A segment may date a death earlier than the agent does, which still has the rows up to there.
    const bool agent_knows_end =
        process->end && process->agent_spoke_ns > 0 &&
        net::Time(rows.pace().sent_ns() - process->agent_spoke_ns) <= kSilence;
    if (!process->was_heard_from_segment || !agent_knows_end) hear_life(batch, *process);
  }
  if (!senders.empty() && senders.front() && !rows.is_copy()) hear_agent(rows, now);
  if (const uint64_t count = sum_of(rows.batches(), &wire::Rows::Batch::steps))
    row_bytes_ = rows.slabs().size() / count;
  return senders;
}

// What an agent has said here is at least as new, unless the copy has the rank's end.
void TileRanks::hear_copy(const wire::Rows& rows, const wire::Rows::Batch& batch,
                          HeardProcess& process) {
  if (batch.steps() > 0) process.sealed_until = batch.first_step() + batch.steps();
  process.recall(batch.last_word());
  process.sealed_word_ns = std::max(process.sealed_word_ns, batch.last_word().heard_ns());
  if (rows.has_offer()) process.offer = std::make_shared<const wire::Offer>(rows.offer());
  if (process.ring_rows == 0) process.ring_rows = rows.ring_rows();
  may_drop_ |= rows.may_drop();
  if (!process.end && (!process.observation || batch.has_ending())) {
    hear_life(batch, process);
  } else if (process.state == wire::Rows::RUNNING) {
    process.recorded = std::clamp(batch.recorded(), process.recorded, kNever - 1);
  }
}

void TileRanks::hear_life(const wire::Rows::Batch& batch, HeardProcess& process) const {
  if (batch.has_opened_ns()) process.opened_ns = batch.opened_ns();
  process.clock_error_ms = std::max(process.clock_error_ms, batch.clock_error_ms());
  if (batch.state() == wire::Rows::RUNNING) {
    if (process.state == wire::Rows::RUNNING)
      process.recorded = std::clamp(batch.recorded(), process.recorded, kNever - 1);
  } else if (!process.end && process.listed != Listed::kGone) {
    // An end is final, even with a lower count: it may lie before the schedule's beginning.
    const format::Life::End& end = batch.ending();
    process.recorded = std::min(batch.recorded(), kNever - 1);
    process.state = batch.state();
    process.end = std::make_shared<const format::Life::End>(end);
    process.is_recalled = false;
    process.unreadable = static_cast<Lack>(batch.unreadable());
    const bool has_last_tick = !schedule_.is_own(process.recorded - 1) && end.has_ns() &&
                               process.recorded > schedule_.steps_at({end.own_steps(), end.ns()});
    process.cuts_step = process.broke_off() && !has_last_tick;
    process.unseen_until = ticks_through(unseen_until_ns(end));
    process.has_tail = !end.tail_ns().empty() || end.lost_tail();
    process.has_long_tail = has_long_tail(process);
    process.has_exact_end = process.recorded >= schedule_.first_step;
  }
  if (batch.state() != process.state) return;
  // The ring may have one row fewer than a change to longer ticks has counted, or than an earlier
  // agent had that timed the death. A row that has come stays.
  if (process.end)
    process.recorded = std::min(process.recorded, std::max(batch.recorded(), process.next_step));
  // Its tail may get better names for a while, and the agent learns of MPI_Finalize with those.
  if (process.end && (!std::ranges::equal(process.end->tail_ns(), batch.ending().tail_ns()) ||
                      (batch.ending().in_mpi_finalize() && !process.end->in_mpi_finalize())))
    process.end = std::make_shared<const format::Life::End>(batch.ending());
  process.stopped = batch.stopped();
  process.moves_bytes = batch.moves_bytes();
  process.open_region = batch.has_open_region() ? batch.open_region() : UINT32_MAX;
  process.open_for_ms = batch.open_for_ms();
  if (batch.has_observation()) observe(process, batch.observation(), released_);
}

uint64_t TileRanks::ticks_through(int64_t ns) const {
  return schedule_.by_clock() && ns > schedule_.begin.ns ? schedule_.steps_at({0, ns}) + 1 : 0;
}

void TileRanks::hear_agent(const wire::Rows& rows, net::Time now) {
  AgentNews& latest = agents_[rows.batches(0).rank()];
  if (rows.pace().sent_ns() < latest.pace.sent_ns()) return;
  latest = {rows.pace(), rows.own_time(), now};
  for (const wire::Rows::Batch& batch : rows.batches()) {
    latest.end_step =
        std::max(latest.end_step, batch.state() == wire::Rows::RUNNING ? kNever : batch.recorded());
    if (rows.pace().keeps_steps()) latest.may_keep_steps.push_back(batch.rank());
  }
  // The agent may have spoken before it found its first rank's ring.
  for (int i = 1; i < rows.batches_size(); ++i) agents_.erase(rows.batches(i).rank());
}

void TileRanks::forget(uint32_t place) {
  processes_[place] = {};
  processes_[place].next_step = released_;
  voided_.push_back(place);
}

bool TileRanks::is_stranger(int64_t opened_unix_ns) const {
  return opening_ && !opens(*opening_, opened_unix_ns);
}

// Of rings that may be the run's, the older keeps a rank, whichever comes first, so that every leaf
// makes the same choice. A wrong clock can only make it one that the root refuses.
HeardProcess* TileRanks::claim(const wire::Rows::Batch& batch,
                               const std::shared_ptr<const std::string>& host) {
  if (!ranks_.contains(batch.rank()) || is_stranger(batch.opened_unix_ns())) return nullptr;
  const uint32_t place = batch.rank() - ranks_.first;
  HeardProcess& process = processes_[place];
  // Its host was said to be gone, and later windows are saved without it.
  if (process.listed == Listed::kGone && process.state == wire::Rows::ENDED &&
      batch.state() != process.state)
    return nullptr;
  if (process.host && process.opened_unix_ns == batch.opened_unix_ns()) return &process;
  const auto own_host = batch.host().empty() ? host : host_called(batch.host());
  // Until a step is saved, only its agent remembers that an earlier leaf knew an older ring.
  if (!opening_ && batch.first_step() == kNever && released_ != kNever) return nullptr;
  if (process.host) {
    // A ring that cannot be read says nothing of its age, and takes a rank only on its own host.
    const auto age = [&](int64_t opened_unix_ns) {
      return std::tuple(is_stranger(opened_unix_ns),
                        opened_unix_ns == 0 && *process.host != *own_host, opened_unix_ns);
    };
    if (age(process.opened_unix_ns) < age(batch.opened_unix_ns())) return nullptr;
    if (process.listed != Listed::kNot) roll_digest_ = kUnknownRoll;  // It must be told again.
    forget(place);
  }
  process.host = own_host;
  process.opened_unix_ns = batch.opened_unix_ns();
  return &process;
}

// Processes mostly have the same table, and sharing it lets a leaf treat their rows alike.
std::shared_ptr<const RegionTable> TileRanks::table_for(const std::string& bytes) {
  if (tables_.size() > size_t{2} * ranks_.count) {
    std::erase_if(tables_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  auto& table = tables_[bytes];
  if (!table) table = std::make_shared<const RegionTable>(unpack_regions(bytes));
  return table;
}

void TileRanks::recall_last_words(std::span<const HeardProcess> before) {
  if (before.size() != processes_.size()) return;
  for (size_t place = 0; place < before.size(); ++place) {
    const HeardProcess& known = before[place];
    if (known.state != wire::Rows::RUNNING ||
        known.agent_spoke_ns <= processes_[place].agent_spoke_ns)
      continue;
    processes_[place].recall(known.last_word());
    processes_[place].former_host = known.host ? known.host : known.former_host;
  }
}

void TileRanks::note_sealed(uint32_t place) {
  HeardProcess& process = processes_[place];
  process.sealed_until = process.next_step;
  process.sealed_word_ns = process.agent_spoke_ns;
}

void TileRanks::release(uint64_t step) {
  released_ = step;
  for (HeardProcess& process : processes_) {
    process.next_step = std::max(process.next_step, step);
    process.offer.reset();
    process.lacks.erase(process.lacks.begin(), process.lacks.lower_bound(step));
  }
}

void TileRanks::take_roll(const format::Roll& roll) try {
  const uint64_t digest = format::digest_of(roll);
  if (digest == roll_digest_) return;
  std::map<ProcessState, format::Roll::Ahead> gone;
  std::vector<std::pair<Listed, const format::Roll::Ahead*>> listing(
      ranks_.count, {Listed::kNot, &format::Roll::Ahead::default_instance()});
  const auto note = [&](const std::vector<RankRange>& ranks, Listed listed, const auto& end) {
    for (const RankRange here : overlap(ranks, {ranks_}))
      std::fill_n(&listing[here.first - ranks_.first], here.count, std::pair(listed, &end));
  };
  for (const format::Roll::Ahead& some : roll.ahead())
    note(format::from_runs(some.ranks(), kMaxRanks), Listed::kAhead, some);
  for (const ProcessState how : kWaysToEnd) {
    format::set_way_of_end(how, gone[how]);
    note(format::gone_ranks(roll, how, kMaxRanks), Listed::kGone, gone[how]);
  }
  for (uint32_t place = 0; place < ranks_.count; ++place)
    list(place, listing[place].first, *listing[place].second);
  for (HeardProcess& process : processes_) process.is_lost = false;
  for (const RankRange lost : overlap(format::from_set(roll.lost(), kMaxRanks), {ranks_})) {
    for (uint32_t rank = lost.first; rank < lost.end(); ++rank)
      processes_[rank - ranks_.first].is_lost = true;
  }
  roll_digest_ = digest;
} catch (const Error&) {
  roll_digest_ = kUnknownRoll;
}

void TileRanks::list(uint32_t place, Listed listed, const format::Roll::Ahead& end) {
  HeardProcess& process = processes_[place];
  if (listed == process.listed) return;
  // What an earlier roll put in place of its agent's word no longer holds.
  if (listed < process.listed && (process.is_recalled || process.listed == Listed::kGone))
    forget(place);
  process.listed = listed;
  if (listed == Listed::kNot || (listed == Listed::kAhead && process.end)) return;
  process.state = static_cast<wire::Rows::State>(format::way_of_end(end));
  process.is_recalled = !process.end;
  process.unreadable = Lack::kNone;
  process.has_tail = end.has_tail() || end.has_long_tail();
  process.has_long_tail = end.has_long_tail();
  if (listed == Listed::kAhead) {
    const Mark mark{end.own_steps(), end.ns()};
    process.recorded = std::min(schedule_.steps_of_ended(mark, end.has_ns(), true), kNever - 1);
    process.cuts_step = process.broke_off() && process.recorded <= schedule_.steps_at(mark);
    process.unseen_until = ticks_through(end.unseen_until_ns());
    return;
  }
  // After a change to ticks, its ring may still give rows for the tail that the log already has.
  if (process.recorded > released_) voided_.push_back(place);
  process.recorded = process.unseen_until = 0;
  process.cuts_step = false;
  process.lacks.clear();
}

wire::Progress TileRanks::progress(net::Time now, bool awaits_tails) const {
  wire::Progress progress;
  progress.set_complete(kNever);
  progress.set_reachable(kNever);
  for (uint32_t rank = ranks_.first; const HeardProcess& process : processes_) {
    const RankRange own{rank++, 1};
    if (first_ring_ != 0 && process.opened_unix_ns == first_ring_)
      progress.set_has_first_ring(true);
    if (process.is_given_up(now)) {
      progress.set_recorded(std::max(progress.recorded(), process.recorded));
      if (process.state == wire::Rows::DIED) progress.set_died(true);
      if (process.state == wire::Rows::RUNNING || process.state == wire::Rows::ENDED)
        progress.set_some_status_unknown(true);
      continue;
    }
    const bool owes_tail =
        awaits_tails && process.listed == Listed::kAhead && process.has_tail && !process.end;
    const bool owes = process.owes_rows() || owes_tail;
    const bool runs = process.state == wire::Rows::RUNNING, in_touch = process.is_in_touch(now);
    progress.set_recorded(std::max(progress.recorded(), process.recorded));
    progress.set_running(progress.running() + (runs || owes_tail));
    progress.set_active(progress.active() + (runs && in_touch && !process.was_heard_from_segment));
    if (runs) add_report(progress, process.reported_ns);
    if (runs && in_touch) add_recorded_by_all(progress, process.recorded);
    add_silent(progress, owes && !in_touch, process.next_step);
    if (owes && !in_touch) add_ranks(*progress.mutable_silent_ranks(), own);
    runs
        ? progress.set_ring_rows(smaller_ring(progress.ring_rows(), process.ring_rows))
        : progress.set_ended_ring_rows(smaller_ring(progress.ended_ring_rows(), process.ring_rows));
    if (process.unreadable != Lack::kNone) progress.set_some_nameless(true);
    if (process.state == wire::Rows::DIED) progress.set_died(true);
    if (process.state == wire::Rows::ENDED) progress.set_some_status_unknown(true);
    if (in_touch && !runs) progress.set_some_ended(true);
    if (process.has_known_end() && process.listed != Listed::kGone) {
      const bool lacks_agent = process.end && (!in_touch || process.agent_leaves);
      if (process.broke_off()) progress.set_has_fresh_death(true);
      if (lacks_agent && process.listed == Listed::kNot) progress.set_has_only_word_of_end(true);
    }
    if (owes) add_holding(progress, process.next_step, own);
    if (owes && (runs || !in_touch)) {
      const uint64_t in_ring = in_touch && !process.was_heard_from_segment ? process.recorded : 0;
      progress.set_reachable(std::min(progress.reachable(), std::max(process.next_step, in_ring)));
    }
    if (owes && !in_touch && process.offer && process.next_step == released_)
      *progress.mutable_offer() = *process.offer;
    if (process.dropped_until > released_ && process.freed_until <= released_)
      add_dropping(progress, process.dropped_until, own);
    progress.set_freed_until(std::max(progress.freed_until(), process.freed_until));
    if (process.opened_ns) add_opened(progress, *process.opened_ns);
  }
  progress.set_launch(launch_of(processes_));
  progress.set_roll(roll_digest_);
  progress.set_may_drop(may_drop_);
  progress.set_row_bytes(row_bytes_);
  progress.set_flush_through(flush_through_);
  progress.set_flush_asked_ns(flush_asked_ns_);
  for (const auto& [rank, news] : agents_) {
    // The pace of ranks that are gone would look like that of ranks that have fallen behind.
    const HeardProcess& first = processes_[rank - ranks_.first];
    if (first.is_given_up(now) ||
        (first.listed == Listed::kGone && news.end_step == kNever && !first.hears_agent(now)))
      continue;
    wire::Pace pace = news.pace;
    const bool is_silent = now - news.heard_at > kSilence;
    if (is_silent) pace.clear_released();
    // A segment may be kept long after its ranks have departed, and must not forbid others ticks.
    const auto has_departed = [&](uint32_t one) {
      return !ranks_.contains(one) || processes_[one - ranks_.first].listed == Listed::kGone;
    };
    if (std::ranges::all_of(news.may_keep_steps, has_departed)) pace.clear_keeps_steps();
    if (!is_silent || news.end_step > released_) join_pace(*progress.mutable_pace(), pace);
    join_own_time(*progress.mutable_agents(), news.own_time);
  }
  return progress;
}

}  // namespace laggard::tree
