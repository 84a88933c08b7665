// When each saved step of a block ran, and how a manifest holds that. Pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "format/trace.pb.h"
#include "model/block_shape.h"

namespace laggard::format {

// In a trace without a clock, all three times are zero.
struct StepTime {
  uint64_t step = 0;
  int64_t label = 0;  // The application's own number for it.
  int64_t end_unix_ms = 0;
  int64_t end_ns = 0;   // Since the run's start.
  int64_t wall_ns = 0;  // Its length by the wall clock.

  int64_t begin_ns() const { return end_ns - wall_ns; }
};

// `times` has one for each of the shape's saved steps. Their `end_unix_ms` is not stored.
void write_times(std::span<const StepTime> times, const BlockShape& shape, Block& block);

// One for each saved step; inside a wide block's windows the times are spread evenly. The run
// started at `start_unix_ms`. Throws Error if the manifest's lists do not fit the shape.
std::vector<StepTime> read_times(const Block& block, const BlockShape& shape,
                                 int64_t start_unix_ms);

// The same for version 1, which stored only when each step ended. `before` is the run's last saved
// step before the block, if any. A step whose beginning is unknown gets the length of the next.
std::vector<StepTime> read_times_v1(const Block& block, const BlockShape& shape,
                                    const StepTime* before);

}  // namespace laggard::format
