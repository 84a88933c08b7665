// Which stretches of a rank's series are excursions.
#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "model/quantile.h"
#include "summary/excursions.h"

namespace laggard {
namespace {

// The least height in standard deviations of the rank's own noise: of one severe point, of one
// mild point, and of however many.
constexpr double kSevereDeviations = 4;
constexpr double kMildDeviations = 7;
constexpr double kLastingDeviations = 3;

// A rank's own time is unchanged within this (28%).
constexpr int kUnchanged = 180;
// A time that lies this far below that of the steps around it (32 times) is all noise.
constexpr int kNegligible = 5 * kLevelsPerDoubling;
// A long stretch needs a point outside it for every so many inside.
constexpr int kPointsPerBaselinePoint = 16;
// Below this ratio, a rise of all regions with only one calm edge is more likely load.
constexpr double kClearRatio = 1.5;
// One large value is severe from this ratio. That is less than a reader asks of decoded values, so
// that whatever it would find there is stored too.
constexpr double kLargeSevereRatio = 1.8;

}  // namespace

// Some rises exist only against a common level that does not apply to the rank.
void ExcursionFinder::raise_baseline(std::span<const Level> levels, const RankSeries& series,
                                     Stretch& stretch) const {
  const auto common_at = [&](int point) {
    return jumps_.steps()[series.points[point].plane].common;
  };
  const int middle = (stretch.first + stretch.last) / 2;
  const int beside =
      stretch.first > 0 ? stretch.first - 1 : std::min(stretch.last + 1, series.size() - 1);
  const int fall = common_at(beside) - common_at(middle);
  // The others did less, and this rank went on as before. If they often do, it is compared with
  // what it takes then.
  const auto recurs = [&](int direction) {
    const int end = direction > 0 ? stretch.last : stretch.first;
    return side_levels(levels, series.rank, series.points[end].plane, direction, true).size() > 1;
  };
  if (fall > 0 && std::abs(stretch.height() - fall) < kUnchanged && !(recurs(-1) && recurs(1)))
    stretch.baseline += fall;
  if (!series.mixed) return;
  // Its place among the ranks in steps of another kind says nothing of its place in this one.
  const auto line = levels.subspan(series.points[middle].plane * sheet_.ranks, sheet_.ranks);
  const Level peers = quantile(std::vector(line.begin(), line.end()), 0.5);
  stretch.baseline = std::max(stretch.baseline, peers - common_at(middle));
}

// The rank's levels in the nearest planes on one side in which it worked there. With `as_short`,
// only in those that were about as short for all ranks.
ExcursionFinder::Side ExcursionFinder::side_levels(std::span<const Level> levels, size_t rank,
                                                   uint32_t from, int direction,
                                                   bool as_short) const {
  const auto is_alike = [&](uint32_t plane) {
    return std::abs(jumps_.steps()[plane].common - jumps_.steps()[from].common) <= kUnchanged;
  };
  Side side;
  for (uint32_t plane = from + direction, left = as_short ? kReachOfShortSteps : sheet_.planes;
       plane < sheet_.planes && side.size() < kSidePlanes && left > 0; plane += direction, --left) {
    const Level level = levels[plane * sheet_.ranks + rank];
    if (level != 0 && (!as_short || is_alike(plane))) side.push_back(level);
  }
  return side;
}

// What the rank really took beside those planes, whatever the others did. That is on the slower
// side if `both` count, or if too few planes show that the other side is quicker.
Level ExcursionFinder::level_beside(std::span<const Level> levels, size_t rank,
                                    Range<uint32_t> planes, bool both) const {
  std::array<Side, 2> sides;
  for (const int direction : {-1, 1}) {
    auto& side = sides[direction > 0 ? 1 : 0];
    const uint32_t from = direction > 0 ? planes.end() - 1 : planes.first;
    side = side_levels(levels, rank, from, direction, false);
    // Steps that were longer for all say nothing of this one.
    Side as_short = side_levels(levels, rank, from, direction, true);
    if (as_short.size() > 1 && std::ranges::max(side) > std::ranges::max(as_short) + kUnchanged) {
      const auto least = static_cast<Level>(std::max(std::ranges::max(side) - kNegligible, 0));
      for (Level& level : as_short) level = std::max(level, least);
      side = as_short;
    }
    std::ranges::sort(side);
  }
  const auto [fewer, more] = std::minmax({sides[0].size(), sides[1].size()});
  both |= fewer == 0 || more < kSidePlanes;
  const Level before = sides[0].empty() ? 0 : sides[0][sides[0].size() / 2];
  const Level after = sides[1].empty() ? 0 : sides[1][sides[1].size() / 2];
  return both ? std::max(before, after) : std::min(before, after);
}

bool ExcursionFinder::stands_out(const RankSeries& series, const Stretch& stretch) const {
  const uint32_t first_plane = series.points[stretch.first].plane;
  if (stretch.height() < kLeastJump ||
      series.points[stretch.last].plane - first_plane >= kLongestStallSteps ||
      (series.size() - stretch.length()) * kPointsPerBaselinePoint < stretch.length())
    return false;
  const bool large =
      stretch.length() == 1 && stretch.level + jumps_.steps()[first_plane].common >= least_large_;
  const bool severe =
      ratio_of(stretch.height()) >= (large ? kLargeSevereRatio : sheet_.severe_ratio);
  if (!is_severe(stretch) && stretch.length() <= kBriefPoints &&
      stretch.height() < tick_jump_ + kLeastJump)
    return false;
  if (severe && stretch.length() <= kBriefPoints && series.towers(stretch)) return true;
  // A jump is the difference of two noisy levels.
  const double peers_noise = jumps_.usual_scatter() / std::numbers::sqrt2;
  double noise = series.noise;
  if (severe && series.size() < kPointsForNoise &&
      jumps_.steps()[std::max(first_plane, 1U)].sampled)
    noise = peers_noise;
  if (!severe) noise = std::max(noise, peers_noise);
  const double deviations =
      (severe ? kSevereDeviations : kMildDeviations) / std::sqrt(stretch.length());
  if (stretch.height() < noise * std::max(deviations, kLastingDeviations)) return false;

  // A severe stall may fade out, if it is brief.
  const RankSeries::Ends ends =
      series.ends_of(stretch, severe && stretch.length() > kBriefPoints ? sheet_.edge_planes : 0);
  if (ends.gentle > 0 && (!severe || stretch.length() > kBriefPoints || ends.gentle == ends.seen))
    return false;
  return series.is_unusual(stretch, severe);
}

// A regrid gives a rank more of everything, until the next one.
bool ExcursionFinder::is_new_load(uint32_t region, const RankSeries& series,
                                  const Stretch& stretch) const {
  const bool starts = stretch.first > 0;
  const bool ends = stretch.last + 1 < series.size();
  const uint32_t inside = series.points[starts ? stretch.first : stretch.last].plane;
  const uint32_t outside = series.points[starts ? stretch.first - 1 : stretch.last + 1].plane;
  const auto wide = [&] { return rank_wide(region, series.rank, inside, outside); };
  // A region that skips steps cannot show how long the rise lasted, but the others can.
  const uint32_t beside = starts ? inside - 1 : inside + 1;
  if (beside != outside && sheet_.work_ns(region, beside, series.rank) == 0 &&
      wide().value_or(false) && !rank_wide(region, series.rank, inside, beside).value_or(false))
    return true;

  const bool moved_before = series.reshuffled_beside(stretch.first, -1, stretch.height());
  const bool moved_after = series.reshuffled_beside(stretch.last, 1, stretch.height());
  if (!moved_before && !moved_after) return false;
  const bool calm_edge = (starts && !moved_before) || (ends && !moved_after);
  if (calm_edge) return ratio_of(stretch.height()) < kClearRatio && wide().value_or(true);
  if (!is_severe(stretch)) return stretch.length() > 1 || wide().value_or(true);
  return stretch.length() > 1 && wide().value_or(stretch.length() > kBriefPoints);
}

// Whether the rank's other work rose by half as much or more. Empty if it has none. Regions that
// ran in only one of the two steps say nothing about load.
std::optional<bool> ExcursionFinder::rank_wide(uint32_t region, uint32_t rank, size_t inside_plane,
                                               size_t outside_plane) const {
  double inside_ns = 0, outside_ns = 0;
  for (const size_t other : regions().first(std::min(regions_.size(), kMainRegions))) {
    if (other == region) continue;
    const double inside = sheet_.work_ns(other, inside_plane, rank);
    const double outside = sheet_.work_ns(other, outside_plane, rank);
    if (inside == 0 || outside == 0) continue;
    inside_ns += inside;
    outside_ns += outside;
  }
  if (outside_ns == 0) return std::nullopt;
  const double before_ns = sheet_.work_ns(region, outside_plane, rank);
  const double rise =
      before_ns > 0 ? sheet_.work_ns(region, inside_plane, rank) / before_ns : kSevereRatio;
  return inside_ns / outside_ns > std::sqrt(rise);
}

}  // namespace laggard
