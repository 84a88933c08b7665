// An agent reads the scheduler's counts seldom, so it knows only roughly when a rank lost its
// core. The rank's rows tell more: its steps grew longer, or it worked while its peers waited. One
// thread.
#pragma once

#include <vector>

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

class LossDater {
 public:
  LossDater(const TileView& tile, bool by_clock) : tile_(tile), by_clock_(by_clock) {}

  // Those of `steps` in which the rank at `place` was held up by about `lost_ns`, or else all.
  StepRange narrow(uint32_t place, StepRange steps, int64_t lost_ns);

 private:
  // How long the step took the rank, or in a tick how long it worked.
  double load_ns(uint32_t place, uint64_t step) const;
  double peers_ns(uint64_t step);

  const TileView& tile_;
  const bool by_clock_;
  std::vector<double> peers_ns_;  // By step. Empty until it is needed.
};

}  // namespace laggard::tree
