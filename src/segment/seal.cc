#include "segment/seal.h"

#include <algorithm>
#include <utility>

#include "format/process_facts.h"
#include "segment/layout.h"
#include "segment/possible_times.h"

namespace laggard::segment {
namespace {

template <typename Part>
std::string_view bytes_of(const Part& part) {
  return {reinterpret_cast<const char*>(&part), sizeof part};
}

stored::Piece to_stored(const LoosePiece& loose) {
  stored::Piece piece;
  piece.set_step(loose.step);
  piece.set_label(loose.label);
  piece.set_end_unix_ns(loose.end_unix_ns);
  piece.set_begin_ns(loose.begin_ns);
  piece.set_length_ns(loose.end_ns - loose.begin_ns);
  piece.set_still_ns(loose.still_ns);
  if (loose.still_region != kNoRegion) piece.set_still_region(loose.still_region);
  piece.set_lack(static_cast<uint32_t>(loose.lack));
  piece.set_begins_step(loose.begins_step);
  piece.set_ends_step(loose.ends_step);
  piece.set_is_overdue(loose.is_overdue);
  piece.set_tick_level(loose.tick_level);
  piece.mutable_ns()->Add(loose.ns.begin(), loose.ns.end());
  piece.set_unbalanced(loose.unbalanced);
  piece.set_after_damage(loose.after_damage);
  piece.set_is_too_fast(loose.is_too_fast);
  if (loose.unknown_first_ns <= loose.unknown_last_ns) {
    piece.set_unknown_first_ns(loose.unknown_first_ns);
    piece.set_unknown_last_ns(loose.unknown_last_ns);
  }
  return piece;
}

stored::Pace to_stored(const Pace& own, int64_t base_ns) {
  stored::Pace pace;
  pace.set_windows(static_cast<uint32_t>(own.windows));
  if (own.windows == Windows::kSteps) return pace;
  pace.set_first_step_patience_ns(own.first_step_patience_ns);
  pace.set_has_waits(own.has_waits);
  pace.set_entered(own.entered);
  pace.set_drift_ns(own.drift_ns);
  pace.set_last_step_end_ns(own.last_step_end_ns - base_ns);
  pace.set_last_call_ns(own.last_call_ns - base_ns);
  pace.set_known_ns(own.known_ns - base_ns);
  pace.set_steps(own.steps);
  pace.set_usual_step_ns(own.lengths.usual_ns);
  pace.set_longest_step_ns(own.lengths.longest_ns);
  pace.set_quickest_step_ns(own.lengths.quickest_ns);
  pace.set_longest_still_ns(own.longest_still_ns);
  return pace;
}

// A reader works out the end's mark and the tail, which depend on the clock and the schedule.
format::Life life_of(const RingStatus& status) {
  format::Life life;
  life.set_rank(status.rank);
  life.set_incarnation(status.opened_unix_ns);
  life.set_group(std::string(status.group));
  life.set_state(static_cast<uint32_t>(status.state));
  if (status.open_region >= 0) life.set_region(status.open_region);
  if (status.ending) {
    *life.mutable_end() =
        format::to_message(LifeEnd{.lived_ns = status.ending->lived_ns,
                                   .doubt_ns = status.ending->doubt_ns,
                                   .in_mpi_finalize = status.ending->in_mpi_finalize});
  }
  return life;
}

stored::Process::Freed freed_from(const Unsaved& unsaved, bool has_clock) {
  stored::Process::Freed freed;
  freed.set_own_steps(unsaved.released_steps);
  const LoosePiece* const oldest = unsaved.pieces.empty() ? nullptr : &unsaved.pieces.front();
  if (!has_clock || !unsaved.has_freed || (oldest && oldest->after_damage)) return freed;
  freed.set_ns((oldest ? oldest->begin_ns : unsaved.end_ns) + unsaved.base_ns.value_or(0));
  // Ticks free the pieces of steps that were never counted.
  if (oldest)
    freed.set_own_steps(std::max(freed.own_steps(), oldest->step + (oldest->begins_step ? 0 : 1)));
  return freed;
}

void describe(const Unsaved& unsaved, bool has_clock, stored::Process& process) {
  if (unsaved.base_ns) process.set_base_ns(*unsaved.base_ns);
  process.set_opened_ns(unsaved.opened_ns);
  process.set_end_ns(unsaved.end_ns);
  process.set_end_unix_ns(unsaved.end_unix_ns);
  process.set_own_steps(unsaved.own_steps);
  process.set_ends_in_damage(unsaved.ends_in_damage);
  process.set_ends_within_step(unsaved.ends_within_step);
  if (const auto& ns = unsaved.merged_after_last_step)
    process.mutable_merged_after_last_step()->mutable_ns()->Assign(ns->begin(), ns->end());
  process.set_has_freed_pieces(unsaved.has_freed);
  if (unsaved.has_freed || unsaved.released_steps > 0)
    *process.mutable_freed() = freed_from(unsaved, has_clock);
}

std::string framed(const stored::Head& head, std::string pieces) {
  const std::string bytes = head.SerializeAsString();
  Frame frame{
      {}, head.has_heard() ? kHeardVersion : kVersion, bytes.size(), format::checksum(bytes)};
  kMagic.copy(frame.magic, sizeof frame.magic);
  pieces.insert(0, std::string(bytes_of(frame)) + bytes).append(bytes).append(bytes_of(frame));
  return pieces;
}

// `head` lists the processes of `segment` from the place `first` on.
std::string framed_with_pieces(const stored::Head& head, const Segment& segment, size_t first) {
  std::string pieces;
  for (size_t place = first; const stored::Process& process : head.processes())
    pieces += segment.read_pieces(place++, 0, process.piece_bytes());
  return framed(head, std::move(pieces));
}

}  // namespace

void Sealer::add(Ring& ring) {
  const RingStatus status = ring.status();
  head_.set_ranks(status.ranks);
  stored::Process& process = *head_.add_processes();
  *process.mutable_life() = life_of(status);
  const auto [table, is_new] = table_places_.emplace(status.regions, head_.tables_size());
  if (is_new) head_.add_tables(table->first);
  process.set_table(table->second);
  process.set_origin(status.origin);
  process.set_executable(std::string(status.executable));
  process.set_unreadable(static_cast<uint32_t>(status.unreadable));
  process.set_capacity_rows(status.capacity_rows);
  process.set_patient(status.patient);
  process.set_open_for_ns(status.open_for_ns);
  process.set_clock_error_ms(status.clock_error_ms);
  const Unsaved unsaved = ring.unsaved();
  *process.mutable_pace() = to_stored(status.pace, unsaved.base_ns.value_or(0));
  describe(unsaved, status.pace.windows != Windows::kSteps, process);
  limit_to_possible(process);
  for (const RegionCalls& region : ring.calls()) {
    process.add_calls(region.count);
    process.add_shortest_call_ns(region.shortest_ns);
  }
  process.set_traffic(ring.traffic());

  const size_t first = pieces_.size();
  for (const LoosePiece& loose : unsaved.pieces) {
    const std::string piece = to_stored(loose).SerializeAsString();
    const PieceFrame frame{checksum_of_piece(piece, pieces_.size() - first),
                           static_cast<uint32_t>(piece.size())};
    pieces_.append(bytes_of(frame)).append(piece);
  }
  process.set_piece_bytes(pieces_.size() - first);
  process.set_piece_checksum(format::checksum(std::string_view(pieces_).substr(first)));
}

std::string Sealer::seal() {
  std::string segment = framed(head_, std::exchange(pieces_, {}));
  head_.clear_tables();
  head_.clear_processes();
  table_places_.clear();
  return segment;
}

std::string with_origin(const Segment& segment, const Origin& origin) {
  stored::Head head = segment.head();
  *head.mutable_origin() = origin;
  return framed_with_pieces(head, segment, 0);
}

std::string part_of(const Segment& segment, int first, int count) {
  stored::Head head = segment.head();
  auto& processes = *head.mutable_processes();
  processes.DeleteSubrange(first + count, processes.size() - first - count);
  processes.DeleteSubrange(0, first);
  return framed_with_pieces(head, segment, first);
}

}  // namespace laggard::segment
