// One process's pieces as the rows that a schedule asks for, whether they lie in its ring or in a
// segment. One thread at a time.
#pragma once

#include <string>
#include <vector>

#include "model/life.h"
#include "recorder/row_cutter.h"

namespace laggard {

class ScheduledRows {
 public:
  // Without `has_clock`, the pieces are all whole steps, and there are no ticks to cut.
  ScheduledRows(PieceSource& pieces, bool has_clock)
      : pieces_(pieces), cutter_(pieces), has_clock_(has_clock) {}

  // `base_ns` is the run's clock less that of the pieces.
  void follow(const Schedule& schedule, int64_t base_ns);
  const Schedule& schedule() const { return schedule_; }
  RowCutter& cutter() { return cutter_; }

  // Where the trace's `step` begins, on the pieces' clock. Where the program's steps cut, no time
  // does.
  Mark mark_of(uint64_t step) const;
  // How many steps have a row, if the pieces reach up to `known` on the run's clock.
  uint64_t steps(ProcessState state, Mark known);
  // As Ring::read(). A piece with more than `regions` regions counts as damaged.
  void read(uint64_t first, uint64_t end, size_t regions, std::string& rows);
  // For a process that has ended with so many rows: see LifeEnd.
  struct Tail {
    std::vector<int64_t> ns;
    bool is_lost = false;
  };
  const Tail& tail(uint64_t steps);

 private:
  const PieceSource& pieces_;
  RowCutter cutter_;
  const bool has_clock_;
  Schedule schedule_;
  int64_t base_ns_ = 0;
  // These two take a walk through the pieces, and hold until the schedule changes.
  std::optional<bool> last_span_is_empty_;
  std::optional<Tail> tail_;
};

}  // namespace laggard
