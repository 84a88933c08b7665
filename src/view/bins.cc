#include "view/bins.h"

#include <algorithm>

namespace laggard::view {

StepBins::StepBins(uint64_t first_step, uint32_t count, std::span<const uint64_t> widths,
                   StepRange in_view)
    : edges_{first_step}, in_view_(in_view) {
  for (size_t bin = 0; bin < count; ++bin) {
    edges_.push_back(edges_.back() + widths[std::min(bin, widths.size() - 1)]);
  }
}

uint32_t StepBins::bins_before(uint64_t step) const {
  const std::span ends = std::span(edges_).subspan(1);
  return static_cast<uint32_t>(std::ranges::upper_bound(ends, step) - ends.begin());
}

LaneBins::LaneBins(const Tiling& tiling, std::span<const uint32_t> lane_of_rank, LaneGrid grid)
    : count_(grid.count), bin_of_rank_(tiling.ranks, grid.count) {
  std::vector<bool> taken(count_);
  for (uint32_t rank = 0; rank < tiling.ranks; ++rank) {
    const uint32_t lane = lane_of_rank[rank];
    if (lane < grid.first_lane || !grid.in_view.contains(lane)) continue;
    const uint32_t bin = (lane - grid.first_lane) / grid.lanes_each;
    if (bin >= count_) continue;
    bin_of_rank_[rank] = bin;
    one_rank_each_ = one_rank_each_ && !taken[bin];
    taken[bin] = true;
    if (spans_.empty() || tiling.tile_of(spans_.back().first) != tiling.tile_of(rank)) {
      spans_.push_back({rank, 0});
      spots_of_span_.emplace_back();
    }
    spots_of_span_.back().push_back({rank - spans_.back().first, bin, rank});
    spans_.back().count = rank + 1 - spans_.back().first;
  }
}

std::vector<Spot> LaneBins::spots(std::span<const RankRange> neighbours,
                                  const query::Presence& presence) const {
  std::vector<Spot> spots;
  std::vector<size_t> last_spot_in_bin(count_, SIZE_MAX);
  for (uint32_t value = 0; value < neighbours.size(); ++value) {
    for (uint32_t rank = neighbours[value].first; rank < neighbours[value].end(); ++rank) {
      const uint32_t bin = bin_of_rank_[rank];
      if (bin == count_) continue;
      size_t& last = last_spot_in_bin[bin];
      if (last == SIZE_MAX || spots[last].value != value) {
        last = spots.size();
        spots.push_back({value, bin, rank});
      } else if (presence.end_of(rank) > presence.end_of(spots[last].rank)) {
        spots[last].rank = rank;
      }
    }
  }
  return spots;
}

}  // namespace laggard::view
