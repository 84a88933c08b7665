#include "recorder/library/ring_writer.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "recorder/library/tick_level.h"
#include "recorder/library/warm_up.h"

namespace laggard {
namespace {

static_assert(std::endian::native == std::endian::little, "pieces are little-endian");
static_assert(std::has_single_bit(uint64_t{kMaxStepNs} + 1), "append() checks values by bits");
static_assert(kMaxStepNs >> PieceHeader::kSparseShift == 0);

void write_values(const PieceHeader& piece, std::span<const int64_t> ns, char* place) {
  if (piece.coding == PieceHeader::kWide) {
    auto* values = reinterpret_cast<int64_t*>(place);
    for (size_t i = 0; i < ns.size(); ++i) store_in_loop(values[i], ns[i]);
  } else if (piece.coding == PieceHeader::kNarrow) {
    auto* values = reinterpret_cast<uint32_t*>(place);
    for (size_t i = 0; i < ns.size(); ++i) values[i] = static_cast<uint32_t>(ns[i]);
    if (ns.size() % 2 == 1) values[ns.size()] = 0;
  } else {
    auto* value = reinterpret_cast<uint64_t*>(place);
    for (size_t i = 0; i < ns.size(); ++i) {
      if (ns[i] != 0) *value++ = i << PieceHeader::kSparseShift | static_cast<uint64_t>(ns[i]);
    }
  }
}

}  // namespace

// The agent does not say what it freed, so take it that both kinds went in proportion.
LAGGARD_PUBLISHES uint64_t RingWriter::used_by_ticks() const {
  const uint64_t now_used = used();
  return now_used >= used_ ? used_by_ticks_ : used_by_ticks_ * now_used / used_;
}

// While the clock cuts, ends of steps are only kept for a way back to them.
LAGGARD_PUBLISHES bool RingWriter::has_room_for_step(size_t bytes, bool clock_cuts) const {
  return has_room(2 * bytes) &&
         used() + bytes <= used_by_ticks() + (clock_cuts ? step_bytes_ / 2 : step_bytes_);
}

LAGGARD_PUBLISHES bool RingWriter::has_room_for_tick(size_t bytes) const {
  return has_room(2 * bytes) && used_by_ticks() + 2 * bytes <= tick_room();
}

LAGGARD_PUBLISHES uint32_t RingWriter::tick_doublings(size_t bytes) const {
  const uint64_t parts =
      std::min(used_by_ticks() * 2 * kTickDoublings / usable_tick_bytes(tick_room(), bytes),
               2 * kTickDoublings);
  return static_cast<uint32_t>(parts < kTickDoublings ? 0 : parts - kTickDoublings + 1);
}

LAGGARD_PUBLISHES bool RingWriter::append(PieceHeader piece, std::span<const int64_t> ns,
                                          bool for_tick) {
  uint64_t bits = 0;
  for (const int64_t value : ns) bits |= static_cast<uint64_t>(value);
  if (bits > uint64_t{kMaxStepNs}) return false;

  const bool wide = bits > UINT32_MAX;
  piece.count = static_cast<uint16_t>(ns.size());
  piece.coding = wide ? PieceHeader::kWide : PieceHeader::kNarrow;
  if (piece.begins_step == 0 || piece.ends_step == 0) {  // A whole step is passed on as it lies.
    const size_t entered = ns.size() - static_cast<size_t>(std::ranges::count(ns, 0));
    if (wide || 2 * entered < ns.size()) {
      piece.count = static_cast<uint16_t>(entered);
      piece.coding = PieceHeader::kSparse;
    }
  }
  const size_t bytes = piece.bytes();
  if (!has_room(bytes)) return true;

  char* place = next_place();
  std::memcpy(place, &piece, sizeof piece);
  write_values(piece, ns, place + sizeof piece);
  const uint32_t checksum = seal_of(place, bytes, head_);
  std::memcpy(place, &checksum, sizeof checksum);

  used_by_ticks_ = used_by_ticks() + (for_tick ? bytes : 0);
  head_ += bytes;
  used_ = used();
  if (wide && !for_tick) header_->wide_end.store(head_, std::memory_order_relaxed);
  header_->head.store(head_, std::memory_order_release);
  return true;
}

}  // namespace laggard
