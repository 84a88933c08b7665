#include "analysis/stalls/value_search.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "analysis/stalls/decoded_levels.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "query/parallel.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

constexpr size_t kChapterPlanes = 1024;
constexpr size_t kMostLevels = size_t{96} << 20;  // Held at once.
// Enough for the noisiest timings that have been measured.
constexpr size_t kValuesPerJump = 12;
// A threefold stall may decode as little more than this.
constexpr double kDecodedSevereRatio = 2;
// A time that may be off by more than this share is not worth giving.
constexpr double kMostErrorShare = 0.2;

// So many ranks tell how long a step was for all.
constexpr size_t kRanksOfCommon = 16;

// What the ranks outside a plane's list took together. It is exact.
double rest_ns(const Plane& plane, size_t column) {
  const Tally& tally = plane.tally(column);
  return static_cast<double>(tally.sum_ns) - sum_of(tally.slowest(), &RankValue::ns);
}

// One group's levels in one chapter.
class GroupSearch {
 public:
  GroupSearch(std::span<const Plane> planes, const DecodedLevels& levels, StepRange steps)
      : planes_(planes),
        levels_(levels),
        steps_(steps),
        swells_(levels.columns.size()),
        pauses_(levels.columns.size()) {
    for (uint64_t stretch = 0, length = 0; const Plane& plane : planes) {
      stretches_.push_back(stretch);
      if ((length += plane.steps.count) >= kBriefSteps) ++stretch, length = 0;
    }
  }

  void find(std::span<const Spell> stored, std::vector<Spell>& spells) {
    for (const Excursion& excursion : find_excursions()) add_spells(excursion, spells);
    for (Spell spell : stored) {
      if (steps_.contains(spell.steps.first) &&
          std::ranges::binary_search(levels_.ranks, spell.rank) && stands(spell))
        spells.push_back(spell);
    }
  }

 private:
  // The median of what a rank took beside a spell, and the error bound of that.
  struct Side {
    double ns = 0;
    double error_ns = 0;
    size_t farthest = 0;
    uint64_t steps = 0;
  };

  size_t plane_of(uint64_t step) const {
    const auto is_before = [&](const Plane& of) { return of.steps.end() <= step; };
    return std::ranges::partition_point(planes_, is_before) - planes_.begin();
  }

  std::vector<Excursion> find_excursions() const {
    const auto work_ns = std::bind_front(&DecodedLevels::ns, &levels_);
    const ExcursionFinder fresh({planes_.size(), levels_.ranks.size(), levels_.columns.size(),
                                 work_ns, true, kValuesPerJump, kDecodedSevereRatio, true,
                                 !planes_.empty() && planes_[planes_.size() / 2].steps.count > 1});
    ExcursionFinder all = fresh;
    query::parallel_in_order(
        levels_.columns.size(),
        [&](size_t column) {
          ExcursionFinder finder = fresh;
          if (!levels_.columns[column].empty()) finder.examine(column, levels_.columns[column]);
          return finder;
        },
        [&](size_t, const ExcursionFinder& finder) { all.take_from(finder); });
    return std::move(all).finish();
  }

  // A spell seldom starts or ends with a widened window. The one beside it is a part of it, if it
  // holds more of the excess than two steps do.
  Range<size_t> planes_with_ends(const Excursion& of) const {
    const auto is_part = [&](size_t plane) {
      if (plane >= planes_.size() || planes_[plane].steps.count <= 2) return false;
      const double over_ns = levels_.ns(of.region, plane, of.rank) - of.usual_ns / of.planes.count;
      return over_ns * planes_[plane].steps.count > 2 * (of.ns - of.usual_ns) / of.planes.count;
    };
    const size_t first = of.planes.first - is_part(of.planes.first - 1UL);
    return {first, of.planes.end() + is_part(of.planes.end()) - first};
  }

  // One for each run of steps without a gap.
  void add_spells(const Excursion& of, std::vector<Spell>& spells) {
    if (!steps_.contains(planes_[of.planes.first].steps.first)) return;
    const Range<size_t> planes = planes_with_ends(of);
    std::vector<Spell> parts;
    for (size_t plane = planes.first; plane < planes.end(); ++plane) {
      const auto exact_ns = planes_[plane].exact_ns(of.region, levels_.ranks[of.rank]);
      const auto sum = [&](double ns) { return std::llround(ns * planes_[plane].steps.count); };
      const size_t own = std::clamp<size_t>(plane, of.planes.first, of.planes.end() - 1);
      parts.push_back({planes_[plane].steps, levels_.ranks[of.rank], of.region,
                       exact_ns.value_or(sum(levels_.ns(of.region, plane, of.rank))),
                       sum(of.usual_of_plane[own - of.planes.first]),
                       sum(of.elsewhere_ns / planes.count), exact_ns.has_value()});
    }
    const StepRange whole = {parts[0].steps.first, parts.back().steps.end() - parts[0].steps.first};
    for (Spell& spell : joined(std::move(parts))) {
      if (is_stall(spell, whole)) spells.push_back(spell);
    }
  }

  // The writer's spell does, unless the rank surely took longer beside it than the writer thought.
  // But it knows no moving load, no groups, and in format 1 no unequal steps. There the values
  // decide if they can.
  bool stands(Spell& spell) {
    if (plane_of(spell.steps.end() - 1) == planes_.size() || ran_more_often(spell)) return false;
    const BlockShape& shape = planes_[plane_of(spell.steps.first)].reader->block().shape;
    Spell decoded = spell;
    decoded.exact = false;
    if ((levels_.grouped || shape.codec_version == 1) && shape.has_work_steps() &&
        is_stall(decoded, spell.steps))
      return false;
    const auto refutes = [&](int direction) {
      const std::optional<Side> side = side_of(spell, spell.steps, direction);
      return side && side->ns - side->error_ns > kLeastRise * spell.per_step(spell.usual_ns);
    };
    const bool may_be_load = spell.steps.count > kBriefSteps && shape.has_work_steps();
    return !(may_be_load || refutes(-1) || refutes(1)) || is_stall(spell, spell.steps);
  }

  // Whether it holds, with half of its excess, even if each value is at its bound. Also raises its
  // usual time to what its rank took on the slower side of it. Gaps may have cut it out of a
  // `whole`.
  bool is_stall(Spell& spell, StepRange whole) {
    if (ran_more_often(spell) || may_be_like_the_rest(spell)) return false;
    const size_t first = plane_of(spell.steps.first);
    const auto planes = planes_.subspan(first, plane_of(spell.steps.end() - 1) + 1 - first);
    const auto steps = static_cast<double>(spell.steps.count);
    const bool brief = whole.count <= kBriefSteps;
    double side_error_ns = 0;
    double swell_ns = INFINITY;
    for (const int direction : {-1, 1}) {
      const std::optional<Side> side = side_of(spell, whole, direction);
      if (!side && !brief && !is_start_up(whole, planes_.back().steps.end())) return false;
      if (!side) continue;
      spell.usual_ns = std::max<int64_t>(spell.usual_ns, std::llround(side->ns * steps));
      side_error_ns = std::max(side_error_ns, side->error_ns * steps);
      if (!brief) swell_ns = std::min(swell_ns, swell_at(spell.column, side->farthest));
    }
    double error_ns = 0;
    for (const Plane& plane : planes.first(spell.exact ? 0 : planes.size()))
      error_ns += plane.error_ns(spell.column, spell.rank) * plane.steps.count;
    // A window's mean hides how its steps wander.
    const double least = planes[0].steps.count > 1 ? kLikeness : kLeastRise;
    return spell.ns - error_ns - side_error_ns >= least * spell.usual_ns &&
           error_ns <= kMostErrorShare * spell.ns &&
           2 * (error_ns + side_error_ns) <= spell.ns - spell.usual_ns &&
           (spell.steps.count <= kLongestStallSteps || planes.size() <= kBriefSteps) &&
           (brief || spell.per_step(spell.ns - spell.usual_ns) >= kLikeness * swell_ns);
  }

  // Beside one huge value, all but the listed ones may decode as zero. Their exact sum then shows
  // whether they took about as long.
  bool may_be_like_the_rest(const Spell& spell) const {
    const Plane& plane = planes_[plane_of(spell.steps.first)];
    const size_t ranks = plane.reader->block().shape.tiling.ranks;
    if (spell.stored || spell.steps != plane.steps || ranks <= kSlowest || levels_.grouped)
      return false;
    const double mean_ns = rest_ns(plane, spell.column) / static_cast<double>(ranks - kSlowest);
    return spell.ns < kSevereRatio * mean_ns &&
           plane.tolerance_ns(spell.column) * plane.steps.count > mean_ns;
  }

  // Whether a region has begun anew more than once, after planes in which no rank ran it.
  bool pauses(size_t column) {
    const auto runs = [&](size_t plane) { return planes_[plane].tally(column).sum_ns > 0; };
    const auto begins = [&](size_t plane) { return runs(plane) && !runs(plane - 1); };
    if (!pauses_[column])
      pauses_[column] = std::ranges::count_if(indexes(1, planes_.size()), begins) > 1;
    return pauses_[column].value_or(false);
  }

  // A region that runs every few steps falls more often into one widened window than into the
  // next. Then the other ranks rise by as much, if its rank's values beside it are at their bound.
  bool ran_more_often(const Spell& spell) {
    if (!pauses(spell.column)) return false;
    const size_t first = plane_of(spell.steps.first);
    const size_t last = plane_of(spell.steps.end() - 1);
    std::vector<size_t> near = planes_beside(spell.column, first, -1);
    append(near, planes_beside(spell.column, last, 1));
    const auto steps = [&](size_t plane) { return 1.0 * planes_[plane].steps.count; };
    if (steps(first) == 1 && sum_of(near, steps) == static_cast<double>(near.size())) return false;
    const auto rest = [&](size_t plane) { return rest_ns(planes_[plane], spell.column); };
    const size_t place =
        std::ranges::lower_bound(levels_.ranks, spell.rank) - levels_.ranks.begin();
    const double own_ns = sum_of(near, [&](size_t of) {
      return (levels_.ns(spell.column, of, place) +
              planes_[of].error_ns(spell.column, spell.rank)) *
             steps(of);
    });
    return spell.ns * sum_of(near, rest) <
           kLeastRise * own_ns * sum_of(indexes(first, last + 1), rest);
  }

  // What the middle rank took in a step of a plane.
  double common_ns(size_t column, size_t plane) const {
    const size_t stride = levels_.ranks.size() / kRanksOfCommon + 1;
    return quantile(mapped(boost::irange<size_t>(0, levels_.ranks.size(), stride),
                           [&](size_t place) { return levels_.ns(column, plane, place); }),
                    0.5);
  }

  // The nearest planes in which the region ran. Steps that were far longer for all ranks are passed
  // over, if there are others nearby.
  std::vector<size_t> planes_beside(size_t column, size_t from, int direction) const {
    std::vector<size_t> near;
    std::vector<size_t> as_short;
    const double most_ns = kLikeness * common_ns(column, from);
    for (size_t plane = from + direction;
         plane < planes_.size() && as_short.size() < kSideSteps && near.size() < kReachOfShortSteps;
         plane += direction) {
      if (planes_[plane].tally(column).sum_ns == 0) continue;
      near.push_back(plane);
      if (common_ns(column, plane) <= most_ns) as_short.push_back(plane);
    }
    near.resize(std::min<size_t>(near.size(), kSideSteps));
    return as_short.size() > 1 ? as_short : near;
  }

  std::optional<Side> side_of(const Spell& spell, StepRange whole, int direction) const {
    const size_t place =
        std::ranges::lower_bound(levels_.ranks, spell.rank) - levels_.ranks.begin();
    std::vector<Side> near;
    const size_t from = plane_of(direction < 0 ? whole.first : whole.end() - 1);
    for (const size_t plane : planes_beside(spell.column, from, direction)) {
      near.push_back({levels_.ns(spell.column, plane, place),
                      planes_[plane].error_ns(spell.column, spell.rank), plane,
                      planes_[plane].steps.count});
    }
    // The run may end within a widened window.
    if (near.empty() || (near.size() == 1 && near[0].steps > 1)) return std::nullopt;
    for (Side& side : near) side.farthest = near.back().farthest;
    // In wide windows, the far ones would miss a load that was already climbing.
    while (near.size() > kBriefSteps &&
           sum_of(near, &Side::steps) - near.back().steps >= kSideSteps)
      near.pop_back();
    std::ranges::sort(near, {}, &Side::ns);
    return near[near.size() / 2];
  }

  double swell_at(size_t column, size_t plane) {
    if (swells_[column].empty()) swells_[column] = levels_.swells_ns(column, stretches_);
    return swells_[column][stretches_[plane]];
  }

  std::span<const Plane> planes_;
  const DecodedLevels& levels_;
  StepRange steps_;
  std::vector<size_t> stretches_;  // For each plane. Each is as short as kBriefSteps allow.
  std::vector<std::vector<double>> swells_;  // By column. Each is worked out when first needed.
  std::vector<std::optional<bool>> pauses_;  // Likewise.
};

// Ranks are compared across as many tiles as fit, taken from all over the run so that a stall on
// one part of it leaves some spared.
std::vector<std::vector<uint32_t>> tile_sets(const query::Trace& trace, size_t planes,
                                             const query::Selection& selection) {
  const Tiling tiling = trace.tiling();
  const size_t tile_levels =
      planes * trace.regions().size() * std::min(tiling.tile_ranks, tiling.ranks);
  const size_t most_tiles = std::max<size_t>(kMostLevels / std::max<size_t>(tile_levels, 1), 2);
  std::vector<std::vector<uint32_t>> sets((tiling.tiles() + most_tiles - 1) / most_tiles);
  for (uint32_t tile = 0; tile < tiling.tiles(); ++tile) sets[tile % sets.size()].push_back(tile);
  const std::vector<uint32_t> wanted = selection.tiles(tiling);
  std::erase_if(
      sets, [&](const auto& set) { return std::ranges::find_first_of(set, wanted) == set.end(); });
  return sets;
}

}  // namespace

std::vector<Chapter> chapters_of(const query::Trace& trace, StepRange steps) {
  std::vector<StepRange> all;
  for (size_t block = 0; block < trace.block_count(); ++block)
    append(all, planes_in(trace.block(block)));
  const auto steps_between = [&](size_t first, size_t end) {
    return StepRange{all[first].first, all[std::min(end, all.size()) - 1].end() - all[first].first};
  };
  const size_t margin = kLongestStallSteps + 2 * kSideSteps;
  std::vector<Chapter> chapters;
  for (size_t first = 0; first < all.size(); first += kChapterPlanes) {
    const size_t end = first + kChapterPlanes;
    if (steps_between(first, end + margin).overlaps(steps))
      chapters.push_back({steps_between(first, end),
                          steps_between(first - std::min(first, margin), end + margin)});
  }
  return chapters;
}

std::vector<Spell> search_values(const query::Trace& trace, std::span<const Chapter> chapters,
                                 const query::Selection& selection, std::span<const Spell> stored,
                                 query::Attempts& attempts) {
  const auto search = [&](size_t index) {
    std::vector<Spell> found;
    const std::vector<Plane> planes =
        open_planes(trace, trace.blocks(chapters[index].seen), attempts);
    for (const std::vector<uint32_t>& tiles : tile_sets(trace, planes.size(), selection)) {
      for (const DecodedLevels& group : decode_levels(trace, planes, tiles, attempts))
        GroupSearch(planes, group, chapters[index].steps).find(stored, found);
    }
    return found;
  };
  const size_t chapter_levels = kChapterPlanes * (trace.regions().size() + 1) * trace.ranks();
  std::vector<Spell> spells;
  query::parallel_in_order(
      chapters.size(), search, [&](size_t, const auto& found) { append(spells, found); },
      std::clamp<size_t>(kMostLevels / chapter_levels, 1, query::worker_count()));
  return spells;
}

}  // namespace laggard::analysis
