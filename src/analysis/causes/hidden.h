// Widened windows and ticks hide some of what ranks wait for, but not the waiting itself. This
// allows for it in the savings that were played. Pure functions.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// What a finding would save once those before it are fixed, the same if its work is dealt out, and
// what it would if it were the only one to be fixed.
struct Price {
  Saving in_turn;
  Saving dealt_out = in_turn;
  Saving alone = in_turn;

  Price holding(const Price& other) const {
    return {in_turn.holding(other.in_turn), dealt_out.holding(other.dealt_out),
            alone.holding(other.alone)};
  }
};

// There is a price for each cause, and a last one for the imbalance that they leave.
void allow_for_hidden_waiting(const Replay& replay, std::span<const Cause> causes,
                              std::span<Price> prices);

}  // namespace laggard::analysis
