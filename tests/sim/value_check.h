// Holds one block's decoded values within their bounds, and its sums and lists exact.
#pragma once

#include <vector>

#include "sim/life_check.h"

namespace laggard::sim {

class ValueCheck {
 public:
  ValueCheck(const Evidence& evidence, const query::BlockReader& reader);

  // `lives` has just taken the window.
  void check(const query::Window& window, const LifeCheck& lives) const;

 private:
  void decode_work_steps();
  void check_tallies(const Tallies& tallies, size_t row, uint64_t step,
                     const ValuesByRank& truth) const;
  void check_counts(const query::Window& window, const LifeCheck& lives) const;
  void check_values(Layer layer, size_t plane, uint64_t step, const ValuesByRank& truth) const;

  const Evidence& evidence_;
  const query::Trace& trace_;
  const query::BlockReader& reader_;
  std::vector<Grid> tiles_;
  std::vector<Grid> work_tiles_;
  std::vector<Grid> count_tiles_;
};

}  // namespace laggard::sim
