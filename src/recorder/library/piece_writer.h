// Adds up a process's time in the open piece, and publishes that at the ends of steps and ticks.
// It never waits for room: it makes pieces longer instead. One thread at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

#include "laggard/tool.h"
#include "recorder/library/clock_forecast.h"
#include "recorder/library/region_table.h"
#include "recorder/library/ring_writer.h"
#include "recorder/library/step_meter.h"

namespace laggard {

class PieceWriter {
 public:
  // The ring's header must be set up. `label` is that of the step in progress, at any time.
  PieceWriter(RingHeader* ring, const RegionTable& regions, const Clock& clock,
              const int64_t& label, bool rounds_times);

  const RingWriter& ring() const { return ring_; }
  RingWriter& ring() { return ring_; }
  ClockSource clock_source() const { return clock_.source(); }
  int64_t ticks() const { return clock_.ticks(); }

  // Gives `region` the time since the last charge.
  void charge(uint16_t region, int64_t now_ticks) {
    if (now_ticks >= deadline_ticks_) [[unlikely]]
      return end_tick(book_still(region, now_ticks));
    book(region, now_ticks);
  }
  // The same for a call that does little else, and so has the time to read the clock.
  void charge_at_leisure(uint16_t region, int64_t now_ticks) {
    if (now_ticks >= chore_ticks_) [[unlikely]]
      return charge_with_chore(region, now_ticks);
    book(region, now_ticks);
  }

  // See laggard_lend.
  void lend(laggard_loan* loan) {
    laggard_loan* const old = std::exchange(loan_, loan);
    if (old == nullptr) return;
    old->key = 0;
    if (old->until_ticks > open_.last_ticks) book_own(old->region, old->until_ticks);
  }

  Account& account(uint16_t region) const { return accounts_[account_of(region)]; }

  bool can_add(uint16_t region, int64_t ns) const {
    const Account& own = account(region);
    const uint64_t earlier = own.is_count() ? counted_before_[own.count_place()] : added_before_ns_;
    const int64_t before_ns = earlier <= kMaxStepNs ? earlier : 0;  // Or stray.
    return ns >= 0 && ns <= kMaxStepNs - before_ns - own.added_ns;
  }
  // To the tick of this moment. The process is in the region `current`.
  void add_now(uint16_t region, int64_t ns, uint16_t current);
  // To the open piece, for a caller that ends it at once.
  void add(uint16_t region, int64_t ns) {
    Account& own = open_account(region);
    const int64_t sum_ns = own.added_ns += ns;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    open_.added_ns += ns;
    if (own.is_count()) {
      has_counted_ = true;
    } else {
      most_added_ns_ = std::max<uint64_t>(most_added_ns_, sum_ns);
    }
  }
  void count_unbalanced(uint32_t calls) { unbalanced_ += calls; }
  bool has_unbalanced() const { return unbalanced_ != 0; }

  // These two first charge `region`.
  void end_step(uint16_t region, Lack lack);
  void finish(uint16_t region, bool ends_step, Lack lack);
  // Before the finish, which a signal's handler may bring in the middle of any call. Returns
  // whether that call has now ended a step.
  bool complete_last_call(uint16_t region);
  // May be asked on another thread.
  bool is_publishing() const {
    return underway_.stage.load(std::memory_order_acquire) != Stage::kNone;
  }
  // Makes a whole step of `ns`, unless a value is out of range. The open piece must be empty.
  [[nodiscard]] bool hand_in(std::span<const int64_t> ns);

 private:
  // The time since the last call, which all went to one region.
  struct Still {
    uint16_t region;
    int64_t ticks;
  };
  enum class Reason : uint8_t { kTick, kStep, kLastStep, kFinish };
  enum class Stage : uint8_t { kNone, kAppending, kAppended };

  // What complete_last_call() needs of a publication.
  struct Underway {
    std::atomic<Stage> stage = Stage::kNone;
    bool ends_step = false;
    uint16_t still_region = kNoRegion;
    uint64_t head = 0;
    uint64_t steps = 0;
    int64_t end_ns = 0;
  };

  void reach(Stage stage) {
    underway_.stage.store(stage, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  // For a change.
  Account& open_account(uint16_t region) {
    if (account_of(region) > kNearRegions) [[unlikely]] {
      far_marks_[region / 64] |= uint64_t{1} << region % 64;
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }
    return account(region);
  }
  // Calls `visit(region, account)` in order, for those of the first `regions` that may have
  // changed.
  template <typename Visit>
  [[gnu::always_inline]] void for_each_open(size_t regions, Visit visit) const {
    Account* const accounts = accounts_ + account_of(0);
    for (size_t region = 0; region < std::min<size_t>(regions, kNearRegions); ++region)
      visit(region, accounts[region]);
    for (size_t first = kNearRegions; first < regions; first += 64) {
      for (uint64_t marks = far_marks_[first / 64]; marks != 0; marks &= marks - 1) {
        if (const size_t region = first + std::countr_zero(marks); region < regions)
          visit(region, accounts[region]);
      }
    }
  }
  // Wraps around, since a stray write may have left any values.
  int64_t open_sum(int64_t Account::*field) const;

  int64_t book(uint16_t region, int64_t now_ticks) {
    if (loan_ != nullptr) [[unlikely]]
      lend(nullptr);
    return book_own(region, now_ticks);
  }
  // For a call that may go on to publish.
  Still book_still(uint16_t region, int64_t now_ticks) {
    underway_.still_region = region;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return {region, book(region, now_ticks)};
  }
  int64_t book_own(int region, int64_t now_ticks) {
    const int64_t ticks = now_ticks - open_.last_ticks;
    open_account(static_cast<uint16_t>(region)).ticks += ticks;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    open_.last_ticks = now_ticks;
    return ticks;
  }

  RingHeader& header() const { return *ring_.header(); }
  std::span<Account> accounts() const { return {accounts_, regions_.size() + size_t{1}}; }
  bool follows_ticks() const { return header().windows != Windows::kSteps; }
  bool clock_cuts() const { return header().asked_level.load(std::memory_order_relaxed) != 0; }
  size_t largest_piece_bytes() const { return piece_bytes(regions_.size(), true); }
  void warm_up_publishing() const;
  void charge_with_chore(uint16_t region, int64_t now_ticks);
  void end_tick(Still still);
  Clock::Reading read_clock(bool is_cold);
  AfterStep& after_step() const {
    return *part_of<AfterStep>(ring_.header(), RingOffsets(max_regions_).after_step);
  }
  void open_after_step();
  void close_after_step();
  void add_accounts_to(AfterStep& after, int64_t sign) const;
  void publish(Reason reason, Still still, Lack lack);
  // Time that the program gave stays as it is. So does that of far regions, to bound a call's time.
  bool is_rounded(size_t region, const Account& open) const {
    return is_rounding_ && region < kNearRegions && open.ticks > 0 && open.added_ns == 0 &&
           !open.is_count();
  }
  void round_open(TickRate rate, PieceHeader& piece);
  // False if a stray write has hit the accounts, or a value is out of range.
  [[nodiscard]] bool append_open(const PieceHeader& piece, TickRate rate, bool for_tick);
  int64_t take_drift();
  void mend_start();
  int64_t timed_until() const;
  bool is_intact() const;
  void complete_booking();
  void complete_tick();
  bool is_too_fast(int64_t step_ns) const;
  void note_pace(Reason reason, const PieceHeader& piece);
  uint32_t next_tick_level(int64_t now_ns) const;
  void carry_limits_on();
  void show_start();
  void start_piece(int64_t ns, int64_t unix_ns, Clock::Reading now);

  RingWriter ring_;
  OpenPiece& open_;
  const RegionTable& regions_;
  const int64_t& label_;
  Account* accounts_;
  uint64_t* far_marks_;
  int64_t deadline_ticks_ = INT64_MAX;
  int64_t chore_ticks_ = INT64_MAX;  // That, unless the clock is to be read.
  // No region has had more added: in the open piece, and in the earlier ones of its step.
  uint64_t most_added_ns_ = 0;
  uint64_t added_before_ns_ = 0;
  laggard_loan* loan_ = nullptr;
  bool has_counted_ = false;  // In any of those pieces.
  bool rounds_times_;
  bool is_rounding_ = false;  // The piece that is being published.

  Clock clock_;
  TickRate usual_rate_;
  ClockForecast forecast_{clock_.read_both()};
  PieceStart start_{};  // The agent reads a copy.
  // On the wall clock. At first it lies far from any count of ticks.
  Clock::Reading handed_in_{INT64_MIN / 2, 0};
  StepMeter meter_;
  uint64_t burst_end_ = 0;   // The position after the latest burst.
  uint64_t fast_steps_ = 0;  // In a row.
  uint32_t unbalanced_ = 0;
  uint16_t max_regions_ = header().shape.max_regions;
  Underway underway_;
  uint64_t* counted_before_;  // By each count's place: its number in the step's earlier pieces.
};

}  // namespace laggard
