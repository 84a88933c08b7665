#include "recorder/library/ring_writer.h"

#include <algorithm>
#include <cstring>

#include "recorder/library/tick_level.h"
#include "recorder/library/warm_up.h"

namespace laggard {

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

LAGGARD_PUBLISHES void RingWriter::commit(const PieceHeader& piece, bool is_wide, bool for_tick) {
  const size_t bytes = piece.bytes();
  char* const place = next_place();
  std::memcpy(place, &piece, sizeof piece);
  const uint32_t checksum = seal_of(place, bytes, head_);
  std::memcpy(place, &checksum, sizeof checksum);

  used_by_ticks_ = used_by_ticks() + (for_tick ? bytes : 0);
  head_ += bytes;
  used_ = used();
  if (is_wide && !for_tick) header_->wide_end.store(head_, std::memory_order_relaxed);
  header_->head.store(head_, std::memory_order_release);
}

}  // namespace laggard
