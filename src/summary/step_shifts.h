// What a widened tile keeps of its single steps: how far the mean of each strip of ranks lies from
// the share of its window that the step's sums give it. So a step in which only some ranks wrote
// output reads as such. They are estimates, and no bound rests on them. docs/spec/format.md has the
// stored form. Const methods may run on any thread.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/block_shape.h"
#include "model/grid.h"
#include "summary/summary.h"

namespace laggard {

// Each step's share of a window, by what the ranks outside its list spent in the region. They are
// even if the summary has no tallies of steps.
std::vector<double> shares_by_sums(const Summary& summary, Range<size_t> step_planes,
                                   size_t region);

class StepShifts {
 public:
  static constexpr uint32_t kStripRanks = 32;

  // `summary` is that of all ranks, and `steps` has a plane for each saved step of one tile.
  StepShifts(const BlockShape& shape, const Summary& summary, const GridSource& steps);
  // From the start of a tile's section. Throws Error on malformed bytes.
  StepShifts(const BlockShape& shape, const Summary& summary, uint32_t ranks,
             std::string_view section);

  // To go before the codec's part of a tile's section, which past() finds again.
  std::string stored() const;
  static std::string_view past(std::string_view section);

  // For each strip, in units. Empty if all are zero.
  std::span<const int32_t> line(size_t step_plane, size_t region) const {
    return lines_[region * units_ns_.size() + step_plane];
  }
  double unit_ns(size_t step_plane, size_t region) const;

 private:
  StepShifts(const BlockShape& shape, const Summary& summary, uint32_t ranks);
  void measure(const BlockShape& shape, const Summary& summary, const GridSource& steps,
               size_t region);
  template <typename Coder>
  void code(Coder& coder);

  size_t strips_;
  std::vector<double> units_ns_;  // The finest, for each saved step. Zero if it is a whole window.
  std::vector<uint32_t> coarseness_;  // For each region, how many of those make its unit.
  std::vector<std::vector<int32_t>> lines_;
};

}  // namespace laggard
