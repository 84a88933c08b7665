#include "recorder/process_ring.h"

#include <algorithm>

#include "recorder/library/tick_level.h"
#include "recorder/library/warm_up.h"
#include "recorder/partner_reader.h"
#include "recorder/piece_reader.h"
#include "recorder/ring_names.h"
#include "recorder/scheduled_rows.h"

namespace laggard {
namespace {

// How soon a death is noticed. A process whose ticks rest on its being alive, since it makes no
// calls, is asked about more.
constexpr int64_t kUsualWatchNs = 1'000'000'000;
constexpr int64_t kCloseWatchNs = 90'000'000;
// An agent that has not seen a process for so long is away.
constexpr int64_t kUnwatchedNs = 2'000'000'000;
// A call that read the clock before a tick's end has so long to book its time.
constexpr int64_t kCallMarginNs = 5'000'000;
// A recorder that has no room for a tick's piece tries again after so long.
constexpr int64_t kRetryNs = kShortestTickNs;

// What is left of `ns` beside the nearest multiple of a tick.
int64_t beside_ticks(int64_t ns, uint32_t level) {
  const int64_t tick_ns = tick_ns_at(level);
  return (ns % tick_ns + tick_ns + tick_ns / 2) % tick_ns - tick_ns / 2;
}

// In place of the base's checksum, which is odd.
constexpr uint32_t kLeftToCalendar = 0xCA1E'0DA2;

// In place of the process's status, while someone watches it who may learn that.
constexpr uint32_t kWatched = 0x3a7c4ed0;

uint32_t checksum_of_base(int64_t base_ns) { return checksum_of(&base_ns, sizeof base_ns, 0) | 1; }

// Writes only what differs, since the recorder reads the same cache lines.
template <typename Number>
void keep(std::atomic<Number>& place, Number value) {
  if (place.load(std::memory_order_relaxed) != value) place.store(value);
}

class ProcessRing final : public Ring {
 public:
  ProcessRing(std::shared_ptr<RingHeader> ring, const RingShape& shape,
              std::shared_ptr<ProcessProbe> process)
      : ring_(std::move(ring)),
        shape_(shape),
        process_(std::move(process)),
        names_(ring_.get(), shape),
        pieces_(ring_.get(), shape),
        windows_(ring_->windows == Windows::kSteps   ? Windows::kSteps
                 : ring_->windows == Windows::kClock ? Windows::kClock
                                                     : Windows::kAuto),
        rows_(pieces_, has_clock()),
        first_step_bytes_(shape.ring_bytes) {
    pid_ = process_->pid();
    if (ring_->is_handle != 0) pid_ = 0;
    const int64_t base_ns = ring_->base_ns;
    const bool has_base = ring_->base_checksum == checksum_of_base(base_ns);
    if (has_base && !has_clock()) told_ahead_ns_ = base_ns;
    if (!has_clock()) return;
    first_step_bytes_ = std::min(ring_->step_bytes, shape.ring_bytes);
    if (has_base) base_ns_ = base_ns;
    // A stray write could have left anything here, but hardly a time of this ring's life.
    if (ring_->alive_ns <= process_->now_ns()) alive_ns_ = ring_->alive_ns;
  }

  RingStatus status() override {
    refresh();
    RingStatus status;
    status.rank = shape_.rank;
    status.ranks = shape_.ranks;
    status.state = process_state_;
    status.steps = rows_.steps(process_state_, known());
    status.capacity_rows = capacity_rows();
    status.dropped_until = dropped_until(status.capacity_rows);
    status.freed_steps = freed_steps_;
    status.patient = shape_.patient != 0;
    status.regions = names_.packed_regions();
    status.opened_unix_ns = shape_.opened_unix_ns;
    if (const auto ahead_ns = has_clock() ? base_ns_ : told_ahead_ns_)
      status.opened_ns = pieces_.start().opened_ns + *ahead_ns;
    status.unix_ahead_ns = pieces_.unix_ahead_ns();
    status.age_ns = process_->now_ns() - pieces_.start().opened_ns;
    status.lived_ns = lived_ns();
    status.pid = pid_;
    status.executable = names_.executable();
    status.group = names_.group();
    status.origin = ring_->origin;
    // Rows that were handed in say nothing of where a process is, or of when it last made a call.
    const bool hands_in = !has_clock() && pieces_.steps() > pieces_.start().step;
    if (!hands_in && !pieces_.finished()) locate(status);
    if (has_clock()) status.pace = pace();
    status.own_sum_steps = ring_->own_sum_steps;
    if (process_state_ != ProcessState::kRunning) status.ending = ending(status.steps);
    status.clock_error_ms = ring_->clock_error_ms;
    status.awaits_run_clock = has_clock() && !base_ns_;
    status.is_left_to_calendar = status.awaits_run_clock && ring_->base_checksum == kLeftToCalendar;
    if (status.awaits_run_clock && tick_ns_at(longest_level()) > 2 * kTicksAgreeNs)
      status.clock_by_calendar_ns = process_->now_ns() + status.unix_ahead_ns + kRunClockOriginNs;
    if (base_ns_) status.run_clock_ns = process_->now_ns() + pieces_.start().drift_ns + *base_ns_;
    return status;
  }

  void follow(const Schedule& schedule, int64_t run_clock_ns) override {
    if (schedule.by_clock() && schedule.first_step >= released_ &&
        schedule.begin.ns > this->schedule().mark_of(schedule.first_step).ns)
      may_return_to_ = schedule.first_step;
    const int64_t offset_ns = run_clock_ns - process_->now_ns();
    if (has_clock() && !base_ns_) base_ns_ = base_near(offset_ns);
    rows_.follow(schedule, base_ns_.value_or(0));
    if (!has_clock()) {
      if (run_clock_ns == 0) return;  // Nobody knows it yet.
      const int64_t leap_ns = offset_ns - told_ahead_ns_.value_or(offset_ns);
      if (leap_ns < 0) return;  // The reading is older than the last.
      note_leap(leap_ns);
      // Whoever seals the ring needs this to date a death. Small changes are not worth a write.
      if (!told_ahead_ns_ || *told_ahead_ns_ / kShortestTickNs != offset_ns / kShortestTickNs)
        keep_base(offset_ns);
      told_ahead_ns_ = offset_ns;
      return;
    }
    // The run's clock is the fastest of all hosts', so this one can only fall behind.
    const int64_t behind_ns = offset_ns - *base_ns_;
    note_leap(behind_ns - std::max(drift_ns_, ring_->drift_ns.load()));
    drift_ns_ = std::max(drift_ns_, behind_ns / kShortestTickNs * kShortestTickNs);
    keep_base(*base_ns_);
    keep(ring_->drift_ns, drift_ns_);
    keep(ring_->asked_level, schedule.by_clock() ? schedule.least_tick_level + 1 : 0);
    is_ours_ = true;
  }

  void note_clock_error(uint32_t ms) override {
    if (ms > std::max(kUsualClockErrorMs, ring_->clock_error_ms.load())) ring_->clock_error_ms = ms;
  }

  uint64_t released() override { return released_; }

  void read(uint64_t first, uint64_t end, std::string& rows) override {
    rows_.read(first, end, names_.regions(), rows);
  }

  uint64_t standby_ticks(const Schedule& ticks) override {
    if (!base_ns_) return ticks.first_step;
    reach_into_long_call();
    return ticks.steps_at(known());
  }

  void read_standby(const Schedule& ticks, StepRange steps, std::string& rows) override {
    ScheduledRows standby(pieces_, has_clock());
    standby.follow(ticks, base_ns_.value_or(0));
    standby.read(steps.first, steps.end(), names_.regions(), rows);
  }

  void expect_status() override {
    warm_up(this, sizeof *this);
    warm_up(process_.get(), 1);
    warm_up(ring_.get(), offsetof(RingHeader, level_heads));
    warm_up(&ring_->open, offsetof(OpenPiece, stack));
  }
  void expect_read(uint64_t rows) override { rows_.cutter().prefetch(rows); }

  void release(uint64_t step) override {
    released_ = std::max(released_, step);
    is_ours_ = true;
    owes_room_ = true;
    refresh();
  }

  std::string traffic() override {
    if (partners_.stamp() == 0) return {};
    names_.refresh();
    return partners_.traffic(names_.packed_regions(), schedule(), pieces_.steps(),
                             process_state_ != ProcessState::kRunning);
  }
  uint64_t partners_stamp() override { return partners_.stamp(); }

  std::vector<int64_t> unreleased_time() override {
    refresh();
    if (process_state_ != ProcessState::kRunning) return {};
    std::vector<int64_t> ns = rows_.cutter().time_after(rows_.mark_of(released_));
    ns.resize(names_.regions());
    if (pieces_.known_ns() > pieces_.start().ns) return ns;  // The open piece is in there.
    const std::vector<int64_t> open = pieces_.peek_at_open_piece(seen_ns());
    for (size_t region = 0; region < std::min(ns.size(), open.size()); ++region)
      ns[region] += open[region];
    return ns;
  }

  Unsaved unsaved() override {
    refresh();
    pieces_.close_open_piece(last_known_ns());
    // A later agent would place it elsewhere on the run's clock than the segment's readers do.
    if (has_clock() && !base_ns_ && process_state_ != ProcessState::kRunning &&
        ring_->base_checksum != checksum_of_base(ring_->base_ns)) {
      keep_sightings();
      keep(ring_->base_checksum, kLeftToCalendar);
    }
    const PieceStart& start = pieces_.start();
    Unsaved unsaved{.pieces = {},
                    .ends_within_step = pieces_.ends_within_step(),
                    .merged_after_last_step = pieces_.merged_after_last_step(),
                    .has_freed = pieces_.tail() > 0,
                    .released_steps = ring_->released,
                    .base_ns = has_clock() ? base_ns_ : told_ahead_ns_,
                    .own_steps = pieces_.steps(),
                    .opened_ns = start.opened_ns,
                    .end_ns = pieces_.known_ns(),
                    .end_unix_ns = start.unix_ns + (pieces_.known_ns() - start.ns)};
    for (uint64_t position = pieces_.tail(); position != UINT64_MAX;) {
      const std::optional<Piece> piece = pieces_.at(position);
      unsaved.ends_in_damage = !piece && pieces_.ends_in_damage(position);
      if (!piece) break;
      unsaved.pieces.push_back(loosen(*piece, position));
      position = piece->end_position;
    }
    return unsaved;
  }

  // A ring that a kill has left looks the same whether its process hung first or not.
  bool witness() override {
    if (ring_->dead_ns != 0) return false;
    if (process_state_ == ProcessState::kRunning) {
      if (pieces_.start().opened_ns == 0) pieces_.refresh();
      const bool ended = process_->has_ended(0) || ring_->finished != 0;
      alive_ns_ = std::max(alive_ns_, process_->alive_ns());
      // That takes a thread, which a quick launch is not worth.
      if (has_clock() && alive_ns_ - pieces_.start().opened_ns >= kUnwatchedNs)
        process_->time_its_end();
      ended ? refresh() : replace_status(0, kWatched);
    }
    if (pieces_.finished() || !has_clock()) return process_state_ == ProcessState::kRunning;
    const int64_t seen_ns = ring_->alive_ns;
    if (seen_ns != witnessed_ns_ && process_->now_ns() - seen_ns < kUnwatchedNs) return true;
    keep_sightings();
    witnessed_ns_ = alive_ns_;
    return process_state_ == ProcessState::kRunning;
  }

 private:
  // A later reader of the ring must date a death as this one does, and cannot see it for itself.
  void keep_sightings() {
    keep(ring_->alive_ns, alive_ns_);
    if (is_left_open()) keep(ring_->dead_ns, alive_ns_ + doubt_ns_);
  }

  // Its process has ended without closing it, as after a signal or `_exit`.
  bool is_left_open() const {
    return process_state_ != ProcessState::kRunning && !pieces_.finished();
  }

  void replace_status(uint32_t old, uint32_t status) {
    if (ring_->status.load(std::memory_order_relaxed) == old)
      ring_->status.compare_exchange_strong(old, status);
  }

  // The kernel has the last word, and may not tell a later reader of the ring.
  ProcessState way_of_end() {
    if (pieces_.finished()) return ProcessState::kFinished;
    if (ring_->finished != RingHeader::kPlayedDeath) {
      if (const std::optional<bool> has_failed = process_->has_failed())
        ring_->note_status(*has_failed);
    }
    // A reader that came too late to ask the kernel may be ahead of one that can.
    if (process_->alive_ns() == 0)
      process_->await_other_watcher([this] { return ring_->status != kWatched; });
    replace_status(kWatched, 0);
    if (ring_->status == RingHeader::kFailed) return ProcessState::kDied;
    // Only a sound record of where it ended lets all after that count as zero. Inside a region,
    // status zero proves no finish: a watchdog may have cut a hang short with it.
    const bool has_finished = ring_->status == RingHeader::kExitedWell &&
                              pieces_.has_sound_start() && innermost_region() >= names_.regions();
    return has_finished ? ProcessState::kFinished : ProcessState::kEnded;
  }

  // What is dated after a leap of the run's clock lies that much later than what was before.
  void note_leap(int64_t ns) {
    if (const int64_t ms = ns / 1'000'000; ms > kUsualClockErrorMs)
      note_clock_error(std::min<int64_t>(ring_->clock_error_ms + ms, kUnknownClockError));
  }

  void keep_base(int64_t base_ns) {
    keep(ring_->base_ns, base_ns);
    keep(ring_->base_checksum, checksum_of_base(base_ns));
  }

  LoosePiece loosen(const Piece& piece, uint64_t position) const {
    const PieceHeader& header = piece.header;
    const PieceStart& start = pieces_.start();
    const bool is_open = piece.end_position == UINT64_MAX;
    LoosePiece loose{
        .step = header.step,
        .label = header.label,
        .end_unix_ns = is_open ? start.unix_ns + (header.end_ns - start.ns) : header.end_unix_ns,
        .begin_ns = header.begin_ns,
        .end_ns = header.end_ns,
        .still_ns = header.still_ns,
        .still_region = header.still_region,
        .lack = header.lack,
        .begins_step = header.begins_step,
        .ends_step = header.ends_step,
        .is_overdue = header.is_overdue,
        .after_damage = piece.after_damage,
        .unbalanced = header.unbalanced,
        .unknown_first_ns = piece.unknown.first_ns,
        .unknown_last_ns = piece.unknown.last_ns,
        .ns = std::vector<int64_t>(piece.regions())};
    piece.add_to(loose.ns);
    if (!has_clock()) return loose;
    loose.tick_level = std::max(level_from(position), pieces_.finished() ? 0 : start.tick_level);
    loose.is_too_fast =
        start.hasty_head > position || (start.in_haste != 0 && pieces_.open_steps() > 0);
    return loose;
  }

  // The highest at which a piece from `position` on was cut.
  uint32_t level_from(uint64_t position) const {
    uint32_t highest = 0;
    for (uint32_t level = 0; level < kTickLevels; ++level) {
      const uint64_t head = ring_->level_heads[level].load(std::memory_order_relaxed);
      if (head > position && head - position <= pieces_.ring_bytes()) highest = level;
    }
    return highest;
  }

  uint32_t longest_level() const {
    return std::max(level_from(pieces_.tail()), pieces_.start().tick_level);
  }

  // On the ring's clock: no call that began before then can still book time.
  int64_t last_known_ns() const {
    const bool is_timed = is_left_open() && doubt_ns_ == 0;
    return alive_ns_ + pieces_.start().drift_ns - (is_timed ? 0 : kCallMarginNs);
  }

  bool has_clock() const { return windows_ != Windows::kSteps; }
  uint64_t step_bytes() const {
    return first_step_bytes_ + pieces_.growth().step_bytes(has_clock());
  }
  uint64_t tick_bytes() const { return pieces_.ring_bytes() - step_bytes(); }

  const Schedule& schedule() const { return rows_.schedule(); }

  // The run's clock is `offset_ns` ahead of the ring's. The pieces so far end on the calendar's
  // ticks, and go on fitting if those are nearly the run's. Drift then makes up the difference.
  int64_t base_near(int64_t offset_ns) {
    pieces_.refresh();
    const int64_t apart_ns = offset_ns - ring_->base_ns % tick_ns_at(kTickLevels - 1);
    const int64_t beside_ns = beside_ticks(apart_ns, longest_level());
    return offset_ns -
           (std::abs(beside_ns) <= kTicksAgreeNs ? beside_ns : beside_ticks(apart_ns, 0));
  }

  void refresh() {
    if (process_state_ == ProcessState::kRunning) {
      const bool may_have_ticks = has_clock() && (schedule().by_clock() || pieces_.steps() == 0);
      if (is_ours_) process_->time_its_end();
      const bool watch_closely =
          may_have_ticks &&
          process_->now_ns() -
                  std::max(alive_ns_, pieces_.last_call_ns() - pieces_.start().drift_ns) >=
              kCloseWatchNs;
      const bool ended = ring_->finished == RingHeader::kPlayedDeath ||
                         process_->has_ended(watch_closely ? kCloseWatchNs : kUsualWatchNs);
      pieces_.refresh();
      names_.refresh();
      pieces_.expect_regions(names_.regions());
      if (ended || pieces_.finished()) process_state_ = way_of_end();
      const PieceStart& start = pieces_.start();
      alive_ns_ = std::max({alive_ns_, process_->alive_ns(), start.ns - start.drift_ns});
      if (is_left_open()) note_death();
      // An agent may go before it has followed the ring, and its successor cannot look back.
      if (has_clock() && alive_ns_ >= ring_->alive_ns && !is_ours_) keep_sightings();
    }
    if (process_state_ != ProcessState::kRunning) pieces_.close_open_piece(last_known_ns());
    if (!is_ours_) return;
    free_settled_pieces();
    if (has_clock() || is_left_open()) keep_sightings();
    if (has_clock() && schedule().by_clock()) reach_into_long_call();
  }

  void reach_into_long_call() {
    if (process_state_ == ProcessState::kRunning && next_call_publishes(last_known_ns()))
      pieces_.close_open_piece(last_known_ns());
  }

  // The last look at a process may have been long before its last call.
  void note_death() {
    pieces_.note_death();
    const int64_t now_ns = process_->now_ns();
    const int64_t called_ns = pieces_.last_call_ns() - pieces_.start().drift_ns;
    if (called_ns <= now_ns) alive_ns_ = std::max(alive_ns_, called_ns);
    doubt_ns_ = process_->has_timed_its_end() ? 0 : std::max<int64_t>(now_ns - alive_ns_, 1);
    // A stray write would hardly leave two times in this order.
    const int64_t seen_ns = ring_->alive_ns, dead_ns = ring_->dead_ns;
    if (alive_ns_ <= seen_ns && seen_ns <= dead_ns && dead_ns <= alive_ns_ + doubt_ns_) {
      alive_ns_ = seen_ns;
      doubt_ns_ = dead_ns - seen_ns;
    }
  }

  // Without room, a recorder goes on adding to its open piece. Only it knows how much of the ring
  // its ticks have taken, but before they run out they have doubled many times.
  bool next_call_publishes(int64_t ns) const {
    const size_t largest = piece_bytes(names_.regions(), true);
    if (pieces_.used_bytes() + 2 * largest > pieces_.ring_bytes()) return false;
    const bool has_failed = pieces_.was_called_when_due();
    if (!has_failed && pieces_.start().tick_level <= kTickDoublings) return true;
    return pieces_.used_bytes() <= usable_tick_bytes(tick_bytes(), largest) &&
           ns > pieces_.last_call_ns() + kRetryNs;
  }

  // What the open piece's level would be if the ring had had room.
  uint32_t roomy_level() const {
    const PieceStart& start = pieces_.start();
    return std::min(start.tick_level,
                    std::max(roomy_tick_level(start.ns - start.opened_ns, ring_->asked_level),
                             small_ring_level(tick_bytes(), piece_bytes(names_.regions(), false))));
  }

  // Steps that were given up before the process got to them may yet be wanted as ticks. So one with
  // a clock goes on writing them, and keeps them while it has the room.
  void free_settled_pieces() {
    const Mark mark = rows_.mark_of(released_);
    const bool is_behind = has_clock() && pieces_.steps() < mark.own_steps;
    keep(ring_->released, is_behind ? pieces_.steps() : mark.own_steps);
    pieces_.free_up_to(pieces_.tail());
    if (schedule().by_clock() && may_return_to_ == released_) return;
    if (!owes_room_ || (is_behind && pieces_.used_bytes() < pieces_.ring_bytes() / 4)) return;
    // The step in progress stays, since it is the tail if it never ends.
    rows_.cutter().release(is_behind && !schedule().by_clock() ? Mark{pieces_.steps(), INT64_MIN}
                                                               : mark);
    owes_room_ = is_behind;
  }

  // How far its pieces reach, on the run's clock.
  Mark known() const { return {pieces_.steps(), pieces_.known_ns() + base_ns_.value_or(0)}; }

  LifeEnd ending(uint64_t steps) {
    return {.own_steps = known().own_steps,
            .ns = has_clock() ? std::optional(known().ns) : std::nullopt,
            .lived_ns = lived_ns(),
            .doubt_ns = doubt_ns_,
            .tail_ns = rows_.tail(steps).ns,
            .lost_tail = rows_.tail(steps).is_lost};
  }

  // The inverse of laggard_ring_bytes. With wide rows in the ring, it goes by the mean of those
  // there.
  uint32_t capacity_rows() const {
    const auto regions = static_cast<uint32_t>(names_.regions());
    const bool wide = !schedule().by_clock() && ring_->wide_end.load() > pieces_.tail();
    // Ticks get longer once they have filled half of their room.
    const size_t room = schedule().by_clock() ? tick_bytes() / 2 : step_bytes();
    const size_t last_row = std::min(room, piece_bytes(regions, true));
    const uint64_t held =
        pieces_.steps() - std::min(pieces_.steps(), rows_.mark_of(released_).own_steps);
    const size_t row_bytes =
        std::clamp<size_t>(pieces_.used_bytes() / std::max<uint64_t>(held, 1),
                           piece_bytes(regions, false), piece_bytes(regions, wide));
    return (room - last_row) / row_bytes + 1;
  }

  // A ring with a clock merges steps instead, and one that is not overrun need not be searched.
  uint64_t dropped_until(uint32_t capacity_rows) {
    if (has_clock() || schedule() != Schedule{} || pieces_.steps() <= released_ + capacity_rows) {
      return 0;
    }
    const std::optional<Piece> oldest = pieces_.at(pieces_.tail());
    if (oldest) return oldest->after_damage ? 0 : oldest->header.step;
    return pieces_.ends_in_damage(pieces_.tail()) ? 0 : pieces_.steps();
  }

  uint16_t innermost_region() const {
    return ring_->open.stack[std::min(ring_->open.depth, OpenPiece::kMaxDepth)].region;
  }

  void locate(RingStatus& status) const {
    const uint16_t region = innermost_region();
    if (region < names_.regions()) status.open_region = region;
    status.open_for_ns = std::max<int64_t>(seen_ns() - pieces_.last_call_ns(), 0);
  }

  // On the ring's clock: now, or the last that is known of the process.
  int64_t seen_ns() const {
    if (pieces_.finished()) return pieces_.start().ns;
    const bool runs = process_state_ == ProcessState::kRunning;
    return (runs ? process_->now_ns() : alive_ns_) + pieces_.start().drift_ns;
  }

  int64_t lived_ns() const {
    const PieceStart& start = pieces_.start();
    return (pieces_.finished() ? pieces_.known_ns() - start.drift_ns : alive_ns_) - start.opened_ns;
  }

  // Where the pieces begin that need ticks of their own level. One that has only its still part
  // left can be cut anywhere.
  uint64_t first_busy_position() {
    const std::optional<Piece> oldest =
        schedule().by_clock() ? pieces_.at(pieces_.tail()) : std::nullopt;
    const bool is_still =
        oldest && oldest->header.end_ns - oldest->header.still_ns < rows_.mark_of(released_).ns;
    return is_still ? oldest->end_position : pieces_.tail();
  }

  Pace pace() {
    const PieceStart& start = pieces_.start();
    const int64_t base_ns = base_ns_.value_or(0);
    // A process that runs may just be between counting a step and starting the next piece.
    const bool merges_now =
        pieces_.open_steps() > (process_state_ == ProcessState::kRunning ? 1 : 0);
    Pace pace{
        .windows = has_clock() && ring_->windows == Windows::kClock ? Windows::kClock : windows_,
        .first_step_patience_ns = ring_->first_step_seconds * int64_t{1'000'000'000},
        .has_waits = names_.has_waits(),
        .entered = names_.entered(),
        .opened_ns = start.opened_ns + base_ns,
        .drift_ns = start.drift_ns,
        .unreleased_ns = rows_.cutter().unreleased_ns() + base_ns,
        .last_step_end_ns = start.last_step_end_ns + base_ns,
        .last_call_ns = std::min(pieces_.last_call_ns(), seen_ns()) + base_ns,
        .longest_still_ns = start.longest_still_ns,
        .known_ns = seen_ns() + base_ns,
        .steps = pieces_.finished() ? start.marked_steps : pieces_.steps(),
        .lengths = start.lengths,
        .too_fast = start.hasty_head > pieces_.tail() || (start.in_haste != 0 && merges_now),
        .tick_level = 0};
    const uint64_t first = first_busy_position();
    pace.tick_level = level_from(first);
    if (!pieces_.finished()) {
      const bool may_grow = pieces_.known_ns() == start.ns;
      pace.latest_tick_level = may_grow ? start.tick_level : roomy_level();
      pace.tick_level =
          std::max(pace.tick_level, first == UINT64_MAX ? roomy_level() : start.tick_level);
    }
    const size_t room = usable_tick_bytes(tick_bytes(), piece_bytes(names_.regions(), true));
    pace.is_crowded = pieces_.used_bytes() >= room / 2 && start.tick_level > roomy_level();
    return pace;
  }

  const std::shared_ptr<RingHeader> ring_;
  const RingShape shape_;
  const std::shared_ptr<ProcessProbe> process_;
  RingNames names_;
  PartnerReader partners_{ring_.get(), shape_};
  PieceReader pieces_;
  const Windows windows_;
  ScheduledRows rows_;

  uint32_t first_step_bytes_;
  int64_t pid_ = 0;
  ProcessState process_state_ = ProcessState::kRunning;
  int64_t alive_ns_ = 0;                 // On the process's monotonic clock.
  int64_t doubt_ns_ = 0;                 // As in LifeEnd.
  std::optional<int64_t> witnessed_ns_;  // What witness() last noted.

  bool is_ours_ = false;  // To write to.
  std::optional<int64_t> base_ns_;
  std::optional<int64_t> told_ahead_ns_;  // In its place without ticks, only to date the opening.
  int64_t drift_ns_ = 0;
  uint64_t released_ = 0;
  const uint64_t freed_steps_ = ring_->released;
  // Ticks after a gap pass over some time, which a new root wants until one of them is saved.
  std::optional<uint64_t> may_return_to_;
  bool owes_room_ = false;  // Pieces before that may not all be freed.
};

}  // namespace

std::unique_ptr<Ring> read_ring(std::shared_ptr<RingHeader> ring, const RingShape& shape,
                                std::shared_ptr<ProcessProbe> process) {
  return std::make_unique<ProcessRing>(std::move(ring), shape, std::move(process));
}

}  // namespace laggard
