// Adds up a ring's pieces into rows, from one mark to the next. Each moment of the process is in
// exactly one piece, and each part of a piece goes to exactly one row, whatever the marks. Times
// here are on the ring's clock. One thread at a time.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "recorder/piece_source.h"

namespace laggard {

class RowCutter {
 public:
  explicit RowCutter(PieceSource& pieces) : pieces_(pieces), position_(pieces.tail()) {}

  // These two append the row for the trace's `step`, or one that says why it has no values, or
  // nothing if it was dropped. A piece with more than `regions` regions counts as damaged. A sum
  // past kMaxStepNs is given as one more than that.
  void cut_step(uint64_t step, uint64_t own_step, size_t regions, std::string& rows);
  // All from `begin` up to the end's time or its step, whichever comes first. A piece that was busy
  // well past one of the marks cannot be divided there, and leaves both rows without values.
  void cut_span(uint64_t step, Mark begin, Mark end, int64_t tick_ns, size_t regions,
                std::string& rows);

  // Each region's time from `begin` on, as far as it can be read. The last is not zero.
  std::vector<int64_t> time_after(Mark begin);
  // Whether that misses the first part of a step, which was merged with those before, or is gone.
  bool lacks_start_of(uint64_t own_step);

  // Whether the last piece reaches over `begin`, and counts wholly in the span before.
  bool ends_in_span_before(Mark begin, int64_t tick_ns);

  // Starts to fetch so many steps after the last one that was cut, if they are like it.
  void prefetch(uint64_t steps) const { pieces_.prefetch(position_, steps * last_step_bytes_); }

  // Frees the pieces before `mark`. A span can tell if that took any of its time.
  void release(Mark mark);
  // Where the oldest piece that is left begins.
  int64_t unreleased_ns();

 private:
  // The pieces before `position` are all of earlier steps.
  struct Bookmark {
    uint64_t own_step = 0;
    uint64_t position = 0;
  };
  static constexpr uint64_t kBookmarkSteps = 16;

  Bookmark& bookmark_for(uint64_t own_step) {
    return bookmarks_[own_step / kBookmarkSteps % bookmarks_.size()];
  }
  // Moves to the first piece that is not wholly before `mark`.
  void seek(Mark mark);
  // Whether some of the time from `begin` on was freed, as part of steps that were given up.
  bool was_freed(Mark begin);
  // These take the step at `position_`. Most are one narrow piece, which needs no adding up.
  bool pass_on_whole_step(uint64_t step, size_t regions, std::string& rows);
  void add_up_step(uint64_t step, size_t regions, std::string& rows);
  void pass_step(uint64_t end_position);

  PieceSource& pieces_;
  // The pieces before `position_` all lie before `passed_`.
  uint64_t position_;
  uint64_t previous_position_ = 0;  // Of the last piece that seek() passed.
  Mark passed_{0, INT64_MIN};
  uint64_t last_step_bytes_ = 0;
  // For the two blocks that were read last, so that freeing one need not read it again.
  std::array<Bookmark, 2 * kBlockSteps / kBookmarkSteps + 1> bookmarks_;
};

}  // namespace laggard
