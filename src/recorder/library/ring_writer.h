// The recorder's side of a ring: appends pieces, and shares the room between those that steps end
// and those that the clock ends. One thread at a time.
#pragma once

#include <cstdint>
#include <span>

#include "recorder/library/layout.h"

namespace laggard {

class RingWriter {
 public:
  RingWriter(RingHeader* header, uint32_t step_bytes)
      : header_(header),
        pieces_(part_of<char>(header, header->shape.pieces_offset)),
        ring_bytes_(header->shape.ring_bytes),
        step_bytes_(step_bytes) {}

  RingHeader* header() const { return header_; }
  uint64_t head() const { return head_; }
  char* place_after(size_t bytes) const { return pieces_ + (head_ + bytes) % ring_bytes_; }
  char* next_place() const { return place_after(0); }
  uint64_t steps() const { return steps_; }
  // Whether the agent has any use for the step in progress.
  bool is_wanted() const { return steps_ >= header_->released.load(std::memory_order_relaxed); }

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

  // Fills in how `ns` is coded and appends the piece, unless the ring is full. Returns false, and
  // does nothing, if a value is negative or past kMaxStepNs.
  [[nodiscard]] bool append(PieceHeader piece, std::span<const int64_t> ns, bool for_tick);
  void count_step() { header_->steps.store(seal_steps(++steps_), std::memory_order_release); }
  // After either of those two was cut short. A piece counts if the agent can see it.
  void mend() {
    head_ = header_->head.load(std::memory_order_relaxed);
    header_->steps.store(seal_steps(steps_), std::memory_order_release);
  }
  void finish() { header_->finished.store(RingHeader::kFinished, std::memory_order_release); }

 private:
  uint64_t used() const { return head_ - header_->tail.load(std::memory_order_acquire); }
  uint64_t used_by_ticks() const;

  RingHeader* header_;
  char* pieces_;
  uint64_t ring_bytes_;
  uint64_t step_bytes_;
  uint64_t head_ = 0;
  uint64_t steps_ = 0;
  // As of the last piece.
  uint64_t used_ = 0;
  uint64_t used_by_ticks_ = 0;
};

}  // namespace laggard
