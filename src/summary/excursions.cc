#include "summary/excursions.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <numbers>
#include <tuple>

#include "model/quantile.h"

namespace laggard {
namespace {

// The least excess that matters, as shares of a rank's work in an average step: of a severe
// excursion, of any other, and of one region's part in a mild one that several regions make up.
constexpr double kLeastSevereShare = 1e-4;
constexpr double kLeastMildShare = 0.03;
constexpr double kLeastPartShare = 0.003;
constexpr double kLeastExcessNs = 1'000;

constexpr int kSevereHeight = 615;  // kSevereRatio in levels.
// However noisy a region is, so many of its jumps are examined.
constexpr size_t kAlwaysExamined = 160;

// The least height in standard deviations of the rank's own noise: of one severe point, of one
// mild point, and of however many.
constexpr double kSevereDeviations = 4;
constexpr double kMildDeviations = 7;
constexpr double kLastingDeviations = 3;
// A jump under this many is the edge of none of those.
constexpr int kEdgeDeviations = 2;

// A rank's own time is unchanged within this (28%).
constexpr int kUnchanged = 180;
// Loads wander, so more than one step must be this high (35%).
constexpr int kLeastLastingHeight = 222;
// Fewer points than this show no usual time.
constexpr int kLeastPoints = 3;
// A rank's own noise is known from this many. With fewer, that of its peers stands in.
constexpr int kPointsForNoise = 8;
// Up to this length an excursion is brief. New load lasts longer.
constexpr int kBriefPoints = 4;
// A long stretch needs a point outside it for every so many inside.
constexpr int kPointsPerBaselinePoint = 16;
// Below this ratio, a rise of all regions with only one calm edge is more likely load.
constexpr double kClearRatio = 1.5;
// Regions stalled together if their ratios are within this of each other, and are one event from
// this share of the rank's work.
constexpr double kLikeRatios = 1.5;
constexpr double kJointShare = 0.75;
// A rank's average work is estimated from this many cells.
constexpr size_t kWorkSamples = 128;

bool is_severe(const Stretch& stretch) { return stretch.height() >= kSevereHeight; }

bool stalled_together(const Excursion& a, const Excursion& b) {
  const uint32_t shared =
      std::max(std::min(a.rows.end(), b.rows.end()), std::max(a.rows.first, b.rows.first)) -
      std::max(a.rows.first, b.rows.first);
  const double likeness = (a.ns / a.usual_ns) / (b.ns / b.usual_ns);
  return 3 * shared > 2 * std::max(a.rows.count, b.rows.count) && likeness < kLikeRatios &&
         likeness > 1 / kLikeRatios;
}

}  // namespace

ExcursionFinder::ExcursionFinder(Sheet sheet) : sheet_(std::move(sheet)) {
  // Each row's median of three ranks, so that a stall does not count.
  const size_t rows = std::min(sheet_.rows, kWorkSamples);
  for (size_t i = 0; i < rows; ++i) {
    std::vector<double> work_ns(3);
    for (size_t j = 0; j < work_ns.size(); ++j) {
      const size_t rank = (j * rows + i) * sheet_.ranks / (work_ns.size() * rows);
      for (size_t region = 0; region < sheet_.regions; ++region)
        work_ns[j] += sheet_.work_ns(region, i * sheet_.rows / rows, rank);
    }
    step_work_ns_ += quantile(std::move(work_ns), 0.5) / static_cast<double>(rows);
  }
}

void ExcursionFinder::examine(uint32_t region, std::span<const Level> levels) {
  if (sheet_.rows < kLeastPoints) return;
  jumps_.measure(levels, sheet_.ranks, sheet_.peers);
  routine_jump_ = jumps_.routine_jump();
  const std::vector<Jumps::Step>& steps = jumps_.steps();
  const auto [lowest, highest] = std::ranges::minmax(steps, {}, &Jumps::Step::common);
  const bool steps_alike = highest.common - lowest.common <= kUnlikeSteps;
  // Jumps with the same key share a series.
  const auto key_of = [&](const Jumps::Outlier& jump) {
    return std::pair(
        jump.rank,
        steps_alike ? 0 : (steps[jump.high_step].common - lowest.common) / (kUnlikeSteps / 2));
  };
  std::vector<Jumps::Outlier> outliers = choose_jumps(levels);
  std::ranges::sort(outliers, {},
                    [&](const Jumps::Outlier& of) { return std::pair(key_of(of), of.step); });

  RankSeries series;
  const Jumps::Outlier* gathered_for = nullptr;
  int64_t explained_row = -1;  // The last of the series' latest excursion.
  for (const Jumps::Outlier& jump : outliers) {
    if (gathered_for == nullptr || key_of(*gathered_for) != key_of(jump)) {
      gather(levels, jump, series);
      gathered_for = &jump;
      explained_row = -1;
    }
    if (series.size() < kLeastPoints || (!jump.up && explained_row == jump.high_step) ||
        (series.size() >= kPointsForNoise && jump.size < kEdgeDeviations * series.noise))
      continue;

    const auto edge = static_cast<int>(
        std::ranges::lower_bound(series.points, jump.high_step, {}, &RankSeries::Point::row) -
        series.points.begin());
    // Among steps of its own kind it may be the first or the last.
    const bool onwards = edge > 0 && (jump.up || edge + 1 == series.size());
    std::optional<Stretch> stretch = series.stretch_from(edge, onwards ? 1 : -1);
    if (!stretch) continue;
    raise_baseline(levels, series, *stretch);
    if (!stands_out(series, *stretch) || is_new_load(region, series, *stretch)) continue;
    explained_row = series.points[stretch->last].row;
    add(region, series, *stretch);
  }
}

// Most outliers are small delays, which this turns away before their series is gathered.
std::vector<Jumps::Outlier> ExcursionFinder::choose_jumps(std::span<const Level> levels) {
  const auto level_for = [&](double share) {
    return level_of(static_cast<int64_t>(std::max(step_work_ns_ * share, kLeastExcessNs)));
  };
  // The high side must be at least the least excess, or three times that of a mild one.
  const Level least_severe = level_for(kLeastSevereShare);
  const Level least_mild = level_for(3 * kLeastPartShare);
  const auto high_side = [&](const Jumps::Outlier& jump) {
    return levels[jump.high_step * sheet_.ranks + jump.rank];
  };
  std::vector<Jumps::Outlier> chosen;
  std::ranges::copy_if(
      jumps_.outliers(), std::back_inserter(chosen), [&](const Jumps::Outlier& jump) {
        return high_side(jump) >=
               (jump.size + kLeastJump >= kSevereHeight ? least_severe : least_mild);
      });
  const size_t most = std::max(levels.size() / sheet_.values_per_jump, kAlwaysExamined);
  if (chosen.size() <= most) return chosen;
  // A jump stands out less on a rank that has many.
  std::vector<int64_t> counts(sheet_.ranks);
  for (const Jumps::Outlier& jump : chosen) ++counts[jump.rank];
  std::vector<int> handicaps(sheet_.ranks);
  std::ranges::transform(counts, handicaps.begin(),
                         [](int64_t count) { return 2 * level_of(count); });
  const auto cut = chosen.begin() + static_cast<ptrdiff_t>(most);
  std::ranges::nth_element(chosen, cut, std::greater{}, [&](const Jumps::Outlier& jump) {
    return std::tuple(
        high_side(jump) + 2 * std::min(jump.size, kSevereHeight) - handicaps[jump.rank], jump.step,
        jump.rank);
  });
  chosen.erase(cut, chosen.end());
  examined_all_ = false;
  return chosen;
}

// Takes the steps of the same kind as the jump's high side, or all if those are too few.
void ExcursionFinder::gather(std::span<const Level> levels, const Jumps::Outlier& jump,
                             RankSeries& series) const {
  const std::vector<Jumps::Step>& steps = jumps_.steps();
  series.rank = jump.rank;
  for (const int reach : {kUnlikeSteps, INT_MAX}) {
    series.points.clear();
    for (uint32_t row = 0; row < steps.size(); ++row) {
      const Level level = levels[row * sheet_.ranks + jump.rank];
      if (level == 0 || std::abs(steps[row].common - steps[jump.high_step].common) > reach)
        continue;
      // Ranks also scatter from one kind of step to another.
      const int reshuffle =
          std::abs(steps[row].together) <= kUnlikeSteps ? steps[row].reshuffle : 0;
      series.points.push_back({level - steps[row].common, row, reshuffle});
    }
    series.mixed = reach == INT_MAX;
    if (series.size() >= kLeastPoints) break;
  }
  series.measure();
}

// Some rises exist only against a common level that does not apply to the rank.
void ExcursionFinder::raise_baseline(std::span<const Level> levels, const RankSeries& series,
                                     Stretch& stretch) const {
  const auto common_at = [&](int point) { return jumps_.steps()[series.points[point].row].common; };
  const int middle = (stretch.first + stretch.last) / 2;
  const int beside =
      stretch.first > 0 ? stretch.first - 1 : std::min(stretch.last + 1, series.size() - 1);
  const int fall = common_at(beside) - common_at(middle);
  // The others did less, and this rank went on as before.
  if (fall > 0 && (sheet_.ticks || std::abs(stretch.height() - fall) < kUnchanged))
    stretch.baseline += fall;
  if (!series.mixed) return;
  // Its place among the ranks in steps of another kind says nothing of its place in this one.
  const auto line = levels.subspan(series.points[middle].row * sheet_.ranks, sheet_.ranks);
  const Level peers = quantile(std::vector(line.begin(), line.end()), 0.5);
  stretch.baseline = std::max(stretch.baseline, peers - common_at(middle));
}

bool ExcursionFinder::stands_out(const RankSeries& series, const Stretch& stretch) const {
  const uint32_t first_row = series.points[stretch.first].row;
  if (stretch.height() < (stretch.length() > 1 ? kLeastLastingHeight : kLeastJump) ||
      series.points[stretch.last].row - first_row >= kLongestStallSteps ||
      (series.size() - stretch.length()) * kPointsPerBaselinePoint < stretch.length())
    return false;
  const bool severe = ratio_of(stretch.height()) >= sheet_.severe_ratio;
  if (!is_severe(stretch) && stretch.length() <= kBriefPoints && stretch.height() < routine_jump_ + kLeastJump)
    return false;
  if (severe && stretch.length() <= kBriefPoints && series.towers(stretch)) return true;
  // A jump is the difference of two noisy levels.
  const double peers_noise = jumps_.usual_scatter() / std::numbers::sqrt2;
  double noise = series.noise;
  if (severe && series.size() < kPointsForNoise && jumps_.steps()[std::max(first_row, 1U)].sampled)
    noise = peers_noise;
  if (!severe) noise = std::max(noise, peers_noise);
  const double deviations =
      (severe ? kSevereDeviations : kMildDeviations) / std::sqrt(stretch.length());
  if (stretch.height() < noise * std::max(deviations, kLastingDeviations)) return false;

  // A severe stall may fade out, if it is brief.
  const RankSeries::Ends ends = series.ends_of(stretch);
  if (ends.gentle > 0 && (!severe || stretch.length() > kBriefPoints || ends.gentle == ends.seen))
    return false;
  return series.is_unusual(stretch, severe);
}

// A regrid gives a rank more of everything, until the next one.
bool ExcursionFinder::is_new_load(uint32_t region, const RankSeries& series,
                                  const Stretch& stretch) const {
  const bool starts = stretch.first > 0;
  const bool ends = stretch.last + 1 < series.size();
  const uint32_t inside = series.points[starts ? stretch.first : stretch.last].row;
  const uint32_t outside = series.points[starts ? stretch.first - 1 : stretch.last + 1].row;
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

// Whether the rank's other work rose by half as much or more. Empty if it has none.
std::optional<bool> ExcursionFinder::rank_wide(uint32_t region, uint32_t rank, size_t inside_row,
                                               size_t outside_row) const {
  double inside_ns = 0;
  double outside_ns = 0;
  for (size_t other = 0; other < sheet_.regions; ++other) {
    const double inside = sheet_.work_ns(other, inside_row, rank);
    const double outside = sheet_.work_ns(other, outside_row, rank);
    // Regions that ran in only one of the two steps say nothing about load.
    if (other == region || inside == 0 || outside == 0) continue;
    inside_ns += inside;
    outside_ns += outside;
  }
  if (outside_ns == 0) return std::nullopt;
  const double before_ns = sheet_.work_ns(region, outside_row, rank);
  const double rise =
      before_ns > 0 ? sheet_.work_ns(region, inside_row, rank) / before_ns : kSevereRatio;
  return inside_ns / outside_ns > std::sqrt(rise);
}

// It is split wherever the series leaves out a row.
void ExcursionFinder::add(uint32_t region, const RankSeries& series, const Stretch& stretch) {
  for (int point = stretch.first; point <= stretch.last; ++point) {
    const uint32_t row = series.points[point].row;
    if (point == stretch.first || found_.back().rows.end() != row)
      found_.push_back(
          {.rank = series.rank, .region = region, .rows = {row, 0}, .usual_of_row = {}});
    Excursion& excursion = found_.back();
    const double ns = sheet_.work_ns(region, row, series.rank);
    const double usual_ns =
        std::min(ns, ns / ratio_of(series.points[point].level - stretch.baseline));
    ++excursion.rows.count;
    excursion.usual_of_row.push_back(static_cast<float>(usual_ns));
    excursion.ns += ns;
    excursion.usual_ns += usual_ns;
  }
}

void ExcursionFinder::take_from(const ExcursionFinder& other) {
  found_.insert(found_.end(), other.found_.begin(), other.found_.end());
}

bool ExcursionFinder::matters(const Excursion& excursion) const {
  const double share =
      excursion.ns >= excursion.usual_ns * sheet_.severe_ratio ? kLeastSevereShare : kLeastMildShare;
  return excursion.excess_ns() >= std::max(step_work_ns_ * share, kLeastExcessNs);
}

// `own` are one rank's, the largest first. Regions that stalled together are one event if they are
// most of its work. Otherwise that may be chance, and each keeps its name.
void ExcursionFinder::join_regions(std::vector<Excursion>& own) const {
  for (auto largest = own.begin(); largest != own.end(); ++largest) {
    const auto together = [&](const Excursion& of) { return stalled_together(*largest, of); };
    if (std::none_of(largest + 1, own.end(), together)) continue;
    double joint_ns = largest->ns;
    double elsewhere_ns = 0;
    for (const Excursion& other : std::span(largest + 1, own.end())) {
      if (!together(other)) continue;
      joint_ns += other.ns;
      elsewhere_ns += other.excess_ns();
    }
    double work_ns = 0;
    for (size_t region = 0; region < sheet_.regions; ++region) {
      for (uint32_t row = largest->rows.first; row < largest->rows.end(); ++row)
        work_ns += sheet_.work_ns(region, row, largest->rank);
    }
    if (joint_ns < kJointShare * work_ns) continue;
    largest->elsewhere_ns = elsewhere_ns;
    own.erase(std::remove_if(largest + 1, own.end(), together), own.end());
  }
}

std::vector<Excursion> ExcursionFinder::finish() && {
  // What may yet prove to be new load must not hide a stall on top of it.
  const auto doubtful = [&](const Excursion& of) {
    return !matters(of) ||
           (of.rows.count > kBriefPoints && (of.rows.first == 0 || of.rows.end() == sheet_.rows));
  };
  std::ranges::stable_sort(found_, {}, [&](const Excursion& of) {
    return std::tuple(of.rank, doubtful(of), -of.excess_ns());
  });
  std::vector<Excursion> kept;
  for (auto next = found_.begin(); next != found_.end();) {
    std::vector<Excursion> own;
    for (const uint32_t rank = next->rank; next != found_.end() && next->rank == rank; ++next) {
      const auto covers = [&](const Excursion& of) {
        return of.region == next->region && of.rows.overlaps(next->rows);
      };
      if (std::ranges::none_of(own, covers)) own.push_back(std::move(*next));
    }
    join_regions(own);
    std::ranges::copy_if(own, std::back_inserter(kept),
                         [&](const Excursion& of) { return matters(of); });
  }
  return kept;
}

}  // namespace laggard
