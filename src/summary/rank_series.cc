#include "summary/rank_series.h"

#include <algorithm>
#include <array>
#include <climits>
#include <span>
#include <utility>

#include "model/vectorised.h"

namespace laggard {
namespace {

// A baseline is the median of this many points on one side.
constexpr int kBaselinePoints = 5;
// An edge is sharp if this many points on each side differ by this share of the stretch's height,
// and so do two neighbours there. Beyond a short stretch, both are allowed their noise.
constexpr int kEdgePoints = 3;
constexpr double kSharpShare = 0.7;
constexpr int kShortPoints = 8;
// An edge lies within some points if those on their two sides differ by this share.
constexpr double kWholeShare = 0.85;
// What is usual for a rank is judged within this many points of a stretch.
constexpr int kNearbyPoints = 64;
// Up to this length, a severe stretch with calm neighbours is a spike wherever it lies.
constexpr int kSpikePoints = 4;
// Steps that are this far below most of a rank's, as during set-up, do not show its usual time.
constexpr int kIdleDepth = 3 * kLevelsPerDoubling;
constexpr int kMedianPoints = 15;  // Enough to tell what most are.

// A stretch towers if it is 1.7 times as high as so many points on each side, or at least one
// side's worth in all.
constexpr int kToweringHeight = 3 * kLevelsPerDoubling / 4;
constexpr int kToweringPoints = 12;

// A sort would mispredict half of its branches. So each value's place is counted, in vectors.
template <int kRoom>
[[gnu::always_inline]] inline int count_to_median(std::span<const int> sample) {
  std::array<int, kRoom> values;  // NOLINT(*-member-init)
  values.fill(INT_MAX);
  std::ranges::copy(sample, values.begin());
  std::array<int, kRoom> below{};
  for (const int other : sample) {
#pragma GCC unroll 1
    for (int i = 0; i < kRoom; ++i) below[i] += other < values[i] ? 1 : 0;
  }
  const auto size = static_cast<int>(sample.size());
  // Equal values share the first of their places, and leave the others empty.
  std::array<int, kRoom> sorted;  // NOLINT(*-member-init)
  sorted.fill(INT_MIN);
  for (int i = 0; i < size; ++i) sorted[below[i]] = values[i];
  const auto at = [&](int place) {
    while (sorted[place] == INT_MIN) --place;
    return sorted[place];
  };
  return (at((size - 1) / 2) + at(size / 2)) / 2;
}

int median_between(const RankSeries& series, int one, int other) {
  const auto points =
      std::span(series.points).subspan(std::min(one, other), std::abs(one - other) + 1);
  // Most are so few that they are sorted in registers.
  if (points.size() <= kBaselinePoints) {
    std::array<int, kBaselinePoints> sorted{INT_MAX, INT_MAX, INT_MAX, INT_MAX, INT_MAX};
    for (const RankSeries::Point& point : points) {
      int rest = point.level;
      for (int& level : sorted) rest = std::max(rest, std::exchange(level, std::min(level, rest)));
    }
    return (sorted[(points.size() - 1) / 2] + sorted[points.size() / 2]) / 2;
  }
  LevelSample sample;
  for (const RankSeries::Point& point : points) sample.push_back(point.level);
  return median_of(sample);
}

// The far end of the points from `edge` on that lie nearer to `level` than to `baseline`. A few
// low ones do not end it if more high ones follow.
int far_end(const RankSeries& series, int edge, int direction, int baseline, int level) {
  const int half = (level - baseline) / 2;
  int best_end = edge;
  int lead = 0;  // Of the points so far, over those up to `best_end`.
  for (int i = edge + direction; i >= 0 && i < series.size() && lead > -4 * half; i += direction) {
    const int over = std::clamp(series.points[i].level - baseline - half, -half, half);
    lead += over > 0 ? over : 3 * over;
    if (lead <= 0) continue;
    best_end = i;
    lead = 0;
  }
  return best_end;
}

}  // namespace

LAGGARD_VECTORISED int median_of(LevelSample& sample) {
  if (sample.size() <= 16) return count_to_median<16>({sample.data(), sample.size()});
  if (sample.size() <= 64) return count_to_median<64>({sample.data(), sample.size()});
  const auto middle = sample.begin() + std::ssize(sample) / 2;
  std::nth_element(sample.begin(), middle, sample.end());
  return sample.size() % 2 == 1 ? *middle
                                : (*middle + *std::max_element(sample.begin(), middle)) / 2;
}

bool RankSeries::reshuffled_beside(int point, int direction, int size) const {
  const int later = direction > 0 ? point + 1 : point;
  return later > 0 && later < std::ssize(points) && points[later].reshuffle >= size;
}

std::optional<int> RankSeries::level_from(int point, int direction, int most) const {
  if (point < 0 || point >= size()) return std::nullopt;
  int end = point;
  while (--most > 0 && end + direction >= 0 && end + direction < size() &&
         !reshuffled_beside(end, direction))
    end += direction;
  return median_between(*this, point, end);
}

// For normal noise, the median jump is about the standard deviation of a level.
void RankSeries::measure() {
  LevelSample jumps(std::max(size() - 1, 0), boost::container::default_init);
  for (int i = 1; i < size(); ++i) jumps[i - 1] = std::abs(points[i].level - points[i - 1].level);
  noise = jumps.empty() ? 0 : median_of(jumps);
  LevelSample some;
  for (int i = 0; i < size(); i += size() / kMedianPoints + 1) some.push_back(points[i].level);
  median = median_of(some);
}

std::optional<Stretch> RankSeries::stretch_from(int edge, int direction) const {
  const std::optional<int> near = level_from(edge - direction, -direction, kBaselinePoints);
  if (!near || points[edge].level - *near < kLeastJump) return std::nullopt;
  int end = far_end(*this, edge, direction, *near, points[edge].level);
  // The first point alone is a noisy measure of the height.
  if (end != edge) end = far_end(*this, edge, direction, *near, median_between(*this, edge, end));
  Stretch stretch = {std::min(edge, end), std::max(edge, end), median_between(*this, edge, end),
                     *near};

  // The usual level is that of the side on which loads stayed as they were.
  if (const std::optional<int> far = level_from(end + direction, direction, kBaselinePoints)) {
    const bool near_moved = reshuffled_beside(edge, -direction);
    const bool far_moved = reshuffled_beside(end, direction);
    const bool agree = std::abs(*far - *near) < stretch.height() / 4;
    if (near_moved != far_moved) {
      stretch.baseline = near_moved ? *far : *near;
    } else {
      stretch.baseline = agree ? (*near + *far) / 2 : std::max(*near, *far);
    }
  }
  if (median > stretch.baseline + kIdleDepth && 2 * stretch.length() < size())
    stretch.baseline = median;
  if (stretch.height() < kLeastJump) return std::nullopt;
  return stretch;
}

RankSeries::Ends RankSeries::ends_of(const Stretch& stretch, int cut_points) const {
  Ends ends;
  for (const int outwards : {-1, 1}) {
    const int edge = outwards < 0 ? stretch.first : stretch.last;
    const std::optional<int> outside = level_from(edge + outwards, outwards, kEdgePoints);
    if (!outside) continue;
    const int inside = median_between(
        *this, edge, edge - outwards * (std::min(kEdgePoints, stretch.length()) - 1));
    int steepest = 0;
    for (int i = edge - outwards; i != edge + 2 * outwards; i += outwards) {
      if (std::min(i, i + outwards) >= 0 && std::max(i, i + outwards) < size())
        steepest = std::max(steepest, points[i].level - points[i + outwards].level);
    }
    const int luck = stretch.length() > kShortPoints ? 2 * noise : 0;
    ++ends.seen;
    // The stretch may be only the upper part of a longer slope.
    const int inner = edge - outwards * std::min(kEdgePoints, stretch.length() - 1);
    const int top =
        median_between(*this, inner, std::clamp(inner - 2 * outwards, stretch.first, stretch.last));
    const auto beyond = [&](int points) {
      return std::clamp(edge + outwards * points, 0, size() - 1);
    };
    const int slope = top - std::min(*outside, median_between(*this, beyond(kEdgePoints),
                                                              beyond(kEdgePoints + 2)));
    bool cuts_step = false;
    for (int last = 0; cut_points > 0 && last <= cut_points; ++last) {
      cuts_step |= points[beyond(last - cut_points)].level - points[beyond(last + 1)].level >=
                   kWholeShare * std::max(slope, stretch.height());
    }
    if (!cuts_step && (inside - *outside + luck < kSharpShare * stretch.height() ||
                       steepest + luck < kSharpShare * slope))
      ++ends.gentle;
  }
  return ends;
}

bool RankSeries::towers(const Stretch& stretch) const {
  const std::span all(points);
  const auto before = all.first(stretch.first).last(std::min(stretch.first, kToweringPoints));
  const auto after =
      all.subspan(stretch.last + 1, std::min(size() - stretch.last - 1, kToweringPoints));
  const int lowest =
      std::ranges::min(all.subspan(stretch.first, stretch.length()), {}, &Point::level).level;
  const auto far_below = [&](const Point& point) { return point.level < lowest - kToweringHeight; };
  return before.size() + after.size() >= kToweringPoints &&
         std::ranges::all_of(before, far_below) && std::ranges::all_of(after, far_below);
}

bool RankSeries::is_unusual(const Stretch& stretch, bool severe) const {
  const auto high = [&](int i) { return points[i].level >= stretch.level - stretch.height() / 3; };
  const auto low = [&](int i) {
    return i >= 0 && i < size() && points[i].level < stretch.level - kLevelsPerDoubling;
  };
  if (severe && stretch.length() <= kSpikePoints && low(stretch.first - 2) &&
      low(stretch.first - 1) && low(stretch.last + 1) && low(stretch.last + 2))
    return true;
  int others = 0;
  int high_ones = 0;
  for (int i = std::max(stretch.first - kNearbyPoints, 0);
       i < std::min(stretch.last + kNearbyPoints, size()); ++i) {
    if (i >= stretch.first && i <= stretch.last) continue;
    ++others;
    high_ones += high(i) ? 1 : 0;
  }
  return 2 * high_ones < others;
}

}  // namespace laggard
