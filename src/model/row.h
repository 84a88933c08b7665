// A row is one process's values for one step, as it travels from an agent to a leaf.
// Needs no library, so the recorder can include it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace laggard {

// Blame comes from work only: the longest waits belong to the processes that arrived first.
// A count is no time. It shares a process's table and rows with the regions as far as the leaf, and
// is never among a block's regions.
// Only a ring's table has kUndecided. Its reader makes a Region of it that is_undecided().
enum class RegionKind : uint8_t { kWork = 0, kWait = 1, kCount = 2, kUndecided = 3 };

// Why a row has no values. Where several hold, the last counts.
enum class Lack : uint8_t {
  kNone,
  kDropped,       // The ring was full. Such a row is simply left out.
  kSkipped,       // The program said that it has none.
  kDamaged,       // Something else than the recorder wrote into the ring.
  kOtherVersion,  // The ring is of another release than the agent.
  kUnfinished,    // The process stands still in a recording call, which may yet add to this tick.
  kClocksApart,   // The process cut this time by a calendar that is not the run's.
  kOverLimit,     // A value passes kMaxStepNs, as a count can in the sum of a tick's steps.
  kNoRing,        // The process could not make one.
};

// Followed by `regions` little-endian nanosecond values in the order of the process's region table,
// then by padding to a multiple of eight bytes.
struct RowHeader {
  uint64_t step;
  int64_t label;        // The application's own number for this step. For a tick, its steps so far.
  int64_t end_unix_ns;  // The calendar when the ring was opened, and the steady time since.
  int64_t wall_ns;      // The step's length, or zero if the values were measured elsewhere.
  uint16_t regions;
  uint8_t value_bytes;  // 4 when every value of the row fits, else 8. Zero if it has a `lack`.
  Lack lack;
  uint32_t unbalanced;  // Begins without an end, and ends without a begin, during this step.

  size_t row_bytes() const {
    return sizeof(RowHeader) + (size_t{regions} * value_bytes + 7) / 8 * 8;
  }
};
static_assert(sizeof(RowHeader) == 40);

}  // namespace laggard
