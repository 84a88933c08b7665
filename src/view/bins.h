// How a chart gathers steps, and processes, into equal bins. The bins at the edges hold only what
// is in view, so no figure takes in anything else. Immutable values.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/range.h"
#include "query/selection.h"
#include "query/trace.h"

namespace laggard::view {

struct StepBins {
  uint64_t first_step = 0;
  uint32_t count = 0;
  uint64_t steps_each = 1;
  StepRange in_view = query::kEveryStep;

  StepRange steps() const { return in_view.within({first_step, count * steps_each}); }
  // Where a bin would begin if it were all in view.
  uint64_t start_of(size_t bin) const { return first_step + bin * steps_each; }

  // Calls `visit(bin, steps)` with each bin's share of `span`.
  template <typename Visit>
  void split(StepRange span, Visit visit) const {
    const StepRange shown = span.within(steps());
    for (uint64_t step = shown.first; step < shown.end();) {
      const size_t bin = (step - first_step) / steps_each;
      const uint64_t stop = std::min(shown.end(), start_of(bin + 1));
      visit(bin, StepRange{step, stop - step});
      step = stop;
    }
  }
};

// A lane is a line of the heat map: a rank, at its place in some order, or a host with its ranks.
struct LaneGrid {
  uint32_t first_lane = 0;
  uint32_t count = 0;
  uint32_t lanes_each = 1;
  Range<uint32_t> in_view = {0, kMaxRanks};
};

// Where one of a line of values goes. The value stands for one rank, or for several neighbours.
struct Spot {
  uint32_t value = 0;  // Its place in the line.
  uint32_t bin = 0;
  uint32_t rank = 0;  // The lowest of its ranks in that bin.
};

class LaneBins {
 public:
  LaneBins(const Tiling& tiling, std::span<const uint32_t> lane_of_rank, LaneGrid grid);

  uint32_t count() const { return count_; }
  bool one_rank_each() const { return one_rank_each_; }
  // Empty if the rank is out of view.
  std::optional<uint32_t> bin_of(uint32_t rank) const {
    return bin_of_rank_[rank] < count_ ? std::optional(bin_of_rank_[rank]) : std::nullopt;
  }
  // For each tile with a rank in view: from the first such rank to the last. They rise.
  std::span<const RankRange> spans() const { return spans_; }
  // For a line with a value for each rank of that span.
  std::span<const Spot> spots(size_t span) const { return spots_of_span_[span]; }
  // For a line with a value for each of these ranges. One may reach into many bins, or none.
  std::vector<Spot> spots(std::span<const RankRange> neighbours) const;

 private:
  uint32_t count_;
  bool one_rank_each_ = true;
  std::vector<uint32_t> bin_of_rank_;  // count() if out of view.
  std::vector<RankRange> spans_;
  std::vector<std::vector<Spot>> spots_of_span_;
};

}  // namespace laggard::view
