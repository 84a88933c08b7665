// Counts how often one rank has passed through each of its regions, from its rows. One thread.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "model/block_shape.h"
#include "tree/alerts/habits.h"
#include "tree/wire/slab.h"

namespace laggard::tree {

class PassCounter {
 public:
  // `tick` is the row's length, or zero if it is one of the program's steps. It ended at `at`.
  // `table` is the rank's.
  void take(Slab slab, uint32_t row, std::span<const Region> table, net::Time tick, net::Time at);
  void add_to(Passes& passes, std::span<const Region> table) const;
  // Whether add_to() has news since the last call of this.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  struct Count {
    uint32_t thirds = 0;  // Of passes.
    net::Time counted_at = net::kAtOnce;
  };

  std::vector<Count> counts_;  // By place in the table.
  bool has_news_ = false;
};

}  // namespace laggard::tree
