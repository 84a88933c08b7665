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

void RingWriter::grow() {
  const uint64_t offset = next_place() - pieces_;
  const uint32_t bytes = allowed_growth();
  // Only a stray write allows another amount.
  if (used() > offset || bytes > most_growth(header_->shape) || bytes % RingGrowth::kUnit != 0)
    return;
  const uint64_t ring_bytes = uint64_t{header_->shape.ring_bytes} + bytes;
  const auto shift = static_cast<uint32_t>((offset + ring_bytes - head_ % ring_bytes) % ring_bytes);
  header_->growth.store(RingGrowth{bytes, shift}.sealed(), std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  complete_growth();
}

void RingWriter::complete_growth() {
  const uint64_t word = header_->growth.load(std::memory_order_relaxed);
  const RingGrowth growth = RingGrowth::from(word);
  if (growth.sealed() != word || growth.bytes <= growth_.bytes) return;
  ring_bytes_ = header_->shape.ring_bytes + growth.bytes;
  step_bytes_ = header_->step_bytes + growth.step_bytes(header_->windows != Windows::kSteps);
  growth_.shift = growth.shift;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  growth_.bytes = growth.bytes;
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
