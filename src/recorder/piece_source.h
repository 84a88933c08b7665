// The pieces of one process, in order, as a RowCutter reads them: from its ring, or from a segment.
// A position is a number that grows from one piece to the next. One thread at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "recorder/library/layout.h"

namespace laggard {

struct Piece {
  // Times with both ends included. Empty by default.
  struct Moments {
    int64_t first_ns = INT64_MAX;
    int64_t last_ns = INT64_MIN;

    bool overlaps(int64_t begin_ns, int64_t end_ns) const {
      return first_ns < end_ns && last_ns >= begin_ns;
    }
  };

  PieceHeader header{};
  const char* values = nullptr;  // Until this thread reads another piece.
  uint64_t end_position = 0;
  bool after_damage = false;  // Something between it and the piece before cannot be read.
  Moments unknown{};          // What an open piece cannot account for.

  // One more than the last region that it has a value for.
  size_t regions() const;
  void add_to(std::span<int64_t> ns) const;
};

class PieceSource {
 public:
  // The position of the oldest piece. Zero if none was ever freed.
  virtual uint64_t tail() const = 0;
  // Where the last whole piece ends.
  virtual const PieceStart& start() const = 0;
  virtual bool finished() const = 0;
  virtual bool has_ended() const = 0;
  // Whether the last piece, which may be open or freed, reaches past the end of the last step.
  virtual bool ends_within_step() const = 0;
  // If one piece holds the end of the last step and time after it: that time, by region. Empty if
  // no piece does, or if the time is not known. See AfterStep.
  virtual std::optional<std::vector<int64_t>> merged_after_last_step() const = 0;

  // The first sound piece from `position` on.
  virtual std::optional<Piece> at(uint64_t position) = 0;
  // Whether damage lies between `position` and the end. Needs at(position) to be empty.
  virtual bool ends_in_damage(uint64_t position) const = 0;
  // The pieces before `position` are of no more use.
  virtual void free_up_to(uint64_t position) = 0;

  // A short cut: the sound piece right at `position`, followed by its values, until this thread
  // reads another. It may always be null.
  virtual const PieceHeader* copy_of(uint64_t /*position*/) const { return nullptr; }
  // Only a hint, that these bytes will soon be read.
  virtual void prefetch(uint64_t /*position*/, uint64_t /*bytes*/) const {}

 protected:
  ~PieceSource() = default;
};

}  // namespace laggard
