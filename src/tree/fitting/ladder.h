// What a block gives up when it does not fit, a little at a time, in the order of docs/budget.md.
// Pure functions.
#pragma once

#include <cstdint>
#include <vector>

#include "format/trace.pb.h"
#include "summary/summary.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

// The detail of one attempt at a block.
struct Rung {
  std::vector<uint32_t> region_ppm{};  // Each region's bound or zero, or just one for all.
  std::vector<uint32_t> widths{};      // Of each window; or empty if all have `window_steps`.
  uint32_t window_steps = 1;
  bool step_lists = true;
  bool step_shifts = false;
  bool work_steps = false;
  uint32_t step_ppm = 0;  // Their bound, if it is looser than the windows'.

  // Estimates of the record's parts.
  double value_bytes = 0;
  double other_bytes = 0;
  // The next rung gives up something of another kind, so this one is worth a try if it may fit.
  bool last_of_kind = false;

  double bytes() const { return value_bytes + other_bytes; }
  void write_to(format::Block& block) const;
};

Rung full_detail(const format::Header& header);
// One window for all of so many steps, and nothing that can be given up.
Rung least_detail(uint32_t steps);

// What is known of a block at full detail.
struct Measured {
  BlockShape shape;
  Tallies tallies;
  wire::Noise noise;
  double summary_bytes = 0;
  double manifest_bytes = 0;

  // What `noise` expects of the values at full detail.
  double noise_bytes() const;
};

// From full detail to the least, each estimated to be smaller than the one before. The codec is
// taken to need `scale` times the bytes that the noise suggests.
std::vector<Rung> ladder_for(const Measured& block, double scale);

}  // namespace laggard::tree
