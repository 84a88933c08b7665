#include "recorder/process_ring.h"

#include <algorithm>

#include "recorder/library/tick_level.h"
#include "recorder/library/warm_up.h"
#include "recorder/piece_reader.h"
#include "recorder/ring_names.h"
#include "recorder/row_cutter.h"

namespace laggard {
namespace {

// How soon a death is noticed. A process whose ticks rest on its being alive, since it makes no
// calls, is asked about more.
constexpr int64_t kUsualWatchNs = 1'000'000'000;
constexpr int64_t kCloseWatchNs = 90'000'000;
// A call that read the clock before a tick's end has so long to book its time.
constexpr int64_t kCallMarginNs = 5'000'000;
// Less in an open region, from a process's last step to its finish, is only its way out.
constexpr int64_t kLeastTailNs = 100'000'000;
// A recorder that has no room for a tick's piece tries again after so long.
constexpr int64_t kRetryNs = kShortestTickNs;

// Whole ticks, so that pieces that were cut before they knew the run's clock still fit it.
int64_t nearest_ticks(int64_t ns) {
  const int64_t half = ns < 0 ? -kShortestTickNs / 2 : kShortestTickNs / 2;
  return (ns + half) / kShortestTickNs * kShortestTickNs;
}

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
        state_(shape.magic == kRingMagic ? part_of<RingState>(ring_.get(), sizeof(RingHeader))
                                         : nullptr),
        process_(std::move(process)),
        names_(ring_.get(), shape, state_),
        pieces_(ring_.get(), shape),
        cutter_(pieces_),
        step_bytes_(shape.ring_bytes) {
    pid_ = process_->pid();
    if (state_ == nullptr) return;
    if (state_->is_handle != 0) pid_ = 0;
    if (state_->windows == Windows::kSteps) return;
    windows_ = state_->windows == Windows::kClock ? Windows::kClock : Windows::kAuto;
    step_bytes_ = std::min(state_->step_bytes, shape.ring_bytes);
    if (const int64_t base_ns = state_->base_ns;
        state_->base_checksum == checksum_of_base(base_ns)) {
      base_ns_ = base_ns;
      // A stray write could have left anything here, but hardly a time of this ring's life.
      if (state_->alive_ns <= process_->now_ns()) alive_ns_ = state_->alive_ns;
    }
  }

  RingStatus status() override {
    refresh();
    RingStatus status;
    status.rank = shape_.rank;
    status.ranks = shape_.ranks;
    status.state = process_state_;
    status.steps = steps();
    status.capacity_rows = capacity_rows();
    status.dropped_until = dropped_until(status.capacity_rows);
    status.patient = shape_.patient != 0;
    status.regions = names_.packed_regions();
    status.opened_unix_ns = shape_.opened_unix_ns;
    status.unix_ahead_ns = pieces_.unix_ahead_ns();
    if (state_ != nullptr) {
      status.age_ns = process_->now_ns() - pieces_.start().opened_ns;
      status.lived_ns = lived_ns();
    }
    status.pid = pid_;
    status.executable = names_.executable();
    status.group = names_.group();
    // Rows that were handed in say nothing of where a process is, or of when it last made a call.
    const bool hands_in = !has_clock() && pieces_.steps() > pieces_.start().step;
    if (state_ != nullptr && !hands_in && !pieces_.finished()) locate(status);
    if (has_clock()) status.pace = pace();
    if (has_clock() && pieces_.finished() && !schedule_.by_clock()) status.tail = tail();
    if (process_state_ != ProcessState::kRunning) status.ending = ending();
    status.awaits_run_clock = has_clock() && !base_ns_;
    if (base_ns_) status.run_clock_ns = process_->now_ns() + pieces_.start().drift_ns + *base_ns_;
    return status;
  }

  void follow(const Schedule& schedule, int64_t run_clock_ns) override {
    if (schedule.by_clock() && schedule.first_step == released_ &&
        schedule.begin.ns > schedule_.mark_of(released_).ns)
      may_return_to_ = released_;
    schedule_ = schedule;
    if (!has_clock()) return;
    const int64_t offset_ns = run_clock_ns - process_->now_ns();
    if (!base_ns_) base_ns_ = nearest_ticks(offset_ns);
    // The run's clock is the fastest of all hosts', so this one can only fall behind.
    const int64_t behind_ns = offset_ns - *base_ns_;
    drift_ns_ = std::max(drift_ns_, behind_ns / kShortestTickNs * kShortestTickNs);
    keep(state_->base_ns, *base_ns_);
    keep(state_->base_checksum, checksum_of_base(*base_ns_));
    keep(state_->drift_ns, drift_ns_);
    keep(state_->asked_level, schedule.by_clock() ? schedule.least_tick_level + 1 : 0);
    is_ours_ = true;
  }

  uint64_t released() override { return released_; }

  void read(uint64_t first, uint64_t end, std::string& rows) override {
    for (uint64_t step = first; step < end; ++step) {
      const Mark begin = mark_of(step);
      if (schedule_.is_own(step)) {
        cutter_.cut_step(step, begin.own_steps, names_.regions(), rows);
      } else if (has_clock()) {
        const Mark next = mark_of(step + 1);
        cutter_.cut_span(
            step, begin,
            schedule_.by_clock() ? Mark{UINT64_MAX, next.ns} : Mark{next.own_steps, INT64_MAX},
            tick_ns_at(schedule_.tick_level), names_.regions(), rows);
      }
    }
  }

  void expect_status() override {
    warm_up(this, sizeof *this);
    warm_up(process_.get(), 1);
    warm_up(ring_.get(), sizeof(RingHeader));
    if (state_ == nullptr) return;
    warm_up(&state_->changes, 1);
    warm_up(&state_->open, offsetof(OpenPiece, stack));
  }
  void expect_read(uint64_t rows) override { cutter_.prefetch(rows); }

  void release(uint64_t step) override {
    released_ = std::max(released_, step);
    is_ours_ = true;
    owes_room_ = true;
    refresh();
  }

  Unsaved unsaved() override {
    refresh();
    if (has_clock() && !pieces_.finished()) pieces_.close_open_piece(last_known_ns());
    const PieceStart& start = pieces_.start();
    Unsaved unsaved{.pieces = {},
                    .has_freed = pieces_.tail() > 0,
                    .released_steps = ring_->released,
                    .base_ns = base_ns_,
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

 private:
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
        .begins_step = header.begins_step != 0,
        .ends_step = header.ends_step != 0,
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
      const uint64_t head = state_->level_heads[level].load(std::memory_order_relaxed);
      if (head > position && head - position <= shape_.ring_bytes) highest = level;
    }
    return highest;
  }

  // On the ring's clock: no call that began before then can still book time.
  int64_t last_known_ns() const {
    return alive_ns_ + pieces_.start().drift_ns -
           (process_->has_timed_its_end() ? 0 : kCallMarginNs);
  }

  bool has_clock() const { return windows_ != Windows::kSteps; }

  // On the ring's clock. Where the program's steps cut, no time does.
  Mark mark_of(uint64_t step) const {
    Mark mark = schedule_.mark_of(step);
    const bool is_timed = has_clock() && mark.ns != 0 && !schedule_.is_own(step);
    if (!is_timed || __builtin_sub_overflow(mark.ns, base_ns_.value_or(0), &mark.ns)) {
      mark.ns = is_timed ? INT64_MAX : INT64_MIN;
    }
    return mark;
  }

  void refresh() {
    if (process_state_ == ProcessState::kRunning) {
      const bool may_have_ticks = has_clock() && (schedule_.by_clock() || pieces_.steps() == 0);
      if (is_ours_ && may_have_ticks) process_->time_its_end();
      const bool watch_closely =
          may_have_ticks &&
          process_->now_ns() -
                  std::max(alive_ns_, pieces_.last_call_ns() - pieces_.start().drift_ns) >=
              kCloseWatchNs;
      const bool ended = process_->has_ended(watch_closely ? kCloseWatchNs : kUsualWatchNs);
      pieces_.refresh();
      names_.refresh();
      if (ended) process_state_ = ProcessState::kDied;
      if (pieces_.finished()) process_state_ = ProcessState::kFinished;
      if (process_state_ == ProcessState::kDied) pieces_.note_death();
      const PieceStart& start = pieces_.start();
      alive_ns_ = std::max({alive_ns_, process_->alive_ns(), start.ns - start.drift_ns});
    }
    if (!is_ours_) return;
    free_settled_pieces();
    if (!has_clock()) return;
    keep(state_->alive_ns, alive_ns_);
    const int64_t until_ns = last_known_ns();
    if (schedule_.by_clock() && !pieces_.finished() &&
        (process_state_ == ProcessState::kDied || next_call_publishes(until_ns)))
      pieces_.close_open_piece(until_ns);
  }

  // Without room, a recorder goes on adding to its open piece. Only it knows how much of the ring
  // its ticks have taken, but before they run out they have doubled many times.
  bool next_call_publishes(int64_t ns) const {
    const size_t largest = piece_bytes(names_.regions(), true);
    if (pieces_.used_bytes() + 2 * largest > shape_.ring_bytes) return false;
    const bool has_failed = pieces_.was_called_when_due();
    if (!has_failed && pieces_.start().tick_level <= kTickDoublings) return true;
    return pieces_.used_bytes() <= usable_tick_bytes(shape_.ring_bytes - step_bytes_, largest) &&
           ns > pieces_.last_call_ns() + kRetryNs;
  }

  // What the open piece's level would be if the ring had had room.
  uint32_t roomy_level() const {
    const PieceStart& start = pieces_.start();
    return std::min(start.tick_level,
                    std::max(roomy_tick_level(start.ns - start.opened_ns, state_->asked_level),
                             small_ring_level(shape_.ring_bytes - step_bytes_,
                                              piece_bytes(names_.regions(), false))));
  }

  // Steps that were given up before the process got to them may yet be wanted as ticks. So one with
  // a clock goes on writing them, and keeps them while it has the room.
  void free_settled_pieces() {
    const Mark mark = mark_of(released_);
    const bool is_behind = has_clock() && pieces_.steps() < mark.own_steps;
    keep(ring_->released, is_behind ? pieces_.steps() : mark.own_steps);
    pieces_.free_up_to(pieces_.tail());
    if (schedule_.by_clock() && may_return_to_ == released_) return;
    if (!owes_room_ || (is_behind && pieces_.used_bytes() < step_bytes_ / 4)) return;
    cutter_.release(mark);
    owes_room_ = is_behind;
  }

  uint64_t steps() const {
    if (process_state_ == ProcessState::kRunning) return schedule_.steps_at(known());
    return schedule_.steps_of_ended(known(), has_clock(),
                                    pieces_.finished() || died_late_in_tick(known()));
  }

  // How far its pieces reach, on the run's clock.
  Mark known() const { return {pieces_.steps(), pieces_.known_ns() + base_ns_.value_or(0)}; }

  LifeEnd ending() const {
    const bool is_exact = pieces_.finished() || process_->has_timed_its_end();
    return {.own_steps = known().own_steps,
            .ns = has_clock() ? std::optional(known().ns) : std::nullopt,
            .lived_ns = state_ != nullptr ? lived_ns() : 0,
            .doubt_ns = is_exact ? std::optional<int64_t>(0) : std::nullopt};
  }

  RingStatus::Tail tail() {
    using enum RingStatus::Tail;
    const PieceStart& start = pieces_.start();
    if (pieces_.steps() > start.marked_steps) return kInLastRow;
    if (start.ns - start.last_step_end_ns < kLeastTailNs) return kNone;
    if (!tail_ns_) tail_ns_ = cutter_.booked_after(pieces_.steps());
    return *tail_ns_ >= kLeastTailNs ? kAfterRows : kNone;
  }

  // A tick that is cut short by a death has no row, unless that would lose more than a usual one.
  // The root then decides whether it is whole.
  bool died_late_in_tick(Mark death) const {
    if (!schedule_.by_clock() || !has_clock()) return false;
    const uint64_t step = schedule_.steps_at(death);
    const int64_t begin_ns =
        std::max(schedule_.mark_of(step + 1).ns - tick_ns_at(schedule_.tick_level),
                 schedule_.mark_of(step).ns);
    return death.ns - begin_ns > tick_ns_at(kUsualTickLevel);
  }

  // The inverse of laggard_ring_bytes. With wide rows in the ring, it goes by the mean of those
  // there.
  uint32_t capacity_rows() const {
    const auto regions = static_cast<uint32_t>(names_.regions());
    const size_t saving = state_ == nullptr ? sizeof(PieceHeader) - kVersion1HeaderBytes : 0;
    const bool wide = !schedule_.by_clock() && ring_->wide_end.load() > pieces_.tail();
    // Ticks get longer once they have filled half of their room.
    const size_t room = schedule_.by_clock() ? (shape_.ring_bytes - step_bytes_) / 2 : step_bytes_;
    const size_t last_row = std::min(room, piece_bytes(regions, true) - saving);
    const uint64_t held = pieces_.steps() - std::min(pieces_.steps(), mark_of(released_).own_steps);
    const size_t row_bytes = std::clamp<size_t>(pieces_.used_bytes() / std::max<uint64_t>(held, 1),
                                                piece_bytes(regions, false) - saving,
                                                piece_bytes(regions, wide) - saving);
    return (room - last_row) / row_bytes + 1;
  }

  // A ring with a clock merges steps instead, and one that is not overrun need not be searched.
  uint64_t dropped_until(uint32_t capacity_rows) {
    if (has_clock() || schedule_ != Schedule{} || pieces_.steps() <= released_ + capacity_rows) {
      return 0;
    }
    const std::optional<Piece> oldest = pieces_.at(pieces_.tail());
    if (oldest) return oldest->after_damage ? 0 : oldest->header.step;
    return pieces_.ends_in_damage(pieces_.tail()) ? 0 : pieces_.steps();
  }

  void locate(RingStatus& status) const {
    const OpenPiece& open = state_->open;
    const uint16_t region = open.stack[std::min(open.depth, OpenPiece::kMaxDepth)].region;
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
    return (pieces_.finished() ? start.ns - start.drift_ns : alive_ns_) - start.opened_ns;
  }

  // Where the pieces begin that need ticks of their own level. One that has only its still part
  // left can be cut anywhere.
  uint64_t first_busy_position() {
    const std::optional<Piece> oldest =
        schedule_.by_clock() ? pieces_.at(pieces_.tail()) : std::nullopt;
    const bool is_still =
        oldest && oldest->header.end_ns - oldest->header.still_ns < mark_of(released_).ns;
    return is_still ? oldest->end_position : pieces_.tail();
  }

  Pace pace() {
    const PieceStart& start = pieces_.start();
    const int64_t base_ns = base_ns_.value_or(0);
    // A process that runs may just be between counting a step and starting the next piece.
    const bool merges_now =
        pieces_.open_steps() > (process_state_ == ProcessState::kRunning ? 1 : 0);
    Pace pace{
        .windows = has_clock() && state_->windows == Windows::kClock ? Windows::kClock : windows_,
        .first_step_patience_ns = state_->first_step_seconds * int64_t{1'000'000'000},
        .has_waits = names_.has_waits(),
        .entered = names_.entered(),
        .opened_ns = start.opened_ns + base_ns,
        .drift_ns = start.drift_ns,
        .unreleased_ns = cutter_.unreleased_ns() + base_ns,
        .last_step_end_ns = start.last_step_end_ns + base_ns,
        .last_call_ns = std::min(pieces_.last_call_ns(), seen_ns()) + base_ns,
        .known_ns = seen_ns() + base_ns,
        .steps = pieces_.finished() ? start.marked_steps : pieces_.steps(),
        .usual_step_ns = start.usual_step_ns,
        .longest_step_ns = start.longest_step_ns,
        .ticks_since_step = start.pieces_since_step,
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
    const size_t room =
        usable_tick_bytes(shape_.ring_bytes - step_bytes_, piece_bytes(names_.regions(), true));
    pace.is_crowded = pieces_.used_bytes() >= room / 2 && start.tick_level > roomy_level();
    return pace;
  }

  const std::shared_ptr<RingHeader> ring_;
  const RingShape shape_;
  RingState* const state_;  // Null in version 1.
  const std::shared_ptr<ProcessProbe> process_;
  RingNames names_;
  PieceReader pieces_;
  RowCutter cutter_;

  Windows windows_ = Windows::kSteps;
  uint32_t step_bytes_;
  int64_t pid_ = 0;
  ProcessState process_state_ = ProcessState::kRunning;
  int64_t alive_ns_ = 0;  // On the process's monotonic clock.

  bool is_ours_ = false;  // To write to.
  Schedule schedule_;
  std::optional<int64_t> base_ns_;
  int64_t drift_ns_ = 0;
  std::optional<int64_t> tail_ns_;
  uint64_t released_ = 0;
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
