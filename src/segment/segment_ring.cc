#include "segment/segment_ring.h"

#include <algorithm>

#include "format/process_facts.h"
#include "model/packed_regions.h"
#include "segment/possible_times.h"

namespace laggard::segment {

SegmentRing::SegmentRing(Segment::Shared segment, size_t process, const format::Footing& footing)
    : pieces_(std::move(segment), process),
      process_(pieces_.process()),
      table_(pieces_.segment().head().tables(static_cast<int>(process_.table()))),
      regions_(unpack_regions(table_).size()),
      base_ns_(awaits_run_clock(process_) ? base_by_calendar(process_, footing)
                                          : process_.base_ns()),
      rows_(std::in_place, pieces_, has_clock()) {
  rows_->follow({}, base_ns_);
}

bool SegmentRing::has_clock() const {
  return process_.pace().windows() != static_cast<uint32_t>(Windows::kSteps);
}

int64_t SegmentRing::last_ns() const {
  return has_clock() ? std::max(process_.end_ns(), process_.pace().known_ns()) + base_ns_ : 0;
}

RingStatus SegmentRing::status() {
  const format::Life& life = process_.life();
  RingStatus status;
  status.rank = life.rank();
  status.ranks = ranks();
  status.state = state();
  status.unreadable = static_cast<Lack>(process_.unreadable());
  if (status.unreadable != Lack::kNone) return status;
  status.steps = rows_->steps(state(), known());
  status.capacity_rows = process_.capacity_rows();
  if (!has_clock() && schedule() == Schedule{} && status.steps > released_ + status.capacity_rows)
    status.dropped_until = unreleased().first_own_step;
  status.patient = process_.patient();
  status.regions = table_;
  status.opened_unix_ns = life.incarnation();
  status.origin = process_.origin();
  status.executable = process_.executable();
  status.group = life.group();
  if (life.has_region()) status.open_region = static_cast<int32_t>(life.region());
  status.open_for_ns = process_.open_for_ns();
  status.clock_error_ms = process_.clock_error_ms();
  if (has_clock()) status.pace = pace();
  if (process_.has_base_ns()) status.opened_ns = process_.opened_ns() + base_ns_;
  if (!life.has_end()) return status;
  status.ending = format::from_message(life.end());
  status.ending->own_steps = known().own_steps;
  status.ending->tail_ns = rows_->tail(status.steps).ns;
  status.ending->lost_tail = rows_->tail(status.steps).is_lost;
  if (has_clock()) status.ending->ns = known().ns;
  return status;
}

// A new schedule may want time that the last one had passed over.
void SegmentRing::follow(const Schedule& schedule, int64_t /*run_clock_ns*/) {
  if (schedule == this->schedule()) return;
  pieces_.rewind();
  rows_.emplace(pieces_, has_clock()).follow(schedule, base_ns_);
  release(std::exchange(released_, 0));
  unreleased_.reset();
}

void SegmentRing::read(uint64_t first, uint64_t end, std::string& rows) {
  rows_->read(first, end, regions_, rows);
}

// Steps that were given up before the process got to them may yet be wanted as ticks.
void SegmentRing::release(uint64_t step) {
  if (step <= released_) return;
  released_ = step;
  const Mark mark = rows_->mark_of(step);
  if (has_clock() && process_.own_steps() < mark.own_steps) return;
  rows_->cutter().release(mark);
  unreleased_.reset();
}

std::vector<RegionCalls> SegmentRing::calls() {
  std::vector<RegionCalls> calls;
  calls.reserve(process_.calls_size());
  for (int region = 0; region < process_.calls_size(); ++region)
    calls.push_back({process_.calls(region), process_.shortest_call_ns(region)});
  return calls;
}

const SegmentRing::Unreleased& SegmentRing::unreleased() {
  if (unreleased_) return *unreleased_;
  Unreleased& rest = unreleased_.emplace(Unreleased{.begin_ns = process_.end_ns()});
  const std::optional<Piece> oldest = pieces_.at(pieces_.tail());
  if (!oldest) {
    if (!pieces_.ends_in_damage(pieces_.tail())) rest.first_own_step = process_.own_steps();
    return rest;
  }
  const PieceHeader& header = oldest->header;
  rest.begin_ns = header.begin_ns;
  rest.is_too_fast = SegmentPieces::last_read().is_too_fast();
  if (!oldest->after_damage) rest.first_own_step = header.step;
  // A piece that has only its still part left can be cut anywhere.
  const bool is_still =
      schedule().by_clock() && header.end_ns - header.still_ns < rows_->mark_of(released_).ns;
  if (!is_still || pieces_.at(oldest->end_position))
    rest.tick_level = SegmentPieces::last_read().tick_level();
  return rest;
}

Pace SegmentRing::pace() {
  const stored::Pace& sealed = process_.pace();
  const Unreleased& rest = unreleased();
  // No checksum guards this one in a ring, so a sound segment may have any.
  const int64_t last_call_ns =
      std::min(std::max(sealed.last_call_ns(), process_.opened_ns() - kAgesNs), sealed.known_ns());
  return {.windows = static_cast<Windows>(sealed.windows()),
          .first_step_patience_ns = sealed.first_step_patience_ns(),
          .has_waits = sealed.has_waits(),
          .entered = sealed.entered(),
          .opened_ns = process_.opened_ns() + base_ns_,
          .drift_ns = sealed.drift_ns(),
          .unreleased_ns = rest.begin_ns + base_ns_,
          .last_step_end_ns = sealed.last_step_end_ns() + base_ns_,
          .last_call_ns = last_call_ns + base_ns_,
          .longest_still_ns = sealed.longest_still_ns(),
          .known_ns = sealed.known_ns() + base_ns_,
          .steps = sealed.steps(),
          .lengths = {.usual_ns = sealed.usual_step_ns(),
                      .quickest_ns = sealed.quickest_step_ns(),
                      .longest_ns = sealed.longest_step_ns()},
          .too_fast = rest.is_too_fast,
          .tick_level = rest.tick_level};
}

}  // namespace laggard::segment
