// The last word on each line of the stepwise mode. Cells are as wide for a small value as for a
// large one, so corrections keep the finer bound for small values. They also make good any rounding
// of the floats, which is how the writer checks every value. For one thread.
#pragma once

#include <vector>

#include "codec/decode/v2/stepwise/tile.h"

namespace laggard::codec {

// Below this many tolerances a guarded value's allowance is less than the tolerance.
inline constexpr float kSmallTolerances = kAllowedPart;

class SmallValueCoder {
 public:
  // Codes each region's guard.
  SmallValueCoder(const Tile& tile, Channel& channel, StepwiseChoices& choices);

  // Uses up `middles`, those of the line's cells. A reader's finished values go to `out`.
  void code(size_t window, size_t region, Line middles, Output* out);

 private:
  const Tile& tile_;
  StepwiseChoices& choices_;
  SymbolCoder coder_;
  Symbols corrections_;
  std::vector<Grain> grains_;
  Lines held_;  // In a guarded region: each rank's last value, in units of its line's scale.
};

}  // namespace laggard::codec
