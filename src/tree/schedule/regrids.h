// Foresees the steps at which a program deals its load out anew. The codec pays once for each
// stretch between two of them in a block, so a block that ends at one saves paying twice. A wrong
// guess only costs those bytes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "summary/summary.h"

namespace laggard::tree {

// The steps of a block in which far more ranks than usual are new among the slowest of the work
// regions. `steps` has a plane for each saved step.
std::vector<uint64_t> find_regrids(const BlockShape& shape, const Tallies& steps);

class Regrids {
 public:
  // Later ones than before, in order.
  void note(std::span<const uint64_t> steps);
  // From `first` to the last regrid that is foreseen in the second half of `most` steps, or else
  // all of them.
  uint32_t steps_to_last(uint64_t first, uint32_t most) const;

 private:
  std::vector<uint64_t> latest_;
};

}  // namespace laggard::tree
