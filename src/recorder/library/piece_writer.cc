#include "recorder/library/piece_writer.h"

#include <algorithm>
#include <utility>

#include "recorder/library/own_places.h"
#include "recorder/library/remainders.h"
#include "recorder/library/tick_level.h"
#include "recorder/library/warm_up.h"

namespace laggard {
namespace {

// Steps that fill the ring sooner than this are too fast for it even when nothing fails.
constexpr int64_t kLeastRingNs = 2'000'000'000;
// So many such steps in a row are a burst. If slower ones then fill the ring, it is still to blame.
constexpr uint64_t kBurstSteps = 64;
// A piece that ended just before its tick would need another for the rest.
constexpr int64_t kLateByNs = 1000;
// Rows that are handed in within a few microseconds share a reading of the wall clock, which takes
// as long as a row.
constexpr uint64_t kMomentTicks = 10'000;
// What a stray write could leave in place of a drift is far more than clocks do.
constexpr int64_t kMostDriftAtOnceNs = 3'600'000'000'000;
// A copy of the accounts takes up to a microsecond, which shorter steps cannot afford for a whole
// run.
constexpr int64_t kNsForACopy = 200'000;

}  // namespace

PieceWriter::PieceWriter(RingHeader* ring, const RegionTable& regions, const Clock& clock,
                         const int64_t& label, bool rounds_times)
    : ring_(ring),
      open_(ring->open),
      regions_(regions),
      label_(label),
      accounts_(part_of<Account>(ring, RingOffsets::kAccounts)),
      far_marks_(part_of<uint64_t>(ring, RingOffsets(ring->shape.max_regions).far_marks)),
      rounds_times_(rounds_times),
      clock_(clock),
      counted_before_(
          part_of<uint64_t>(ring, RingOffsets(ring->shape.max_regions).counted_before)) {
  const Clock::Reading now = clock_.read_both();
  open_.last_ticks = now.ticks;
  start_.begins_step = 1;
  start_.opened_ns = start_.last_step_end_ns = now.ns;
  start_piece(now.ns, clock_.unix_ns(), now);
}

bool PieceWriter::hand_in(std::span<const int64_t> ns) {
  ring_.grow_if_allowed();
  PieceHeader piece{};
  piece.step = ring_.steps();
  piece.label = label_;
  if (const int64_t now = clock_.ticks();
      static_cast<uint64_t>(now) - handed_in_.ticks > kMomentTicks) {
    handed_in_ = {now, clock_.unix_ns()};
  }
  piece.end_unix_ns = handed_in_.ns;
  piece.begins_step = piece.ends_step = true;
  const auto in_range = [](int64_t value) { return value >= 0 && value <= kMaxStepNs; };
  const auto values = [ns](auto take) {
    for (size_t region = 0; region < ns.size(); ++region) take(region, ns[region]);
    return true;
  };
  const bool valid = ring_.is_wanted()
                         ? ring_.append(piece, ns.size(), ns.size(), values, /*for_tick=*/false)
                         : std::ranges::all_of(ns, in_range);
  if (!valid) return false;
  ring_.count_step();
  start_.step = ring_.steps();
  return true;
}

// See OpenPiece::Adding.
void PieceWriter::add_now(uint16_t region, int64_t ns, uint16_t current) {
  const std::atomic_ref adding(open_.adding);
  int64_t fitting_ns = 0;
  for (OpenPiece::Adding asked = OpenPiece::kIdle; asked != OpenPiece::kAsking;) {
    adding.store(asked = OpenPiece::kAsking, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    // A count books no time unless its tick has ended, because the MPI library names the time since
    // its last call only at its next.
    if (follows_ticks()) {
      const int64_t now_ticks = ticks();
      if (!account(region).is_count() || now_ticks >= deadline_ticks_) charge(current, now_ticks);
      if (account(region).is_count()) open_.counted_ticks = now_ticks;
    }
    // The levels of merged steps add up. One more than the limit says that they have passed it.
    fitting_ns = std::min(
        ns, kMaxStepNs + 1 - std::clamp<int64_t>(account(region).added_ns, 0, kMaxStepNs + 1));
    open_.granted_ns = open_.added_ns + fitting_ns;
    open_.granted_region = region;
    // Without ticks the agent never refuses, and the exchange would be most of the call.
    follows_ticks() ? void(adding.compare_exchange_strong(asked, OpenPiece::kGranted))
                    : adding.store(OpenPiece::kGranted, std::memory_order_release);
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
  add(region, fitting_ns);
  adding.store(OpenPiece::kIdle, std::memory_order_release);
}

[[gnu::noinline]] LAGGARD_RECORDS void PieceWriter::warm_up_publishing() const {
  const uint32_t near = std::min(regions_.size(), kNearRegions);
  publishing_places.fetch_pages();
  warm_up(ring_.next_place(), piece_bytes(near, false));
  warm_up(ring_.header(), RingOffsets(near).labels);
  publishing_places.fetch_lines();
}

[[gnu::noinline]] LAGGARD_RECORDS Clock::Reading PieceWriter::read_clock(bool is_cold) {
  if (is_cold) {
    clock_places.fetch_pages();
    clock_places.fetch_lines();
  }
  const Clock::Reading now = clock_.read_both();
  forecast_.note(now);
  return now;
}

[[gnu::noinline]] LAGGARD_RECORDS void PieceWriter::charge_with_chore(uint16_t region,
                                                                      int64_t now_ticks) {
  if (now_ticks >= deadline_ticks_) return end_tick(book_still(region, now_ticks));
  book(region, now_ticks);
  chore_ticks_ = deadline_ticks_;
  read_clock(/*is_cold=*/true);
}

[[gnu::noinline]] LAGGARD_RECORDS void PieceWriter::end_tick(Still still) {
  warm_up_publishing();
  ring_.grow_if_allowed();
  if (ring_.has_room_for_tick(largest_piece_bytes())) {
    return publish(Reason::kTick, still, Lack::kNone);
  }
  open_.is_overdue = 1;
  chore_ticks_ = deadline_ticks_ = open_.last_ticks + usual_rate_.to_ticks(kShortestTickNs);
}

void PieceWriter::add_accounts_to(AfterStep& after, int64_t sign) const {
  auto* const values = reinterpret_cast<int64_t*>(&after + 1);
  const uint32_t regions = regions_.size();
  for (; after.regions < regions; ++after.regions) store_in_loop(values[after.regions], int64_t{0});
  for_each_open(regions, [&](size_t region, const Account& open) {
    values[region] +=
        sign * (std::clamp<int64_t>(open.added_ns, 0, kMaxStepNs) + start_.to_ns(open.ticks));
  });
  after.checksum = seal_of(&after, after.bytes()) + (is_intact() ? 0 : 1);
}

// These two keep the AfterStep: as a step's end is passed over, and as its piece is published.
[[gnu::noinline]] void PieceWriter::open_after_step() {
  AfterStep& after = after_step();
  after = {.checksum = 0, .regions = 0, .is_open = 1, .steps = ring_.steps() + 1};
  add_accounts_to(after, -1);
}

[[gnu::noinline]] void PieceWriter::close_after_step() {
  AfterStep& after = after_step();
  if (after.steps != ring_.steps() || after.is_open == 0 || after.regions > regions_.size() ||
      after.checksum != seal_of(&after, after.bytes()))
    return;
  after.is_open = 0;
  add_accounts_to(after, 1);
}

// Without room, the step's end is passed over, and only the clock can still make use of its time.
LAGGARD_PUBLISHES void PieceWriter::end_step(uint16_t region, Lack lack) {
  const Still still = book_still(region, clock_.ticks());
  if (open_.last_ticks - start_.ticks > kCoolingTicks) warm_up_publishing();
  ring_.grow_if_allowed();
  if (!follows_ticks() || !ring_.is_wanted() ||
      ring_.has_room_for_step(largest_piece_bytes(), clock_cuts())) {
    return publish(Reason::kStep, still, lack);
  }
  // While the clock cuts, the ticks hold the tail unless the root takes them back.
  const auto passed_over = static_cast<int64_t>(ring_.steps() - start_.step);
  if (!clock_cuts() || start_.to_ns(open_.last_ticks - start_.ticks) >= passed_over * kNsForACopy)
    open_after_step();
  ring_.count_step();
  if (open_.last_ticks >= deadline_ticks_) end_tick(still);
}

void PieceWriter::finish(uint16_t region, bool ends_step, Lack lack) {
  if (ends_step || follows_ticks()) {
    publish(ends_step ? Reason::kLastStep : Reason::kFinish, {region, book(region, clock_.ticks())},
            lack);
  } else if (open_.start.step == ring_.steps()) {
    book(region, clock_.ticks());  // The ring has no room set aside, so the tail stays open.
  } else if (has_counted_) {
    start_.position = ring_.head();  // The open piece follows the rows that were handed in.
    show_start();
    book(region, clock_.ticks());
  } else {
    start_piece(start_.ns, start_.unix_ns, clock_.read_both());
  }
  ring_.finish();
}

// A stray write to the start's time would scale every value. The agent's copy is the second
// witness.
[[gnu::always_inline]] inline void PieceWriter::mend_start() {
  const PieceStart& copy = open_.start;
  if (copy.ns == start_.ns && copy.drift_ns == start_.drift_ns) return;
  if (copy.checksum != seal_of(&copy, sizeof copy)) return;
  start_.ns = copy.ns;
  start_.drift_ns = copy.drift_ns;
}

int64_t PieceWriter::open_sum(int64_t Account::*field) const {
  auto sum = static_cast<uint64_t>(account(kNoRegion).*field);
  for_each_open(regions_.size(),
                [&](size_t, const Account& open) { sum += static_cast<uint64_t>(open.*field); });
  return static_cast<int64_t>(sum);
}

int64_t PieceWriter::timed_until() const {
  return static_cast<int64_t>(static_cast<uint64_t>(open_sum(&Account::ticks)) + start_.ticks);
}

[[gnu::noinline]] bool PieceWriter::is_intact() const {
  return timed_until() == open_.last_ticks && open_sum(&Account::added_ns) == open_.added_ns;
}

// A region has had its time, and the total has not. Anything else is a stray write.
void PieceWriter::complete_booking() {
  if (const int64_t until = timed_until(); until > open_.last_ticks && until <= clock_.ticks())
    open_.last_ticks = until;
  if (std::exchange(open_.adding, OpenPiece::kIdle) != OpenPiece::kGranted ||
      !regions_.has(open_.granted_region))
    return;
  open_account(open_.granted_region);
  complete_addition(open_, accounts());
}

// A call has booked time past the tick's end, and not published it. Only as the still part of a
// piece can that time be shared among its ticks.
void PieceWriter::complete_tick() {
  if (open_.last_ticks < deadline_ticks_) return;
  const uint16_t region = underway_.still_region;
  const int64_t late_ticks = open_.last_ticks - deadline_ticks_ + usual_rate_.to_ticks(kLateByNs);
  if (account_of(region) < accounts().size())
    end_tick({region, std::min(late_ticks, account(region).ticks)});
}

bool PieceWriter::complete_last_call(uint16_t region) {
  ring_.complete_growth();
  const Stage stage = underway_.stage.exchange(Stage::kNone);
  if (stage != Stage::kAppending && stage != Stage::kAppended) {
    complete_booking();
    complete_tick();
    return false;
  }
  ring_.mend();
  const bool ends_step = underway_.ends_step;
  if (stage == Stage::kAppended || ring_.head() != underway_.head) {
    if (ends_step && ring_.steps() == underway_.steps) ring_.count_step();
    start_.begins_step = ends_step;
    start_piece(underway_.end_ns + start_.drift_ns, clock_.unix_ns(), clock_.read_both());
  } else {
    complete_tick();
    if (ends_step) end_step(region, Lack::kNone);
  }
  return ends_step;
}

// Ticks are shares of pieces, so no unit would last in them.
[[gnu::always_inline]] inline void PieceWriter::round_open(TickRate rate, PieceHeader& piece) {
  const uint32_t step_unit_ns =
      !rounds_times_ || clock_cuts() ? 1 : unit_of_step(start_.lengths.usual_ns);
  is_rounding_ = step_unit_ns > 1;
  if (!is_rounding_) return;
  for_each_open(std::min(regions_.size(), kNearRegions), [&](size_t region, Account& open) {
    if (!is_rounded(region, open)) return;
    const int64_t ns = Remainders::round(open, rate.to_ns(open.ticks), step_unit_ns);
    if (region == piece.still_region) piece.still_ns = std::min(piece.still_ns, ns);
  });
}

LAGGARD_PUBLISHES bool PieceWriter::append_open(const PieceHeader& piece, TickRate rate,
                                                bool for_tick) {
  const uint32_t regions = regions_.size();
  open_account(static_cast<uint16_t>(regions - 1));
  size_t given = std::min(regions, kNearRegions);
  for (size_t first = kNearRegions; first < regions; first += 64)
    given += std::popcount(far_marks_[first / 64]);
  // It makes the check of is_intact() on its way.
  const auto values = [&](auto take) __attribute__((always_inline)) {
    uint64_t until_ticks = static_cast<uint64_t>(start_.ticks) + account(kNoRegion).ticks;
    uint64_t added_ns = account(kNoRegion).added_ns;
    for_each_open(
        regions, [&](size_t region, const Account& open) __attribute__((always_inline)) {
          until_ticks += open.ticks;
          added_ns += open.added_ns;
          const int64_t timed_ns =
              rate.to_ns(open.ticks) +
              (is_rounded(region, open) ? Remainders::of(open).change_ns() : 0);
          take(region, static_cast<int64_t>(static_cast<uint64_t>(open.added_ns) + timed_ns));
        });
    return static_cast<int64_t>(until_ticks) == open_.last_ticks &&
           static_cast<int64_t>(added_ns) == open_.added_ns;
  };
  return ring_.append(piece, regions, given, values, for_tick, open_.added_ns > kMaxStepNs);
}

LAGGARD_PUBLISHES void PieceWriter::publish(Reason reason, Still still, Lack lack) {
  mend_start();
  const int64_t begin_ns = start_.ns - start_.drift_ns;
  const bool is_cold = clock_.source() == ClockSource::kCycleCounter &&
                       open_.last_ticks - start_.ticks > kCoolingTicks;
  const std::optional<Clock::Reading> foretold =
      is_cold ? forecast_.at(open_.last_ticks, {start_.ticks, begin_ns}, usual_rate_)
              : std::nullopt;
  const Clock::Reading now = foretold ? *foretold : read_clock(is_cold);
  const TickRate rate = clock_.rate({start_.ticks, begin_ns}, now);
  const int64_t end_ns = std::max(now.ns - rate.to_ns(now.ticks - open_.last_ticks), begin_ns);

  const bool ends_step = reason == Reason::kStep || reason == Reason::kLastStep;
  const bool merged = start_.step != ring_.steps();
  PieceHeader piece{};
  piece.unbalanced = unbalanced_;
  piece.step = start_.step;
  piece.label = label_;
  piece.end_unix_ns = now.ns + clock_.unix_ahead_ns();
  piece.begin_ns = start_.ns;
  piece.end_ns = end_ns + start_.drift_ns;
  piece.still_ns = std::min(rate.to_ns(open_.still_part(still.ticks)), end_ns - begin_ns);
  piece.still_region = still.region;
  piece.begins_step = start_.begins_step != 0;
  piece.is_overdue = open_.is_overdue != 0;
  piece.ends_step = ends_step && !merged;

  round_open(rate, piece);

  underway_.ends_step = ends_step;
  underway_.head = ring_.head();
  underway_.steps = ring_.steps();
  underway_.end_ns = end_ns;
  reach(Stage::kAppending);
  const bool for_tick = reason == Reason::kTick;
  if (ring_.is_wanted()) {
    if (lack != Lack::kNone || !append_open(piece, rate, for_tick)) {
      const Lack why = open_.added_ns > kMaxStepNs ? Lack::kOverLimit : Lack::kDropped;
      piece.lack = is_intact() ? (lack != Lack::kNone ? lack : why) : Lack::kDamaged;
      (void)ring_.append(
          piece, 0, 0, [](auto) { return true; }, for_tick);
    }
    header().level_heads[start_.tick_level].store(ring_.head(), std::memory_order_relaxed);
  }
  reach(Stage::kAppended);
  if (merged && !ends_step) close_after_step();
  if (ends_step) ring_.count_step();
  const bool was_in_haste = start_.in_haste != 0;
  note_pace(reason, piece);
  if (merged && (was_in_haste || start_.in_haste != 0)) start_.hasty_head = ring_.head();
  start_.begins_step = ends_step;
  start_piece(piece.end_ns + take_drift(), piece.end_unix_ns, now);
  if (foretold && forecast_.wants_reading(now.ns)) chore_ticks_ = INT64_MIN;
  reach(Stage::kNone);
}

// Between two pieces, since the agent may already have read the open one.
[[gnu::always_inline]] inline int64_t PieceWriter::take_drift() {
  const int64_t drift_ns = header().drift_ns.load(std::memory_order_relaxed);
  if (drift_ns <= start_.drift_ns || drift_ns - start_.drift_ns > kMostDriftAtOnceNs) return 0;
  return drift_ns - std::exchange(start_.drift_ns, drift_ns);
}

[[gnu::always_inline]] inline bool PieceWriter::is_too_fast(int64_t step_ns) const {
  const auto rows = static_cast<int64_t>(header().step_bytes / piece_bytes(regions_.size(), false));
  return step_ns < std::max(kShortestTickNs, kLeastRingNs / std::max<int64_t>(rows, 1));
}

LAGGARD_PUBLISHES void PieceWriter::note_pace(Reason reason, const PieceHeader& piece) {
  const uint64_t marked_steps = ring_.steps() - (reason == Reason::kLastStep ? 1 : 0);
  if (marked_steps == start_.marked_steps) {
    start_.longest_still_ns = std::max(start_.longest_still_ns, piece.still_ns);
    return;
  }
  if (start_.marked_steps > 0) {
    const auto steps = static_cast<int64_t>(marked_steps - start_.marked_steps);
    const int64_t ns = piece.end_ns - start_.last_step_end_ns;
    meter_.add(steps, ns, start_.lengths);
    fast_steps_ = is_too_fast(ns / steps) ? fast_steps_ + 1 : 0;
    if (fast_steps_ >= kBurstSteps) burst_end_ = ring_.head();
    start_.in_haste = fast_steps_ > 0 || clock_cuts() || ring_.holds_any_before(burst_end_);
  }
  start_.marked_steps = marked_steps;
  start_.last_step_end_ns = piece.end_ns;
  start_.longest_still_ns = 0;
}

LAGGARD_PUBLISHES uint32_t PieceWriter::next_tick_level(int64_t now_ns) const {
  const uint32_t level = roomy_tick_level(now_ns - start_.opened_ns,
                                          header().asked_level.load(std::memory_order_relaxed));
  const uint32_t least = small_ring_level(ring_.tick_room(), piece_bytes(regions_.size(), false));
  return std::min(std::max(level, least) + ring_.tick_doublings(largest_piece_bytes()),
                  kTickLevels - 1);
}

// A limit is that of a row, which may be several pieces.
LAGGARD_PUBLISHES void PieceWriter::carry_limits_on() {
  const bool begins_row = start_.begins_step != 0 || clock_cuts();
  added_before_ns_ = begins_row ? 0 : added_before_ns_ + most_added_ns_;
  most_added_ns_ = 0;
  if (!has_counted_) return;
  if (begins_row) {
    for (uint64_t& before : std::span(counted_before_, kMaxProcessCounts))
      store_in_loop(before, uint64_t{0});
    has_counted_ = false;
    return;
  }
  for_each_open(regions_.size(), [&](size_t, const Account& open) {
    if (open.is_count()) counted_before_[open.count_place()] += open.added_ns;
  });
}

LAGGARD_PUBLISHES void PieceWriter::start_piece(int64_t ns, int64_t unix_ns, Clock::Reading now) {
  carry_limits_on();
  const auto clear = [](size_t, Account& open) { open.ticks = open.added_ns = 0; };
  const uint32_t regions = regions_.size();
  clear(0, account(kNoRegion));
  for_each_open(regions, clear);
  for (size_t first = kNearRegions; first < regions; first += 64)
    store_in_loop(far_marks_[first / 64], uint64_t{0});
  open_.added_ns = open_.is_overdue = 0;
  unbalanced_ = 0;

  start_.position = ring_.head();
  start_.step = ring_.steps();
  start_.ns = ns;
  start_.unix_ns = unix_ns;
  start_.ticks = open_.last_ticks;
  if (const TickRate rate = clock_.usual_rate(now); !rate.is_zero()) usual_rate_ = rate;
  start_.ns_a_tick = usual_rate_.ns_a_tick();
  if (follows_ticks()) {
    start_.tick_level = next_tick_level(ns);
    // Only the phase matters, and any base leaves that in range.
    const int64_t phase_ns =
        header().base_ns.load(std::memory_order_relaxed) % tick_ns_at(kTickLevels - 1);
    const int64_t run_ns = ns + phase_ns + tick_ns_at(kTickLevels - 1);
    const int64_t left_ns = tick_end(run_ns, start_.tick_level) - run_ns + kLateByNs;
    deadline_ticks_ = start_.ticks + usual_rate_.to_ticks(left_ns);
  }
  start_.deadline_ticks = chore_ticks_ = deadline_ticks_;
  show_start();
}

[[gnu::always_inline]] inline void PieceWriter::show_start() {
  start_.checksum = seal_of(&start_, sizeof start_);
  std::atomic_thread_fence(std::memory_order_release);
  open_.start = start_;
}

}  // namespace laggard
