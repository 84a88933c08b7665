// One process of a segment, read as its ring would be. One thread at a time.
#pragma once

#include <optional>

#include "recorder/ring.h"
#include "recorder/scheduled_rows.h"
#include "segment/footing.h"
#include "segment/segment_pieces.h"

namespace laggard::segment {

class SegmentRing final : public Ring {
 public:
  // `footing` places a ring that never learnt the run's clock.
  SegmentRing(Segment::Shared segment, size_t process,
              const format::Footing& footing = plain_calendars());

  RingStatus status() override;
  void follow(const Schedule& schedule, int64_t run_clock_ns) override;
  uint64_t released() override { return released_; }
  void read(uint64_t first, uint64_t end, std::string& rows) override;
  void release(uint64_t step) override;
  std::vector<RegionCalls> calls() override;
  std::string traffic() override { return process_.traffic(); }

  const stored::Process& stored() const { return process_; }
  uint32_t rank() const { return process_.life().rank(); }
  ProcessState state() const { return static_cast<ProcessState>(process_.life().state()); }
  uint32_t ranks() const { return pieces_.segment().head().ranks(); }
  const std::string& host() const { return pieces_.segment().origin().host(); }
  // The latest time in it, on the run's clock. Zero if it has no clock.
  int64_t last_ns() const;
  // Each region's time after the released steps, straight from the pieces.
  std::vector<int64_t> rest_of_life() {
    return rows_->cutter().time_after(rows_->mark_of(released_));
  }
  // Until the next read, it takes no memory for pieces.
  void rest() { pieces_.rest(); }

 private:
  // What status() tells of the unreleased pieces.
  struct Unreleased {
    int64_t begin_ns = 0;
    uint32_t tick_level = 0;
    bool is_too_fast = false;
    uint64_t first_own_step = 0;
  };

  bool has_clock() const;
  const Schedule& schedule() const { return rows_->schedule(); }
  Mark known() const { return {process_.own_steps(), process_.end_ns() + base_ns_}; }
  const Unreleased& unreleased();
  Pace pace();

  SegmentPieces pieces_;
  const stored::Process& process_;
  const std::string& table_;
  const size_t regions_;
  const int64_t base_ns_;
  std::optional<ScheduledRows> rows_;
  uint64_t released_ = 0;
  std::optional<Unreleased> unreleased_;
};

}  // namespace laggard::segment
