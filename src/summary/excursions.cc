#include "summary/excursions.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <numeric>
#include <tuple>

#include "model/quantile.h"
#include "model/vectorised.h"

namespace laggard {
namespace {

// The least excess that matters, as shares of a rank's work in an average step: of a severe
// excursion, of any other, and of one region's part in a mild one that several regions make up.
constexpr double kLeastSevereShare = 1e-4;
constexpr double kLeastMildShare = 0.03;
constexpr double kLeastPartShare = 0.003;
constexpr double kLeastExcessNs = 1'000;
// A value of this share is large.
constexpr double kLargeShare = 0.2;

// However noisy a region is, so many of its jumps are examined.
constexpr size_t kAlwaysExamined = 160;
// The regions share the examining: a jump is passed over if so many regions' worth of those before
// it had a higher claim.
constexpr size_t kRegionsExamined = 16;

// A jump under this many standard deviations of the rank's own noise is the edge of nothing.
constexpr int kEdgeDeviations = 2;
// Fewer points than this show no usual time, unless the sheet has no more.
constexpr int kLeastPoints = 3;
// Regions stalled together if their ratios are within this of each other, and are one event from
// this share of the rank's work.
constexpr double kLikeRatios = 1.5;
constexpr double kJointShare = 0.75;
// A rank's average work is estimated from this many planes.
constexpr size_t kWorkSamples = 19;

// Times within this share of each other are the same number of a timer's ticks.
constexpr double kSameTime = 0.002;
// A tick under this share of the usual time makes no stall.
constexpr double kLeastCoarseTick = 0.08;

// Whether the times lie on steps so far apart that one of them could pass for a stall.
bool is_coarse(std::vector<int64_t> times_ns) {
  std::erase(times_ns, 0);
  if (times_ns.empty()) return false;
  std::ranges::sort(times_ns);
  const double least_tick_ns =
      kLeastCoarseTick * static_cast<double>(times_ns[times_ns.size() / 2]);
  double last_ns = 0;
  for (const double ns : times_ns) {
    if (ns - last_ns <= kSameTime * ns) continue;
    if (ns - last_ns < least_tick_ns) return false;
    last_ns = ns;
  }
  return true;
}

// What a jump must reach to be examined.
struct Hurdles {
  Level size = 0;
  Level mild = 0;    // By its high side.
  Level severe = 0;  // The same, if the jump comes within kLeastJump of `severe_size`.
  Level severe_size = 0;
  Level claim = 0;
};

// Writes each jump's claim, which grows with its size and its high side, and marks with 1 those
// that pass. They led to `levels`, and `together` has been taken out of them.
LAGGARD_VECTORISED void mark_outliers(std::span<const Level> jumps, const Level* __restrict levels,
                                      Level together, Hurdles hurdles, Level* __restrict claims,
                                      uint8_t* __restrict marks) {
  const auto nearly_severe = static_cast<Level>(hurdles.severe_size - kLeastJump);
  for (size_t i = 0; i < jumps.size(); ++i) {
    const Level size = size_of_jump(jumps[i]);
    const auto high = static_cast<Level>(levels[i] - (jumps[i] > 0 ? 0 : jumps[i] + together));
    claims[i] = static_cast<Level>(high + 2 * std::min(size, hurdles.severe_size));
    marks[i] = (size >= hurdles.size) & (size != kNoJump) & (claims[i] >= hurdles.claim) &
               (high >= (size >= nearly_severe ? hurdles.severe : hurdles.mild));
  }
}

bool stalled_together(const Excursion& a, const Excursion& b) {
  const uint32_t shared =
      std::max(std::min(a.planes.end(), b.planes.end()), std::max(a.planes.first, b.planes.first)) -
      std::max(a.planes.first, b.planes.first);
  const double likeness = (a.ns / a.usual_ns) / (b.ns / b.usual_ns);
  return 3 * shared > 2 * std::max(a.planes.count, b.planes.count) && likeness < kLikeRatios &&
         likeness > 1 / kLikeRatios;
}

}  // namespace

ExcursionFinder::ExcursionFinder(Sheet sheet) : sheet_(std::move(sheet)), has_load_(sheet_.planes) {
  // Each plane's median of three ranks, so that a stall does not count.
  const size_t planes = std::min(sheet_.planes, kWorkSamples);
  std::vector<double> region_ns(sheet_.regions);
  for (size_t i = 0; i < planes; ++i) {
    std::vector<double> work_ns(3);
    for (size_t j = 0; j < work_ns.size(); ++j) {
      const size_t rank = (j * planes + i) * sheet_.ranks / (work_ns.size() * planes);
      for (size_t region = 0; region < sheet_.regions; ++region) {
        const double ns = sheet_.work_ns(region, i * sheet_.planes / planes, rank);
        work_ns[j] += ns;
        region_ns[region] += ns;
      }
    }
    step_work_ns_ += quantile(std::move(work_ns), 0.5) / static_cast<double>(planes);
  }
  least_severe_ = level_of_work(kLeastSevereShare);
  least_large_ = level_of_work(kLargeShare);
  regions_.resize(sheet_.regions);
  std::iota(regions_.begin(), regions_.end(), 0);
  std::ranges::stable_sort(regions_, std::greater{}, [&](size_t of) { return region_ns[of]; });
}

Level ExcursionFinder::level_of_work(double share) const {
  return level_of(static_cast<int64_t>(std::max(step_work_ns_ * share, kLeastExcessNs)));
}

double ExcursionFinder::total_work_ns(size_t plane, size_t rank) const {
  if (total_work_ != nullptr) return static_cast<double>(total_work_->line(plane, 0)[rank]);
  double work_ns = 0;
  for (size_t region = 0; region < sheet_.regions; ++region)
    work_ns += sheet_.work_ns(region, plane, rank);
  return work_ns;
}

void ExcursionFinder::examine(uint32_t region, std::span<const Level> levels) {
  if (sheet_.planes < 2 || std::ranges::max(levels) < least_severe_) return;
  const int least_points = static_cast<int>(std::min<size_t>(sheet_.planes, kLeastPoints));
  jumps_.measure(levels, sheet_.ranks, sheet_.peers);
  tick_jump_ = is_coarse(sheet_.listed_ns(region)) ? jumps_.routine_jump() : 0;
  const std::vector<Jumps::Step>& steps = jumps_.steps();
  const auto extremes = std::ranges::minmax(steps, {}, &Jumps::Step::common);
  const bool steps_alike = extremes.max.common - extremes.min.common <= kUnlikeSteps;
  // Jumps with the same key share a series.
  const auto key_of = [&](const Outlier& jump) {
    return std::pair(jump.rank, steps_alike ? 0
                                            : (steps[jump.high_step].common - extremes.min.common) /
                                                  (kUnlikeSteps / 2));
  };
  std::vector<Outlier> outliers = choose_jumps(levels);
  std::ranges::sort(outliers, {},
                    [&](const Outlier& of) { return std::pair(key_of(of), of.step); });

  const size_t first_found = found_.size();
  RankSeries series;
  const Outlier* gathered_for = nullptr;
  int64_t explained_plane = -1;  // The last of the series' latest excursion.
  for (const Outlier& jump : outliers) {
    if (gathered_for == nullptr || key_of(*gathered_for) != key_of(jump)) {
      gather(levels, jump, series);
      gathered_for = &jump;
      explained_plane = -1;
    }
    if (series.size() < least_points || (!jump.up && explained_plane == jump.high_step) ||
        (series.size() >= kPointsForNoise && jump.size < kEdgeDeviations * series.noise))
      continue;

    const auto edge = static_cast<int>(
        std::ranges::lower_bound(series.points, jump.high_step, {}, &RankSeries::Point::plane) -
        series.points.begin());
    // Among steps of its own kind it may be the first or the last.
    const bool onwards = edge > 0 && (jump.up || edge + 1 == series.size());
    std::optional<Stretch> stretch = series.stretch_from(edge, onwards ? 1 : -1);
    if (!stretch) continue;
    raise_baseline(levels, series, *stretch);
    if (!stands_out(series, *stretch)) continue;
    if (is_new_load(region, series, *stretch)) {
      const uint32_t first = series.points[stretch->first].plane;
      note_load({first, series.points[stretch->last].plane + 1 - first});
      continue;
    }
    explained_plane = series.points[stretch->last].plane;
    add(region, levels, series, *stretch);
  }
  add_lone_spikes(region, levels, first_found);
  drop_those_of_slow_steps(levels, first_found);
  // Load goes before finish() joins what overlaps, or it would take the stalls on top of it along.
  MovingLoad load(levels, sheet_.ranks);
  const auto is_load = [&](const Excursion& of) {
    if (!load.explains(of.rise())) return false;
    if (matters(of)) note_load(of.planes);
    return true;
  };
  found_.erase(
      std::remove_if(found_.begin() + static_cast<ptrdiff_t>(first_found), found_.end(), is_load),
      found_.end());
}

// One that is not seen both to rise and to fall back would be no stall anyway.
void ExcursionFinder::note_load(Range<uint32_t> planes) {
  if (planes.first > 0 && planes.end() < sheet_.planes)
    std::fill_n(has_load_.begin() + planes.first, planes.count, true);
}

// Most outliers are small delays, which this turns away before their series is gathered.
std::vector<ExcursionFinder::Outlier> ExcursionFinder::choose_jumps(std::span<const Level> levels) {
  // The high side must be at least the least excess, or three times that of a mild one.
  Hurdles hurdles = {.mild = level_of_work(3 * kLeastPartShare),
                     .severe = least_severe_,
                     .severe_size = kSevereHeight,
                     .claim = least_claim_};
  const size_t most = std::max(levels.size() / sheet_.values_per_jump, kAlwaysExamined);
  std::vector<uint64_t> chosen;  // Each one's claim, and below it its place in `levels`.
  constexpr int kPlaceBits = 48;
  const auto keep_most = [&] {
    if (chosen.size() <= most) return;
    std::ranges::nth_element(chosen, chosen.begin() + static_cast<ptrdiff_t>(most), std::greater{});
    hurdles.claim = static_cast<Level>(chosen[most] >> kPlaceBits);
    chosen.resize(most);
    examined_all_ = false;
  };
  std::vector<Level> claims(sheet_.ranks);
  std::vector<uint8_t> marks(sheet_.ranks);
  for (uint32_t step = 0; step < sheet_.planes; ++step) {
    const Jumps::Step& own = jumps_.steps()[step];
    hurdles.size = own.least_outlier;
    mark_outliers(jumps_.of_step(step), &levels[step * sheet_.ranks],
                  static_cast<Level>(own.together), hurdles, claims.data(), marks.data());
    for_each_marked(marks, [&](size_t rank) {
      chosen.push_back(static_cast<uint64_t>(claims[rank]) << kPlaceBits |
                       (step * sheet_.ranks + rank));
    });
    if (chosen.size() > 2 * most) keep_most();
  }
  keep_most();
  std::vector<Outlier> outliers;
  outliers.reserve(chosen.size());
  for (const uint64_t one : chosen) {
    claims_.push_back(static_cast<Level>(one >> kPlaceBits));
    const uint64_t place = one % (uint64_t{1} << kPlaceBits);
    const uint32_t step = place / sheet_.ranks, rank = place % sheet_.ranks;
    const int jump = jumps_.of_step(step)[rank];
    uint32_t high_step = jump > 0 ? step : jumps_.steps()[step].before;
    while (levels[high_step * sheet_.ranks + rank] == 0) --high_step;
    outliers.push_back({step, high_step, rank, std::abs(jump), jump > 0});
  }
  if (const size_t enough = kRegionsExamined * most; claims_.size() > enough) {
    std::ranges::nth_element(claims_, claims_.begin() + static_cast<ptrdiff_t>(enough),
                             std::greater{});
    least_claim_ = claims_[enough];
    claims_.resize(enough);
    examined_all_ = false;
  }
  return outliers;
}

// Takes the steps of the same kind as the jump's high side, or all if those are too few.
void ExcursionFinder::gather(std::span<const Level> levels, const Outlier& jump,
                             RankSeries& series) const {
  const std::vector<Jumps::Step>& steps = jumps_.steps();
  series.rank = jump.rank;
  for (const int reach : {kUnlikeSteps, INT_MAX}) {
    series.points.resize(steps.size());
    size_t count = 0;
    for (uint32_t plane = 0; plane < steps.size(); ++plane) {
      const Level level = levels[plane * sheet_.ranks + jump.rank];
      // Ranks also scatter from one kind of step to another.
      const int reshuffle =
          std::abs(steps[plane].together) <= kUnlikeSteps ? steps[plane].reshuffle : 0;
      series.points[count] = {level - steps[plane].common, plane, reshuffle};
      count += level != 0 && std::abs(steps[plane].common - steps[jump.high_step].common) <= reach;
    }
    series.points.resize(count);
    series.mixed = reach == INT_MAX;
    if (series.size() >= kLeastPoints) break;
  }
  series.measure();
}

// It is split wherever the series leaves out a plane, and then each part must be severe by itself.
// Only a whole that is brief may have new load on one side.
void ExcursionFinder::add(uint32_t region, std::span<const Level> levels, const RankSeries& series,
                          const Stretch& stretch) {
  bool lone = stretch.length() <= kBriefPoints;
  for (int point = 0; lone && point < series.size(); ++point) {
    lone = (point >= stretch.first && point <= stretch.last) ||
           series.points[point].level <= stretch.level - kLoneHeight;
  }
  const auto whole = std::span(series.points).subspan(stretch.first, stretch.length());
  Range<uint32_t> planes;
  for (auto rest = whole; !rest.empty(); rest = rest.subspan(planes.count)) {
    planes = {rest[0].plane, 1};
    while (planes.count < rest.size() && rest[planes.count].plane == planes.end()) ++planes.count;
    const bool split = planes.count < whole.size();
    const bool both = split || planes.count >= kBriefPoints;
    const double beside_ns = ns_of(level_beside(levels, series.rank, planes, both));
    Excursion& excursion = found_.emplace_back(Excursion{series.rank, region, planes, {}});
    excursion.lone = lone;
    for (const auto& [level, plane, reshuffle] : rest.first(planes.count)) {
      const double ns = sheet_.work_ns(region, plane, series.rank);
      const double usual_ns =
          std::min(ns, std::max(beside_ns, ns / ratio_of(level - stretch.baseline)));
      excursion.usual_of_plane.push_back(static_cast<float>(usual_ns));
      excursion.ns += ns;
      excursion.usual_ns += usual_ns;
    }
    if (split && excursion.ns < kSevereRatio * excursion.usual_ns) found_.pop_back();
  }
}

void ExcursionFinder::take_from(const ExcursionFinder& other) {
  found_.insert(found_.end(), other.found_.begin(), other.found_.end());
  examined_all_ &= other.examined_all_;
  std::transform(has_load_.begin(), has_load_.end(), other.has_load_.begin(), has_load_.begin(),
                 std::logical_or{});
}

bool ExcursionFinder::matters(const Excursion& excursion) const {
  const double ratio = excursion.ns / excursion.usual_ns;
  const double share = ratio >= sheet_.severe_ratio ? kLeastSevereShare : kLeastMildShare;
  return ratio >= ratio_of(kLeastJump) &&
         excursion.excess_ns() >= std::max(step_work_ns_ * share, kLeastExcessNs);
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
    for (uint32_t plane = largest->planes.first; plane < largest->planes.end(); ++plane)
      work_ns += total_work_ns(plane, largest->rank);
    if (joint_ns < kJointShare * work_ns) continue;
    largest->elsewhere_ns = elsewhere_ns;
    own.erase(std::remove_if(largest + 1, own.end(), together), own.end());
  }
}

std::vector<Excursion> ExcursionFinder::finish(const Grid* total_work) && {
  total_work_ = total_work;
  // What may yet prove to be new load must not hide a stall on top of it.
  const auto doubtful = [&](const Excursion& of) {
    return !matters(of) || (of.planes.count > kBriefPoints &&
                            (of.planes.first == 0 || of.planes.end() == sheet_.planes));
  };
  std::vector<std::vector<Excursion*>> by_rank(sheet_.ranks);
  for (Excursion& found : found_) by_rank[found.rank].push_back(&found);
  std::vector<Excursion> kept, own;
  for (std::vector<Excursion*>& all : by_rank) {
    std::ranges::sort(all, {}, [&](const Excursion* of) {
      return std::tuple(doubtful(*of), -of->excess_ns(), of);
    });
    own.clear();
    for (Excursion* const next : all) {
      const auto covers = [&](const Excursion& of) {
        const bool on_top = sheet_.nested && next->planes.count <= kBriefPoints &&
                            next->ns * of.planes.count >= kLikeRatios * of.ns * next->planes.count;
        return of.region == next->region && of.planes.overlaps(next->planes) && !on_top;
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
