#include "recorder/row_cutter.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

namespace laggard {
namespace {

bool lies_before(const PieceHeader& piece, Mark mark) {
  return piece.step < mark.own_steps || (piece.end_ns <= mark.ns && piece.begin_ns < mark.ns);
}

// Why a piece that was busy across a mark spoils the ticks on both sides, if it does. It counts in
// the first of them, so that tick ends late for this process.
Lack lack_at(int64_t mark_ns, const PieceHeader& piece, int64_t tick_ns) {
  // A value may be 2% off, and a tick has two ends.
  const int64_t tolerance_ns = std::max(kTicksAgreeNs, tick_ns / 100);
  const int64_t busy_until_ns = piece.end_ns - piece.still_ns;
  if (piece.begin_ns >= mark_ns || busy_until_ns - tolerance_ns <= mark_ns) return Lack::kNone;
  const bool is_too_long = busy_until_ns - piece.begin_ns > tick_ns + tolerance_ns;
  return piece.is_overdue || is_too_long ? Lack::kDropped : Lack::kClocksApart;
}

void append_row(const RowHeader& row, const void* values, std::string& rows) {
  rows.append(reinterpret_cast<const char*>(&row), sizeof row);
  rows.append(static_cast<const char*>(values), row.row_bytes() - sizeof row);
}

// One row in the making.
class Sum {
 public:
  Sum(uint64_t step, size_t regions) : regions_(regions) { row.step = step; }

  void lacks(Lack lack) { row.lack = std::max(row.lack, lack); }

  void add(const Piece& piece) {
    if (!make_room(piece.regions())) return;
    piece.add_to({ns_.data(), row.regions});
    row.unbalanced += piece.header.unbalanced;
  }

  // Time in no region is in none of the table.
  void add(uint16_t region, int64_t ns) {
    if (region < regions_ && ns != 0 && make_room(region + 1)) ns_[region] += ns;
  }

  void append_to(std::string& rows) {
    const std::span<int64_t> ns(ns_.data(), row.regions);
    uint64_t bits = 0;
    for (const int64_t value : ns) bits |= static_cast<uint64_t>(value);
    if (bits > uint64_t{INT64_MAX} && row.lack == Lack::kNone) lacks(Lack::kDropped);
    // Only the leaf knows which values are counts, whose excess need not cost the row.
    if (bits > uint64_t{kMaxStepNs}) {
      for (int64_t& value : ns) value = std::min(value, kMaxStepNs + 1);
    }
    if (row.lack == Lack::kDropped) return;
    if (row.lack != Lack::kNone) {
      row.regions = row.value_bytes = 0;
      return append_row(row, ns.data(), rows);
    }
    row.value_bytes = bits > UINT32_MAX ? sizeof(int64_t) : sizeof(uint32_t);
    if (bits > UINT32_MAX) return append_row(row, ns.data(), rows);
    std::array<uint32_t, kMaxRowValues + 1>
        narrow;  // NOLINT(*-member-init): filled as far as used.
    *std::ranges::copy(ns, narrow.begin()).out = 0;
    append_row(row, narrow.data(), rows);
  }

  RowHeader row{};

 private:
  bool make_room(size_t regions) {
    if (regions > regions_) {
      lacks(Lack::kDamaged);
      return false;
    }
    for (; row.regions < regions; ++row.regions) ns_[row.regions] = 0;
    return true;
  }

  size_t regions_;
  std::array<int64_t, kMaxRowValues> ns_;
};

}  // namespace

void RowCutter::seek(Mark mark) {
  if (mark.own_steps < passed_.own_steps || mark.ns < passed_.ns) position_ = pieces_.tail();
  position_ = std::max(position_, pieces_.tail());
  if (const Bookmark near = bookmark_for(mark.own_steps); near.own_step <= mark.own_steps) {
    position_ = std::max(position_, near.position);
  }
  passed_ = mark;
  for (auto piece = pieces_.at(position_);
       piece && lies_before(piece->header, mark) && piece->end_position != UINT64_MAX;
       piece = pieces_.at(position_)) {
    previous_position_ = std::exchange(position_, piece->end_position);
  }
}

bool RowCutter::was_freed(Mark begin) {
  const bool is_timed = begin.ns != INT64_MIN;
  if (!is_timed && pieces_.tail() == 0) return false;
  const std::optional<Piece> oldest = pieces_.at(pieces_.tail());
  if (!oldest) return is_timed && pieces_.finished() && pieces_.start().ns > begin.ns;
  const PieceHeader& header = oldest->header;
  const bool follows_saved_steps =
      header.step < begin.own_steps || (header.step == begin.own_steps && header.begins_step);
  return header.begin_ns > begin.ns && !follows_saved_steps && !oldest->after_damage;
}

void RowCutter::pass_step(uint64_t end_position) {
  last_step_bytes_ = end_position - std::exchange(position_, end_position);
  const uint64_t next = ++passed_.own_steps;
  if (next % kBookmarkSteps == 0) bookmark_for(next) = {next, end_position};
}

void RowCutter::cut_step(uint64_t step, uint64_t own_step, size_t regions, std::string& rows) {
  // Steps are mostly read in order, and then the pieces need not be checked twice.
  if (const Mark begin{own_step, INT64_MIN}; passed_ != begin || position_ < pieces_.tail())
    seek(begin);
  if (!pass_on_whole_step(step, regions, rows)) add_up_step(step, regions, rows);
}

bool RowCutter::pass_on_whole_step(uint64_t step, size_t regions, std::string& rows) {
  const PieceHeader* const piece = pieces_.copy_of(position_);
  if (piece == nullptr || piece->step != passed_.own_steps || !piece->begins_step ||
      !piece->ends_step || piece->coding != PieceHeader::kNarrow || piece->lack != Lack::kNone ||
      piece->count > regions) {
    return false;
  }
  pass_step(position_ + piece->bytes());
  const RowHeader row = {.step = step,
                         .label = piece->label,
                         .end_unix_ns = piece->end_unix_ns,
                         .wall_ns = piece->end_ns - piece->begin_ns,
                         .regions = piece->count,
                         .value_bytes = sizeof(uint32_t),
                         .lack = Lack::kNone,
                         .unbalanced = piece->unbalanced};
  append_row(row, piece + 1, rows);
  return true;
}

void RowCutter::add_up_step(uint64_t step, size_t regions, std::string& rows) {
  const uint64_t own_step = passed_.own_steps;
  Sum sum(step, regions);
  bool begun = false;
  for (uint64_t position = position_;;) {
    const std::optional<Piece> piece = pieces_.at(position);
    if (!piece || piece->header.step > own_step || piece->end_position == UINT64_MAX) {
      const bool damaged = piece ? piece->after_damage : pieces_.ends_in_damage(position);
      sum.lacks(damaged ? Lack::kDamaged : Lack::kDropped);
      break;
    }
    const PieceHeader& header = piece->header;
    position = piece->end_position;
    if (header.step < own_step) continue;
    if (!header.begins_step && (!begun || piece->after_damage)) {
      sum.lacks(piece->after_damage ? Lack::kDamaged : Lack::kDropped);
    }
    begun = true;
    sum.lacks(header.lack);
    sum.row.label = header.label;
    sum.row.end_unix_ns = header.end_unix_ns;
    sum.row.wall_ns += header.end_ns - header.begin_ns;
    if (!header.ends_step) {
      sum.add(*piece);
      continue;
    }
    pass_step(position);
    sum.add(*piece);
    break;
  }
  sum.append_to(rows);
}

// The busy part of a piece goes to the span in which it begins. Its still part is split exactly.
void RowCutter::cut_span(uint64_t step, Mark begin, Mark end, int64_t tick_ns, size_t regions,
                         std::string& rows) {
  seek(begin);
  Sum sum(step, regions);
  const PieceStart& start = pieces_.start();
  sum.row.label = static_cast<int64_t>(begin.own_steps);
  int64_t reached_ns = std::max(begin.ns, start.opened_ns);
  bool goes_on = !pieces_.has_ended();
  if (end.ns > start.opened_ns && was_freed(begin)) sum.lacks(Lack::kDropped);
  for (uint64_t position = position_;;) {
    const std::optional<Piece> piece = position == UINT64_MAX ? std::nullopt : pieces_.at(position);
    if (!piece) {
      if (pieces_.ends_in_damage(position)) sum.lacks(Lack::kDamaged);
      break;
    }
    const PieceHeader& header = piece->header;
    position = piece->end_position;
    if (lies_before(header, begin)) continue;
    const bool is_first = header.begin_ns <= std::max(begin.ns, start.opened_ns) ||
                          (header.step == begin.own_steps && header.begins_step);
    if (piece->after_damage && !is_first && end.ns > start.opened_ns) sum.lacks(Lack::kDamaged);
    goes_on = true;
    if (header.begin_ns >= end.ns || header.step >= end.own_steps) break;

    const int64_t still_from_ns = header.end_ns - header.still_ns;
    for (const int64_t mark_ns : {begin.ns, end.ns}) sum.lacks(lack_at(mark_ns, header, tick_ns));
    sum.lacks(header.lack);
    if (piece->unknown.overlaps(begin.ns, end.ns)) sum.lacks(Lack::kUnfinished);
    if (header.begin_ns >= begin.ns) {
      sum.add(*piece);
      sum.add(header.still_region, -header.still_ns);
    }
    reached_ns = std::min(header.end_ns, end.ns);
    sum.add(header.still_region,
            std::max<int64_t>(reached_ns - std::max(still_from_ns, begin.ns), 0));
    sum.row.wall_ns += reached_ns - std::max(header.begin_ns, begin.ns);
    sum.row.label = static_cast<int64_t>(header.step);
    if (header.end_ns >= end.ns) break;
    goes_on = !pieces_.has_ended();
  }
  // A tick has its full length even where it comes before the process's start.
  const bool is_whole_tick = goes_on && end.ns != INT64_MAX;
  if (is_whole_tick && begin.ns == end.ns - tick_ns) sum.row.wall_ns = tick_ns;
  sum.row.end_unix_ns = start.unix_ns + ((is_whole_tick ? end.ns : reached_ns) - start.ns);
  sum.append_to(rows);
}

std::vector<int64_t> RowCutter::time_after(Mark begin) {
  const auto reading = std::pair(position_, passed_);
  seek(begin);
  std::vector<int64_t> ns;
  for (uint64_t position = position_; position != UINT64_MAX;) {
    const std::optional<Piece> piece = pieces_.at(position);
    if (!piece) break;
    const PieceHeader& header = piece->header;
    position = piece->end_position;
    if (lies_before(header, begin)) continue;
    ns.resize(std::max(ns.size(), piece->regions()));
    if (header.begin_ns >= begin.ns) {
      piece->add_to(ns);
    } else if (header.still_region < piece->regions()) {
      ns[header.still_region] += std::min(header.still_ns, header.end_ns - begin.ns);
    }
  }
  std::tie(position_, passed_) = reading;
  while (!ns.empty() && ns.back() == 0) ns.pop_back();
  return ns;
}

bool RowCutter::lacks_start_of(uint64_t own_step) {
  const auto reading = std::pair(position_, passed_);
  seek({own_step, INT64_MIN});
  const std::optional<Piece> piece = pieces_.at(position_);
  std::tie(position_, passed_) = reading;
  return piece && piece->header.step == own_step ? !piece->header.begins_step
                                                 : pieces_.ends_within_step();
}

bool RowCutter::ends_in_span_before(Mark begin, int64_t tick_ns) {
  const auto reading = std::pair(position_, passed_);
  seek(begin);
  std::optional<Piece> piece = pieces_.at(position_);
  std::tie(position_, passed_) = reading;
  if (!piece || piece->header.begin_ns >= begin.ns || piece->header.still_ns > 0 ||
      lack_at(begin.ns, piece->header, tick_ns) != Lack::kNone)
    return false;
  return piece->header.end_ns >= pieces_.start().ns && time_after(begin).empty();
}

void RowCutter::release(Mark mark) {
  const auto reading = std::pair(position_, passed_);
  seek(mark);
  // A clock that was put forward leaves a hole between two pieces, which is not freed time.
  const std::optional<Piece> next = pieces_.at(position_);
  const int64_t next_ns = next ? next->header.begin_ns : pieces_.start().ns;
  const bool keeps_last = mark.ns != INT64_MIN && next_ns > mark.ns;
  if (keeps_last) {
    position_ = pieces_.tail();
    previous_position_ = position_;
    seek(mark);
  }
  pieces_.free_up_to(keeps_last ? previous_position_ : position_);
  if (reading.first > position_) std::tie(position_, passed_) = reading;
}

int64_t RowCutter::unreleased_ns() {
  const std::optional<Piece> oldest = pieces_.at(pieces_.tail());
  return oldest ? oldest->header.begin_ns : pieces_.start().ns;
}

}  // namespace laggard
