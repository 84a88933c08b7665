// What the user chooses for a run. The first root writes the lasting part into the run's header,
// and later roots follow the header.
#pragma once

#include <cstdint>
#include <string>

#include "model/block_shape.h"

namespace laggard::tree {

struct RunSettings {
  uint64_t budget_bytes = 1'000'000'000;
  uint64_t expected_steps = 0;    // If zero, the budget is paced over `expected_seconds`.
  uint64_t expected_seconds = 0;  // If that is zero too, there is no plan.
  uint32_t window_error_ppm = ErrorBounds{}.window_ppm;
  uint32_t region_error_ppm = *ErrorBounds{}.region_ppm;
  uint32_t tile_ranks = 0;  // If zero, this and the next follow from the number of ranks.
  uint32_t fan_in = 0;
  // For values that were measured elsewhere: nothing says when, or where.
  bool no_clock = false;
  bool no_hosts = false;
  std::string description{};  // As a word of format/description.h.

  uint32_t block_steps = 0;  // If zero, the root chooses. See schedule/block_lengths.h.
  // A smaller run takes so few bytes that its steps are better saved soon.
  uint32_t least_ranks_for_long_blocks = 256;
  uint64_t block_seconds = 120;     // A block closes after this long, however few steps it has.
  uint64_t deadline_seconds = 900;  // Rows that are this much later than others' become a gap.
  // Unless the user sets one, the deadline is only for a run's end and for rings that never fill.
  bool waits_while_rings_last = true;
  // No hang is told sooner. With the beats that find and confirm it, that is within 15 s.
  uint64_t hang_after_seconds = 10;
  // A smaller run gets a quicker failover, and costs its ranks little as it is.
  uint32_t least_resting_ranks = 64;
  // The user's word that no earlier attempt had this run's name. Its ranks may then run one after
  // another, so that some were sealed before the others began.
  bool takes_earlier_rows = false;

  Tiling tiling(uint32_t ranks, size_t aggregators = 1) const;
};

// Throws Error if the budget could not hold even one window of so many ranks.
void check_budget(const RunSettings& settings, uint32_t ranks = 1);

}  // namespace laggard::tree
