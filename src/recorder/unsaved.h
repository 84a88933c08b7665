// All that a ring still holds of a process that has ended, in a form that no layout of the ring
// decides. A segment stores it. Plain data.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/row.h"
#include "recorder/library/layout.h"

namespace laggard {

// The fields without a comment are those of PieceHeader and Piece.
struct LoosePiece {
  uint64_t step = 0;
  int64_t label = 0;
  int64_t end_unix_ns = 0;
  int64_t begin_ns = 0;
  int64_t end_ns = 0;
  int64_t still_ns = 0;
  uint16_t still_region = kNoRegion;
  Lack lack = Lack::kNone;
  bool begins_step = false;
  bool ends_step = false;
  bool is_overdue = false;
  bool after_damage = false;
  uint32_t unbalanced = 0;
  int64_t unknown_first_ns = INT64_MAX;
  int64_t unknown_last_ns = INT64_MIN;
  uint32_t tick_level = 0;    // The shortest ticks that it and all later pieces can be cut into.
  bool is_too_fast = false;   // It or a later piece has merged steps.
  std::vector<int64_t> ns{};  // By place in RingStatus::regions.
};

// Times are on the ring's own clock.
struct Unsaved {
  std::vector<LoosePiece> pieces;
  bool ends_in_damage = false;
  bool ends_within_step = false;  // These two are as in PieceSource.
  std::optional<std::vector<int64_t>> merged_after_last_step{};
  bool has_freed = false;       // Earlier pieces were settled.
  uint64_t released_steps = 0;  // So many of the process's own steps were.

  std::optional<int64_t> base_ns;  // The run's clock less the ring's, if the ring has learnt that.
  uint64_t own_steps = 0;          // That the process has ended.
  int64_t opened_ns = 0;
  int64_t end_ns = 0;  // The pieces reach up to here.
  int64_t end_unix_ns = 0;
};

}  // namespace laggard
