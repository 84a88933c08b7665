// A tile's section in the stepwise mode, for values that are mostly noise: the levels, and then
// each line in turn as a prediction from the lines before it. Callable from any thread.
#pragma once

#include <string>
#include <string_view>

#include "codec/decode/frozen/lattice.h"
#include "codec/decode/frozen/symbols.h"
#include "codec/decode/output.h"
#include "codec/decode/v2/stepwise/levels.h"

namespace laggard::codec {

// What a writer knows and wants. This class itself is a reader's: it has nothing.
class StepwiseChoices {
 public:
  virtual ~StepwiseChoices() = default;

  // Also sets `pattern` to the true one.
  virtual LevelPlan level_plan(size_t /*region*/, const LevelCoder&, ConstLine& /*pattern*/) {
    return {};
  }
  virtual int guard(size_t /*region*/) { return 0; }
  virtual void corrections(size_t /*window*/, size_t /*region*/, Grain, ConstLine /*predicted*/,
                           Symbols&) {}
  // Capped at tenth place. Only a live line has any meaning.
  virtual ConstLine truth(size_t /*window*/, size_t /*region*/) { return {}; }
};

std::string write_stepwise(const Tile& tile, StepwiseChoices& choices);

// These throw Error on malformed bytes.
void read_stepwise(const Tile& tile, std::string_view stored, Output& out);
// Fills one plane with each rank's sum over the block's windows.
void read_stepwise_levels(const Tile& tile, std::string_view stored, Grid& sums);

}  // namespace laggard::codec
