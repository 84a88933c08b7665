#include "tree/leaf/wide_stalls.h"

#include <algorithm>

#include "summary/stalls.h"
#include "tree/leaf/tile_grid.h"

namespace laggard::tree {
namespace {

// A reader trusts that the writer saw both sides of a stall. So the searches overlap, and each
// keeps those that begin in its own steps and end clear of its edge, as all of up to kBlockSteps
// do.
constexpr size_t kSideSteps = 4;
constexpr size_t kSearchedSteps = 3 * kBlockSteps;
constexpr size_t kOwnSteps = kSearchedSteps - kBlockSteps - 2 * kSideSteps;

}  // namespace

void add_wide_stalls(const BlockShape& shape, const TileView& tile, Summary& summary) {
  const std::vector<StepRange> steps = shape.single_steps();
  const auto step_at = [&](size_t place) {
    return place < steps.size() ? steps[place].first : UINT64_MAX;
  };
  BlockShape part = shape;
  for (size_t own = 0, next = 0; own < steps.size(); own = next) {
    const size_t end = std::min(own - std::min(own, kSideSteps) + kSearchedSteps, steps.size());
    next = end < steps.size() ? own + kOwnSteps : end;  // The last search has all that are left.
    part.windows.assign(steps.begin() + (end - std::min<size_t>(end, kSearchedSteps)),
                        steps.begin() + end);
    Summary found = summarize_tile(part, TileGrid(tile, part.regions, part.windows));
    const uint64_t edge = step_at(end < steps.size() ? end - kSideSteps : end);
    for (const std::span<const Stall> streak : streaks_in(found.stalls)) {
      if (streak[0].step >= step_at(own) && streak[0].step < step_at(next) &&
          streak.back().step < edge)
        summary.stalls.insert(summary.stalls.end(), streak.begin(), streak.end());
    }
    summary.stalls_dropped |= found.stalls_dropped;
    // Two searches may have cut one spell differently.
    const auto place_of = [](const Stall& of) { return std::tie(of.step, of.rank, of.region); };
    std::ranges::sort(summary.stalls);
    summary.stalls.erase(
        std::unique(summary.stalls.begin(), summary.stalls.end(),
                    [&](const Stall& a, const Stall& b) { return place_of(a) == place_of(b); }),
        summary.stalls.end());
    keep_worst_stalls(shape, summary);
  }
}

}  // namespace laggard::tree
