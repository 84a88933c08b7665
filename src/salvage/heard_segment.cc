#include "salvage/heard_segment.h"

#include <algorithm>
#include <deque>
#include <set>

#include "model/packed_regions.h"
#include "salvage/loose_ring.h"
#include "segment/segment_pieces.h"
#include "tree/leaf/row_sum.h"
#include "tree/schedule/common_marks.h"
#include "tree/wire/row_packing.h"

namespace laggard::salvage {
namespace {

namespace stored = segment::stored;
namespace wire = tree::wire;
using tree::HeardProcess;
using tree::TileBuffer;

LoosePiece piece_of(const TileBuffer& tile, uint32_t place, uint64_t step) {
  LoosePiece piece{.step = step, .begins_step = true, .ends_step = true};
  if (!tile.slot(step, place).slab) {
    const auto& lacks = tile.lives().processes()[place].lacks;
    const auto said = lacks.find(step);
    piece.lack = said != lacks.end() ? said->second : Lack::kDropped;
    return piece;
  }
  const RowHeader row = tile.slot(step, place).read(piece.ns);
  piece.label = row.label;
  piece.end_unix_ns = row.end_unix_ns;
  piece.end_ns = row.wall_ns;
  piece.unbalanced = row.unbalanced;
  return piece;
}

LooseRing ring_of(const TileBuffer& tile, uint32_t place, uint32_t ranks) {
  const HeardProcess& process = tile.lives().processes()[place];
  const wire::Observation& seen = process.observed();
  LooseRing ring;
  ring.regions = pack_regions(*process.table);
  ring.executable = seen.executable();
  ring.group = seen.group();
  for (int region = 0; region < std::min(seen.calls_size(), seen.shortest_call_ns_size()); ++region)
    ring.region_calls.push_back(
        {seen.calls(region), static_cast<int64_t>(seen.shortest_call_ns(region))});
  ring.own_traffic = seen.traffic();
  ring.facts.rank = tile.ranks().first + place;
  ring.facts.ranks = ranks;
  ring.facts.opened_unix_ns = process.opened_unix_ns;
  ring.facts.clock_error_ms = process.clock_error_ms;
  ring.facts.capacity_rows = process.ring_rows;
  ring.facts.patient = !tile.lives().may_drop();
  Unsaved& rows = ring.contents;
  rows.own_steps = process.end_of_rows();
  rows.base_ns = process.opened_ns;  // So the ring's own clock began at zero.
  for (uint64_t step = tile.released(); step < rows.own_steps; ++step) {
    const LoosePiece& piece = rows.pieces.emplace_back(piece_of(tile, place, step));
    rows.end_unix_ns = std::max(rows.end_unix_ns, piece.end_unix_ns);
  }
  return ring;
}

// One process of a heard segment, as the plan's schedule would cut it.
class HeardRing {
 public:
  HeardRing(const segment::Segment::Shared& segment, int place, const Schedule& schedule)
      : pieces_(segment, place),
        cut_(cut_of(segment->head())),
        first_(segment->head().heard().first_step()),
        schedule_(schedule) {
    if (cut_ == schedule_) return;
    for (auto piece = pieces_.at(0); piece; piece = pieces_.at(piece->end_position)) {
      if (piece->header.lack != Lack::kNone) lacking_.insert(piece->header.step);
    }
  }

  // Its own steps that make up the schedule's `step`. None if they do not.
  StepRange parts_of(uint64_t step) const {
    const auto first = tree::step_beginning_at(cut_, schedule_.mark_of(step));
    const auto next = tree::step_beginning_at(cut_, schedule_.mark_of(step + 1));
    const uint64_t end = pieces_.process().own_steps();
    if (!first || !next || *first < first_ || *first >= std::min(*next, end) ||
        (*next > end && !pieces_.has_ended()))
      return {};
    // The ring may have had a piece that was too long only for the shorter ticks.
    if (lacking_.lower_bound(*first) != lacking_.lower_bound(*next) && *next - *first > 1)
      return {};
    return {*first, std::min(*next, end) - *first};
  }

  // For rising steps, each of which has parts.
  void read(StepRange steps, std::string& rows) {
    for (uint64_t step = steps.first; step < steps.end(); ++step) {
      const StepRange parts = parts_of(step);
      tree::RowSum sum;
      for (uint64_t part = parts.first; part < parts.end(); ++part) add_part(part, sum);
      sum.append_to(rows, step);
    }
  }

 private:
  void add_part(uint64_t part, tree::RowSum& sum) {
    std::optional<Piece> piece = pieces_.at(position_);
    for (; piece && piece->header.step < part; piece = pieces_.at(position_))
      position_ = piece->end_position;
    RowHeader row{};
    const stored::Piece& read = segment::SegmentPieces::last_read();
    if (!piece || piece->header.step != part ||
        std::ranges::any_of(read.ns(), [](int64_t ns) { return ns < 0; })) {
      row.lack = Lack::kDamaged;
      return sum.add(row, {});
    }
    position_ = piece->end_position;
    row.label = read.label();
    row.end_unix_ns = read.end_unix_ns();
    row.wall_ns = read.length_ns();
    row.unbalanced = read.unbalanced();
    row.lack = piece->header.lack;
    sum.add(row, {read.ns().data(), static_cast<size_t>(read.ns_size())});
  }

  segment::SegmentPieces pieces_;
  const Schedule cut_;
  const uint64_t first_;
  const Schedule schedule_;
  std::set<uint64_t> lacking_;  // Its steps without values, if they may have to be added up.
  uint64_t position_ = 0;
};

void describe(const stored::Process& process, wire::Rows::Batch& batch) {
  batch.set_rank(process.life().rank());
  batch.set_opened_unix_ns(process.life().incarnation());
  if (process.has_base_ns()) batch.set_opened_ns(process.base_ns());
  if (process.life().has_region()) batch.set_open_region(process.life().region());
  batch.set_clock_error_ms(process.clock_error_ms());
  batch.set_table(process.table());
  *batch.mutable_last_word() = process.last_word();
  wire::Observation& seen = *batch.mutable_observation();
  seen.set_group(process.life().group());
  seen.set_executable(process.executable());
  seen.set_traffic(process.traffic());
  *seen.mutable_calls() = process.calls();
  for (const int64_t ns : process.shortest_call_ns()) seen.add_shortest_call_ns(ns);
}

// Its end counts only together with its last row, which the schedule may be unable to use.
void choose_rows(const HeardRing& ring, const stored::Process& process, const HeardProcess& heard,
                 const tree::Plan& plan, wire::Rows::Batch& batch) {
  const uint64_t limit =
      std::min(plan.released() + plan.lead_steps(), heard.end ? heard.recorded : tree::kNever);
  uint64_t end = heard.next_step;
  while (end < limit && ring.parts_of(end).count > 0) ++end;
  batch.set_first_step(heard.next_step);
  batch.set_steps(end - heard.next_step);
  batch.set_recorded(end);
  if (process.life().has_end() && end > 0 && ring.parts_of(end - 1).end() == process.own_steps()) {
    batch.set_state(static_cast<wire::Rows::State>(process.life().state()));
    *batch.mutable_ending() = process.life().end();
  }
}

bool goes_on_by_other_schedule(const Schedule& cut, StepRange rows, const tree::Plan& plan) {
  const std::optional<uint64_t> next = tree::first_unsettled_step(cut, plan);
  return cut != plan.schedule() && next && rows.contains(*next);
}

}  // namespace

std::string seal_heard_rows(const TileBuffer& tile, std::span<const uint32_t> places,
                            const segment::Origin& origin, uint32_t ranks, uint64_t settled_steps) {
  segment::Sealer sealer(origin);
  stored::Heard& heard = *sealer.head().mutable_heard();
  heard.set_cut(tree::to_wire(tile.lives().schedule()).SerializeAsString());
  heard.set_first_step(tile.released());
  heard.set_settled_steps(settled_steps);
  for (const uint32_t place : places) {
    LooseRing ring = ring_of(tile, place, ranks);
    sealer.add(ring);
    const HeardProcess& process = tile.lives().processes()[place];
    stored::Process& sealed = *sealer.head().mutable_processes()->rbegin();
    sealed.set_recorded(process.recorded);
    *sealed.mutable_last_word() = process.last_word();
    if (!process.end || process.owes_rows()) continue;
    sealed.mutable_life()->set_state(process.state);
    *sealed.mutable_life()->mutable_end() = *process.end;
    if (process.open()) sealed.mutable_life()->set_region(process.open_region);
  }
  return sealer.seal();
}

Schedule cut_of(const stored::Head& head) {
  wire::Schedule cut;
  cut.ParseFromString(head.heard().cut());  // The head has passed its checksum.
  return tree::schedule_of(cut);
}

StepRange steps_in(const stored::Head& head) {
  const uint64_t first = head.heard().first_step();
  uint64_t end = first;
  for (const stored::Process& process : head.processes()) end = std::max(end, process.own_steps());
  return {first, end - first};
}

// Whichever record settles the next step has a census, and so notes the last word in the ledger.
bool is_still_needed(const Schedule& cut, StepRange rows, uint64_t settled_steps,
                     const tree::Plan& plan) {
  return tree::may_yet_be_saved(cut, rows, plan) ||
         (!plan.ended() && plan.released() <= settled_steps);
}

void give_heard_rows(const segment::Segment::Shared& segment, const tree::Plan& plan,
                     tree::OwnedNodes& nodes) {
  const stored::Head& head = segment->head();
  if (head.processes().empty() || head.ranks() != plan.tiling().ranks ||
      plan.released() == tree::kNever)
    return;
  const Schedule cut = cut_of(head);
  wire::Rows rows;
  rows.set_is_copy(true);
  rows.set_tile(plan.tiling().tile_of(head.processes(0).life().rank()));
  rows.set_host(head.origin().host());
  rows.set_ring_rows(head.processes(0).capacity_rows());
  rows.set_may_drop(!head.processes(0).patient());
  *rows.mutable_schedule() = tree::to_wire(plan.schedule());
  *rows.mutable_tables() = head.tables();
  if (const StepRange steps = steps_in(head); goes_on_by_other_schedule(cut, steps, plan)) {
    const uint64_t next = tree::first_unsettled_step(cut, plan).value();
    *rows.mutable_offer()->mutable_schedule() =
        tree::to_wire(tree::continuing_with(cut, next, plan));
    rows.mutable_offer()->set_whole_end(plan.released() + steps.end() - next);
  }

  std::deque<HeardRing> rings;
  for (int place = 0; place < head.processes_size(); ++place) {
    const stored::Process& process = head.processes(place);
    const HeardProcess* heard = nodes.process_of(process.life().rank());
    if (!heard) return;
    wire::Rows::Batch& batch = *rows.add_batches();
    describe(process, batch);
    choose_rows(rings.emplace_back(segment, place, plan.schedule()), process, *heard, plan, batch);
    if (cut == plan.schedule() && !batch.has_ending())
      batch.set_recorded(std::max(batch.recorded(), process.recorded()));
  }
  tree::pack_rows(
      [&](uint32_t batch, StepRange steps, std::string& into) { rings[batch].read(steps, into); },
      rows);
  nodes.take_rows(std::move(rows));
}

bool reaches_past(const Schedule& cut, uint64_t end, const stored::Process& own) {
  const Mark mark = cut.mark_of(end);
  if (!cut.by_clock()) return mark.own_steps > own.own_steps();
  return own.has_base_ns() && mark.ns > own.end_ns() + own.base_ns();
}

bool is_outdone_by(const TileBuffer& copy, const stored::Process& process, const tree::Plan& plan) {
  if (!copy.ranks().contains(process.life().rank())) return false;
  const HeardProcess& heard = copy.lives().processes()[process.life().rank() - copy.ranks().first];
  const Schedule& cut = copy.lives().schedule();
  const uint64_t end = heard.end_of_rows();
  return heard.opened_unix_ns == process.life().incarnation() && end > copy.released() &&
         goes_on_by_other_schedule(cut, {copy.released(), end - copy.released()}, plan) &&
         reaches_past(cut, end, process);
}

bool is_outdone_by(const stored::Head& copy, const stored::Process& process,
                   const tree::Plan& plan) {
  const auto has_later_rows = [&](const stored::Process& heard) {
    return heard.life().rank() == process.life().rank() &&
           heard.life().incarnation() == process.life().incarnation() &&
           reaches_past(cut_of(copy), heard.own_steps(), process);
  };
  return copy.has_heard() && std::ranges::any_of(copy.processes(), has_later_rows) &&
         goes_on_by_other_schedule(cut_of(copy), steps_in(copy), plan);
}

}  // namespace laggard::salvage
