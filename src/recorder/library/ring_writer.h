// The recorder's side of a ring: appends pieces, and shares the room between those that steps end
// and those that the clock ends. One thread at a time.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "recorder/library/layout.h"
#include "recorder/library/warm_up.h"

namespace laggard {

class RingWriter {
 public:
  explicit RingWriter(RingHeader* header)
      : header_(header),
        pieces_(part_of<char>(header, header->shape.pieces_offset)),
        ring_bytes_(header->shape.ring_bytes),
        step_bytes_(header->step_bytes) {}

  RingHeader* header() const { return header_; }
  uint64_t head() const { return head_; }
  char* place_after(size_t bytes) const {
    return pieces_ + (head_ + bytes + growth_.shift) % ring_bytes_;
  }
  char* next_place() const { return place_after(0); }
  uint64_t steps() const { return steps_; }
  // Whether the agent has any use for the step in progress.
  bool is_wanted() const { return steps_ >= header_->released.load(std::memory_order_relaxed); }

  // Any thread that names regions: the file has memory for so much growth.
  uint32_t allowed_growth() const { return allowed_growth_.load(std::memory_order_acquire); }
  void allow_growth(uint32_t bytes) { allowed_growth_.store(bytes, std::memory_order_release); }
  void grow_if_allowed() {
    if (allowed_growth() > growth_.bytes) [[unlikely]]
      grow();
  }

  // Whether any piece before `position` is unreleased.
  bool holds_any_before(uint64_t position) const { return head_ - position < used(); }

  bool has_room(size_t bytes) const {
    return used() <= ring_bytes_ && bytes <= ring_bytes_ - used();
  }
  // These two leave room for one more piece, which is the process's last.
  bool has_room_for_step(size_t bytes, bool clock_cuts) const;
  bool has_room_for_tick(size_t bytes) const;
  // How often to double the ticks, so that their room lasts through any outage.
  uint32_t tick_doublings(size_t bytes) const;
  uint64_t tick_room() const { return ring_bytes_ - step_bytes_; }

  // Fills in how the values of so many regions are coded, and appends the piece unless the ring is
  // full. Returns false, and does nothing, if a value is negative or past kMaxStepNs. With
  // `may_pass_limit` it may be twice that, and the leaf finds out whether it is a count.
  // `for_each_value(take)` calls `take(region, value)` in order for `given` of them, with the last.
  // The others are zero. If it returns false, so does this.
  template <typename ForEachValue>
  [[nodiscard, gnu::always_inline]] bool append(PieceHeader piece, size_t regions, size_t given,
                                                ForEachValue for_each_value, bool for_tick,
                                                bool may_pass_limit = false);
  void count_step() { header_->steps.store(seal_steps(++steps_), std::memory_order_release); }
  // After either of those two was cut short. A piece counts if the agent can see it.
  void mend() {
    head_ = header_->head.load(std::memory_order_relaxed);
    header_->steps.store(seal_steps(steps_), std::memory_order_release);
  }
  // After grow() was cut short. The ring has grown if the agent can see that.
  void complete_growth();
  void finish() { header_->finished.store(RingHeader::kFinished, std::memory_order_release); }

 private:
  uint64_t used() const { return head_ - header_->tail.load(std::memory_order_acquire); }
  uint64_t used_by_ticks() const;
  void grow();
  // Its values are in their place already.
  void commit(const PieceHeader& piece, bool is_wide, bool for_tick);

  RingHeader* header_;
  char* pieces_;
  uint32_t ring_bytes_;  // With the growth, as is the next.
  uint32_t step_bytes_;
  RingGrowth growth_;
  std::atomic<uint32_t> allowed_growth_ = 0;
  uint64_t head_ = 0;
  uint64_t steps_ = 0;
  // As of the last piece.
  uint64_t used_ = 0;
  uint64_t used_by_ticks_ = 0;
};

template <typename ForEachValue>
inline bool RingWriter::append(PieceHeader piece, size_t regions, size_t given,
                               ForEachValue for_each_value, bool for_tick, bool may_pass_limit) {
  static_assert(std::endian::native == std::endian::little, "pieces are little-endian");
  static_assert(std::has_single_bit(uint64_t{kMaxStepNs} + 1), "values are checked by their bits");
  static_assert(2 * kMaxStepNs >> PieceHeader::kSparseShift == 0);
  uint64_t bits = 0;
  size_t entered = 0;
  size_t large = 0;
  // A whole step keeps its last value, so that the regions before it are in the trace even if zero.
  const bool is_whole_step = piece.begins_step && piece.ends_step;
  const size_t kept = is_whole_step ? regions - 1 : regions;
  // Most pieces are narrow, so the first pass writes one. With a second, a step of 1,024 regions
  // would take over 10 microseconds.
  char* const place = next_place() + sizeof piece;
  auto* const narrow = reinterpret_cast<uint32_t*>(place);
  const bool may_be_narrow = 2 * given >= regions && has_room(piece_bytes(regions, false));
  if (may_be_narrow && regions > kNearRegions)
    std::fill(narrow + kNearRegions, narrow + regions, 0);
  const bool is_sound = for_each_value([&](size_t region, int64_t value) {
    bits |= static_cast<uint64_t>(value);
    entered += value != 0 || region == kept ? 1 : 0;
    large += value > UINT32_MAX ? 1 : 0;
    if (may_be_narrow) narrow[region] = static_cast<uint32_t>(value);
  });
  if (!is_sound || bits >> (may_pass_limit ? 1 : 0) > uint64_t{kMaxStepNs}) return false;

  const bool is_wide = bits > UINT32_MAX;
  const bool is_sent_as_it_lies = is_whole_step && regions <= kNearRegions;
  const bool is_sparse = !is_sent_as_it_lies && (is_wide || 2 * entered < regions);
  piece.count = static_cast<uint16_t>(is_sparse ? entered : regions);
  piece.coding = is_sparse ? PieceHeader::kSparse
                 : is_wide ? PieceHeader::kWide
                           : PieceHeader::kNarrow;
  // One large count must not double every row.
  if (is_wide && may_be_narrow && (regions + 1) / 2 + large < piece.count) {
    piece.count = static_cast<uint16_t>(regions);
    piece.coding = PieceHeader::kPatched;
    piece.patches = large;
  }
  if (!has_room(piece.bytes())) return true;

  if (piece.is_narrow()) {
    if (!may_be_narrow) return true;  // The room has only just been freed.
    if (regions % 2 == 1) narrow[regions] = 0;
  }
  auto* const values = reinterpret_cast<int64_t*>(place);
  size_t written = 0;
  if (piece.coding == PieceHeader::kPatched) {
    for_each_value([&](size_t region, int64_t value) {
      const auto mark = static_cast<int64_t>(region << PieceHeader::kSparseShift);
      if (value > UINT32_MAX && written < large)
        values[(regions + 1) / 2 + written++] = mark | (value >> 32 << 32);
    });
  } else if (!piece.is_narrow()) {
    for_each_value([&](size_t region, int64_t value) {
      const auto mark = static_cast<int64_t>(is_sparse ? region << PieceHeader::kSparseShift : 0);
      if ((!is_sparse || value != 0 || region == kept) && written < piece.count)
        store_in_loop(values[written++], mark | value);
    });
  }
  commit(piece, is_wide, for_tick);
  return true;
}

}  // namespace laggard
