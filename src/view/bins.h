// How a chart gathers steps, and processes, into bins. The bins at the edges hold only what
// is in view, so no figure takes in anything else. Immutable values.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/range.h"
#include "query/selection.h"
#include "query/trace.h"

namespace laggard::view {

class StepBins {
 public:
  // The last of `widths` holds for all further bins. They differ where the axis is one of time.
  StepBins(uint64_t first_step, uint32_t count, std::span<const uint64_t> widths,
           StepRange in_view);
  StepBins(uint64_t first_step, uint32_t count, uint64_t steps_each,
           StepRange in_view = query::kEveryStep)
      : StepBins(first_step, count, {&steps_each, 1}, in_view) {}

  uint32_t count() const { return static_cast<uint32_t>(edges_.size() - 1); }
  StepRange steps() const { return in_view_.within({edges_[0], edges_.back() - edges_[0]}); }
  // With any steps that are out of view.
  StepRange whole(size_t bin) const { return {edges_[bin], edges_[bin + 1] - edges_[bin]}; }
  // How many bins end at or before `step`.
  uint32_t bins_before(uint64_t step) const;
  void keep_first(uint32_t bins) { edges_.resize(bins + 1); }

  // Calls `visit(bin, steps)` with each bin's share of `span`.
  template <typename Visit>
  void split(StepRange span, Visit visit) const {
    const StepRange shown = span.within(steps());
    if (shown.count == 0) return;
    for (size_t bin = bins_before(shown.first); edges_[bin] < shown.end(); ++bin) {
      visit(bin, whole(bin).within(shown));
    }
  }

 private:
  std::vector<uint64_t> edges_;
  StepRange in_view_;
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
  uint32_t rank = 0;  // Of its ranks in that bin, the lowest of those that stay longest.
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
  std::vector<Spot> spots(std::span<const RankRange> neighbours,
                          const query::Presence& presence) const;

 private:
  uint32_t count_;
  bool one_rank_each_ = true;
  std::vector<uint32_t> bin_of_rank_;  // count() if out of view.
  std::vector<RankRange> spans_;
  std::vector<std::vector<Spot>> spots_of_span_;
};

}  // namespace laggard::view
