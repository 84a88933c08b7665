// A severe spike that towers over all of its rank's other steps is a stall, however noisy its peers
// are, and however many larger jumps there are to examine.
#include <algorithm>

#include "model/quantile.h"
#include "model/vectorised.h"
#include "summary/excursions.h"

namespace laggard {
namespace {

// Fewer planes do not show what a rank never does.
constexpr size_t kLeastPlanes = 16;
// A spike's usual time is the median of so many planes on each side.
constexpr size_t kSidePlanes = 5;
// It is this much higher than each of those (1.7 times).
constexpr int kOverNeighbours = 3 * kLevelsPerDoubling / 4;

LAGGARD_VECTORISED void keep_highest(std::span<const Level> line, Level* __restrict first,
                                     Level* __restrict second) {
  for (size_t i = 0; i < line.size(); ++i) {
    second[i] = std::max(second[i], std::min(first[i], line[i]));
    first[i] = std::max(first[i], line[i]);
  }
}

}  // namespace

// Beyond what its peers rose by. Empty if the steps around it are of another kind, or lack the
// region.
std::optional<int> ExcursionFinder::spike_height(std::span<const Level> levels, size_t rank,
                                                 size_t plane) const {
  const std::vector<Jumps::Step>& steps = jumps_.steps();
  const int own = levels[plane * sheet_.ranks + rank];
  std::vector<int> heights;
  for (size_t other = plane - std::min(plane, kSidePlanes);
       other < std::min(plane + kSidePlanes + 1, sheet_.planes); ++other) {
    const int level = levels[other * sheet_.ranks + rank];
    const int shared = steps[plane].common - steps[other].common;
    if (other == plane || level == 0 || std::abs(shared) > kUnlikeSteps) continue;
    if (own - level < kOverNeighbours) return std::nullopt;
    heights.push_back(own - level - std::max(shared, 0));
  }
  if (heights.size() < kSidePlanes) return std::nullopt;
  return quantile(std::move(heights), 0.5);
}

// Those from `first_found` on are the region's excursions so far.
void ExcursionFinder::add_lone_spikes(uint32_t region, std::span<const Level> levels,
                                      size_t first_found) {
  if (sheet_.planes < kLeastPlanes || sheet_.ticks || !sheet_.peers) return;
  std::vector<Level> first(sheet_.ranks);
  std::vector<Level> second(sheet_.ranks);
  for (size_t plane = 0; plane < sheet_.planes; ++plane)
    keep_highest(levels.subspan(plane * sheet_.ranks, sheet_.ranks), first.data(), second.data());
  for (const Excursion& found : std::span(found_).subspan(first_found)) {
    for (size_t plane = found.planes.first; plane < found.planes.end(); ++plane) {
      if (levels[plane * sheet_.ranks + found.rank] == first[found.rank]) first[found.rank] = 0;
    }
  }
  for (uint32_t rank = 0; rank < sheet_.ranks; ++rank) {
    if (second[rank] == 0 || first[rank] < second[rank] + kLoneHeight) continue;
    uint32_t plane = 0;
    while (levels[plane * sheet_.ranks + rank] != first[rank]) ++plane;
    // At either end it may be new load.
    if (plane == 0 || plane + 1 == sheet_.planes) continue;
    const std::optional<int> height = spike_height(levels, rank, plane);
    if (!height || *height < kSevereHeight) continue;
    const double ns = sheet_.work_ns(region, plane, rank);
    const double usual_ns = ns / ratio_of(*height);
    found_.push_back({.rank = rank,
                      .region = region,
                      .planes = {plane, 1},
                      .usual_of_plane = {static_cast<float>(usual_ns)},
                      .ns = ns,
                      .usual_ns = usual_ns,
                      .lone = true});
  }
}

}  // namespace laggard
