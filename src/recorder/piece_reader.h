// Walks the pieces of one ring. The application can overwrite any byte of its ring by accident, so
// everything is copied before it is checked, and damage hides only the pieces that it hit. One
// thread at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "recorder/piece_source.h"

namespace laggard {

class PieceReader final : public PieceSource {
 public:
  // `shape` is a checked copy.
  PieceReader(RingHeader* ring, const RingShape& shape);

  // Looks at the recorder's counters again. One that makes no sense keeps its last value.
  void refresh();
  bool finished() const override { return finished_; }
  bool has_sound_start() const { return sound_start().has_value(); }
  void note_death() { has_died_ = true; }
  bool ends_within_step() const override {
    return start_.begins_step == 0 || (open_ && open_->header.count > 0);
  }
  std::optional<std::vector<int64_t>> merged_after_last_step() const override;
  bool has_ended() const override { return finished_ || has_died_; }
  uint64_t steps() const { return steps_; }
  // So many have ended since the open piece began, at the least.
  uint64_t open_steps() const { return open_steps_; }
  uint64_t tail() const override { return tail_; }
  uint64_t used_bytes() const { return head_ - tail_; }
  const RingGrowth& growth() const { return growth_; }
  uint64_t ring_bytes() const { return uint64_t{shape_.ring_bytes} + growth_.bytes; }
  // Spares it the accounts of regions that the process has not named.
  void expect_regions(size_t named);
  // The last sound one that was seen.
  const PieceStart& start() const override { return start_; }
  int64_t last_call_ns() const;
  // Whether a call has come after the open piece's deadline, and not published it.
  bool was_called_when_due() const { return last_call_ns() >= deadline_ns(); }
  int64_t unix_ahead_ns() const { return start_.unix_ns - (start_.ns - start_.drift_ns); }

  // Takes the open piece as going on until `ns`, if no call can add to it any more. One that a
  // process has left half written for long, or by its death, goes on too. Only if that call cannot
  // be accounted for is its time unknown. That of a finished process ends with its last call.
  void close_open_piece(int64_t ns);
  // Each region's time in the open piece up to `ns`, which binds nobody. Empty in mid-call.
  std::vector<int64_t> peek_at_open_piece(int64_t ns) const;
  // The pieces reach up to here.
  int64_t known_ns() const { return open_ ? open_->header.end_ns : start_.ns; }

  // The first sound piece from `position` on. After the last comes the open one, if it was closed.
  std::optional<Piece> at(uint64_t position) override;
  // The sound piece right at `position`, followed by its values, until this thread reads another.
  // Null if there is none.
  const PieceHeader* copy_of(uint64_t position) const override;
  // Starts to fetch pieces, which are in the recorder's cache or in none.
  void prefetch(uint64_t position, uint64_t bytes) const override;
  bool ends_in_damage(uint64_t position) const override { return position < head_; }

  // Lets the recorder overwrite all before `position`, and mends what a stray write did there.
  void free_up_to(uint64_t position) override;

 private:
  // The open piece, as if it ended now.
  struct Ended {
    PieceHeader header{};
    std::vector<int64_t> ns{};
  };

  int64_t deadline_ns() const;
  std::optional<PieceStart> sound_start() const;
  // Empty if its sums do not add up.
  std::optional<Ended> copy_open_piece(int64_t ns, bool is_in_call) const;
  bool close_sound_piece(int64_t ns, bool is_in_call);
  void close_around_call(int64_t ns);
  // After the head has been read, so that it holds for all pieces up to there.
  void follow_growth();
  void follow_other_reader(uint64_t head);
  const char* place_of(uint64_t position) const;

  RingHeader* ring_;
  RingShape shape_;
  RingGrowth growth_;
  size_t regions_ = shape_.max_regions;
  bool frees_ = false;
  bool finished_ = false;
  bool has_died_ = false;
  uint64_t steps_ = 0;
  uint64_t open_steps_ = 0;
  uint64_t tail_;
  uint64_t head_;
  uint64_t seen_tail_;  // In the ring, whether or not it made sense.
  PieceStart start_{};
  std::optional<Ended> open_;
  Piece::Moments unknown_;  // Of the open piece.
  // The open piece has been unsound, with no sign of another call, since that time.
  struct HalfWritten {
    uint64_t head = 0;
    int64_t last_ticks = 0;
    int64_t since_ns = 0;
  };
  std::optional<HalfWritten> half_written_;
  // The last damage that was searched through.
  uint64_t damage_begin_ = 0;
  uint64_t damage_end_ = 0;
};

}  // namespace laggard
