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
// A spike's usual time is that beside it, or else that of so many or more planes in which its peers
// took as long.
constexpr size_t kLeastLikeSteps = 2;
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

// Over its usual time, which is that of the steps around it, raised by as much as its peers rose.
// Empty if one of those is nearly as high, or too few have the region.
std::optional<int> ExcursionFinder::spike_height(std::span<const Level> levels, size_t rank,
                                                 size_t plane) const {
  const std::vector<Jumps::Step>& steps = jumps_.steps();
  const int own = levels[plane * sheet_.ranks + rank];
  LevelSample heights;
  size_t unlike = 0;
  for (size_t other = std::max(plane, kSidePlanes) - kSidePlanes;
       other <= std::min(plane + kSidePlanes, sheet_.planes - 1); ++other) {
    const int level = levels[other * sheet_.ranks + rank];
    const int shared = steps[plane].common - steps[other].common;
    if (other == plane || level == 0) continue;
    if (own - level < kOverNeighbours) return std::nullopt;
    heights.push_back(own - level - std::max(shared, 0));
    unlike += std::abs(shared) > kUnlikeSteps ? 1 : 0;
  }
  const bool alone = heights.size() < unlike + kSidePlanes;
  const int height = heights.empty() ? 0 : median_of(heights);
  if (!alone && height >= kSevereHeight) return height;
  // A rank need not follow its peers' rhythm in full. These are the steps in which they took as
  // long.
  LevelSample over_like;
  for (size_t other = 0; other < sheet_.planes && (alone || height >= kLoneHeight); ++other) {
    const int level = levels[other * sheet_.ranks + rank];
    if (other != plane && level != 0 &&
        std::abs(steps[plane].common - steps[other].common) < kLeastJump)
      over_like.push_back(own - level);
  }
  if (over_like.size() >= kLeastLikeSteps) return median_of(over_like);
  if (unlike < kSidePlanes || height < kLoneHeight) return std::nullopt;
  // In a step like no other, only its peers show what is usual.
  const auto line = levels.subspan(plane * sheet_.ranks, sheet_.ranks);
  return own - quantile(std::vector(line.begin(), line.end()), 0.5);
}

// Those from `first_found` on are the region's excursions so far.
void ExcursionFinder::add_lone_spikes(uint32_t region, std::span<const Level> levels,
                                      size_t first_found) {
  if (sheet_.planes < kLeastPlanes || !sheet_.peers) return;
  std::vector<Level> first(sheet_.ranks);
  std::vector<Level> second(sheet_.ranks);
  for (size_t plane = 0; plane < sheet_.planes; ++plane)
    keep_highest(levels.subspan(plane * sheet_.ranks, sheet_.ranks), first.data(), second.data());
  for (Excursion& found : std::span(found_).subspan(first_found)) {
    for (size_t plane = found.planes.first; plane < found.planes.end(); ++plane) {
      if (levels[plane * sheet_.ranks + found.rank] != first[found.rank] ||
          found.ns < kSevereRatio * found.usual_ns)
        continue;
      found.lone |= first[found.rank] >= second[found.rank] + kLoneHeight;
      first[found.rank] = 0;
    }
  }
  for (uint32_t rank = 0; rank < sheet_.ranks; ++rank) {
    if (second[rank] == 0 || first[rank] < std::max<int>(second[rank] + kLoneHeight, least_severe_))
      continue;
    uint32_t plane = 0;
    while (levels[plane * sheet_.ranks + rank] != first[rank]) ++plane;
    // At either end, beside a regrid, it may be new load.
    if ((plane == 0 || plane + 1 == sheet_.planes) &&
        jumps_.steps()[std::max(plane, 1U)].reshuffle > 0)
      continue;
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
