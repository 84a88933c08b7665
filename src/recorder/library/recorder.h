// One process's recorder: knows which regions are open, and counts its steps. One thread at a time.
//
// It lives inside its own ring file. Those pages are in place from the start, and unlike private
// memory they are not write-protected again when the program forks, so no call takes a page fault.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "recorder/library/options.h"
#include "recorder/library/piece_writer.h"
#include "recorder/library/ring_room.h"
#include "recorder/library/warm_up.h"

namespace laggard {

class Recorder {
 public:
  // Once, before the first recorder that must not enter the kernel.
  static void prepare_process(ClockSource clock);
  // `memory` has the ring_file_bytes of `shape`, all zero.
  static Recorder* create(void* memory, const RingShape& shape, const Options& options,
                          const Clock& clock, uint64_t clock_identity);

  // False in a forked child, which shares the parent's memory here and must leave it alone.
  bool is_ours() const { return forks_at_open_.load(std::memory_order_relaxed) == forks_; }
  // From now on it is not ours either, so no further call of a handle's reaches it.
  void retire() { forks_at_open_ = ~forks_; }
  bool is_retired() const { return forks_at_open_ == ~forks_; }

  RingHeader* ring() const { return pieces_.ring().header(); }
  int rank() const { return static_cast<int>(ring()->shape.rank); }
  int size() const { return static_cast<int>(ring()->shape.ranks); }
  OpenPiece& open_piece() { return open_; }
  RegionTable& regions() { return regions_; }
  // Before the program names another region or count, on the thread that does so.
  void make_room();
  // The same for the tool, as far as that takes no more memory.
  void use_taken_room();
  bool is_region(int number) const { return regions_.has(number) && !account(number).is_count(); }
  bool is_count(int number) const { return regions_.has(number) && account(number).is_count(); }
  int set(const char* name, const char* value);
  void turn_to_clock() {
    if (ring()->windows == Windows::kAuto) ring()->windows = Windows::kClock;
  }

  void begin(int region, bool lasting) {
    if (!is_region(region)) [[unlikely]]
      return;
    if (held_ticks_ != 0 && region != held_region_) [[unlikely]]
      held_ticks_ = 0;
    charge_until_now();
    enter(region, lasting);
  }

  void end(int region) {
    if (current() != region || open_.depth == 0 || too_deep_ != 0) [[unlikely]] {
      return end_other_than_innermost(region);
    }
    charge_until_now();
    --open_.depth;
  }

  // The same two, as of the last charge.
  void enter(int region, bool lasting) {
    const uint32_t depth = open_.depth;
    if (depth == OpenPiece::kMaxDepth) [[unlikely]] {
      ++too_deep_;
      account(region).was_begun_too_deep = true;
      return;
    }
    const int parent = depth == 0 ? Account::kNoOneParent : Account::kFirstParent + current();
    if (account(region).parent != parent) [[unlikely]]
      note_parent(region, parent);
    open_.stack[depth + 1] = {static_cast<uint16_t>(region), lasting};
    open_.depth = depth + 1;
    fresh_ = true;
  }
  void leave(int region) {
    if (current() != region || open_.depth == 0 || too_deep_ != 0) [[unlikely]] {
      return end_other_than_innermost(region);
    }
    --open_.depth;
  }

  ClockSource clock_source() const { return pieces_.clock_source(); }
  int64_t ticks() const { return pieces_.ticks(); }
  int innermost() const {
    return open_.depth > 0 || has_own_outside_ ? int{current()} : int{LAGGARD_OFF};
  }
  void set_outside(int region) {
    if (!is_region(region)) return;
    has_own_outside_ = false;
    switch_outside(LAGGARD_OFF, region, ticks());
    has_own_outside_ = true;
  }
  void switch_outside(int past, int next, int64_t now_ticks) {
    pieces_.charge(is_region(past) ? static_cast<uint16_t>(past) : current(),
                   std::max(now_ticks, open_.last_ticks));
    held_ticks_ = 0;
    if (!is_region(next) || has_own_outside_) return;
    open_.stack[0].region = static_cast<uint16_t>(next);
    fresh_ = true;
  }
  void leave_outside() {
    pieces_.charge(current(), ticks());
    if (!has_own_outside_) open_.stack[0].region = kNoRegion;
  }
  void lend(laggard_loan* loan) { pieces_.lend(loan); }
  void hold(int64_t ticks) {
    held_region_ = current();
    held_ticks_ = static_cast<uint16_t>(std::clamp<int64_t>(ticks, 0, UINT16_MAX));
  }

  int add(int region, int64_t ns) {
    return is_region(region) ? add_to(region, ns) : LAGGARD_INVALID;
  }
  int add_count(int count, int64_t n) {
    return is_count(count) ? add_to(count, n) : LAGGARD_INVALID;
  }
  int set_neighbours(int region, const int* ranks, int count);
  int set_count(int count, int64_t n);
  // Whether a count was set, which only the end of a step would have counted.
  bool has_levels_without_steps() const {
    return set_levels_ != 0 && pieces_.ring().steps() + summed_steps_ == 0;
  }
  uint64_t ended_steps() const { return pieces_.ring().steps() * sum_steps_ + summed_steps_; }
  void set_label(int64_t label);

  // Unless it is `within` them, a step's end closes the regions that are not lasting.
  void step(bool within);
  int step_with(std::span<const int64_t> ns);
  void skip();
  void finish();
  // Another thread that is to finish calls both, once this one can begin no further call.
  static void await_short_calls();
  void await_publication() const;

  bool has_room() {
    pieces_.ring().grow_if_allowed();
    return pieces_.ring().has_room(piece_bytes(regions_.size(), true)) ||
           ring()->forsaken.load(std::memory_order_relaxed) == RingHeader::kFinished;
  }

  // For a program that plays many processes, whose recorders have left the caches by their turns.
  // Each of these three reads only what the one before has fetched.
  void warm_up_self() const { warm_up(this, sizeof *this); }
  void warm_up_counters() const {
    warm_up(ring(), offsetof(RingHeader, level_heads));
    warm_up(&open_.depth, 1);
  }
  void warm_up_row(size_t rows_before) const {
    const size_t bytes = piece_bytes(regions_.size(), false);
    warm_up(pieces_.ring().place_after(rows_before * bytes), bytes);
  }

 private:
  Recorder(RingHeader* ring, const Options& options, const Clock& clock);

  Account& account(int region) const { return pieces_.account(static_cast<uint16_t>(region)); }
  uint16_t current() const { return open_.stack[open_.depth].region; }
  void charge_until_now() {
    const int64_t now_ticks = ticks();
    if (held_ticks_ != 0) [[unlikely]] {
      if (now_ticks - open_.last_ticks < held_ticks_) return;
      held_ticks_ = 0;
    }
    pieces_.charge_at_leisure(current(), now_ticks);
  }
  uint32_t wanted_growth() const;
  int add_to(int number, int64_t value);
  void count_levels();
  void forget_too_deep();
  void note_parent(int region, int parent);
  void end_other_than_innermost(int region);
  void close_forgotten_regions();
  void begin_step();

  static inline uint32_t forks_ = 0;

  OpenPiece& open_;
  RegionTable regions_;
  CountLevel* levels_;
  std::atomic<uint32_t> forks_at_open_ = forks_;
  uint32_t too_deep_ = 0;    // Open regions past kMaxDepth. They count as their parent.
  uint32_t set_levels_ = 0;  // A bit for each of `levels_` that is in use,
  uint32_t due_levels_ = 0;  // and for each that this step has yet to count.
  uint32_t new_levels_ = 0;  // Of those, the ones that were set in this step.
  bool fresh_ = false;       // A region was begun or a time added since the last step.
  Lack lack_ = Lack::kNone;  // Of one of the steps that are being summed.
  bool carried_ = false;     // A region was already running at the last row.
  bool has_own_outside_ = false;
  bool has_counted_ = false;  // A count was added since the last row.
  uint16_t held_ticks_ = 0;
  uint16_t held_region_ = 0;
  uint32_t first_step_bytes_;  // As growth_for() takes it.
  uint32_t most_growth_;
  uint32_t taken_growth_;  // The file has memory for so much.
  uint32_t sum_steps_;
  uint32_t summed_steps_ = 0;
  int64_t label_ = 0;
  int64_t row_label_ = 0;  // That of the first of the summed steps.
  PieceWriter pieces_;
};

}  // namespace laggard
