#include "analysis/stalls/value_search.h"

#include <algorithm>
#include <cmath>

#include "analysis/stalls/decoded_levels.h"
#include "model/quantile.h"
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

// One group's levels in one chapter.
class GroupSearch {
 public:
  GroupSearch(const WindowPlanes& planes, const DecodedLevels& levels, StepRange steps)
      : planes_(planes), levels_(levels), steps_(steps), swells_(levels.columns.size()) {}

  std::vector<Spell> find(std::span<const Spell> stored) {
    std::vector<Spell> spells;
    for (const Excursion& excursion : find_excursions()) add_spells(excursion, spells);
    for (Spell spell : stored) {
      if (steps_.contains(spell.steps.first) &&
          std::ranges::binary_search(levels_.ranks, spell.rank) && !is_left_to_reader(spell) &&
          is_stall(spell, true))
        spells.push_back(spell);
    }
    return spells;
  }

 private:
  // The median of a rank's values beside a spell, and of their error bounds.
  struct Side {
    double ns = 0;
    double error_ns = 0;
    size_t farthest = 0;
  };

  std::vector<Excursion> find_excursions() const {
    const auto work_ns = [&](size_t column, size_t plane, size_t place) {
      return levels_.ns(column, plane, place);
    };
    const ExcursionFinder fresh({planes_.size(), levels_.ranks.size(), levels_.columns.size(),
                                 work_ns, true, kValuesPerJump, kDecodedSevereRatio, true});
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

  // One for each run of steps without a gap.
  void add_spells(const Excursion& excursion, std::vector<Spell>& spells) {
    if (!steps_.contains(planes_.steps(excursion.planes.first).first)) return;
    for (size_t plane = excursion.planes.first; plane < excursion.planes.end();) {
      Spell spell = {
          {planes_.steps(plane).first, 0}, levels_.ranks[excursion.rank], excursion.region};
      for (; plane < excursion.planes.end() && planes_.steps(plane).first == spell.steps.end();
           ++plane) {
        const auto count = static_cast<double>(planes_.steps(plane).count);
        const std::optional<int64_t> exact_ns = planes_.exact_ns(plane, spell.column, spell.rank);
        spell.steps.count += planes_.steps(plane).count;
        spell.exact &= exact_ns.has_value();
        spell.ns += exact_ns.value_or(
            std::llround(count * levels_.ns(spell.column, plane, excursion.rank)));
        spell.usual_ns +=
            std::llround(count * excursion.usual_of_plane[plane - excursion.planes.first]);
        spell.elsewhere_ns += std::llround(count * excursion.elsewhere_ns / excursion.planes.count);
      }
      if (is_stall(spell, false)) spells.push_back(spell);
    }
  }

  // The writer sees no other block, so it is unsure at its edges. It also
  // knows no groups, and in format 1 no unequal steps: there the values decide if they can.
  bool is_left_to_reader(Spell spell) {
    const Range<size_t> planes = planes_.planes_of(spell.steps);
    if (planes.count == 0) return true;
    const query::Block& block = planes_.block(planes.first);
    const bool at_edge = spell.steps.first == block.steps().first ||
                         spell.steps.end() == planes_.block(planes.end() - 1).steps().end();
    if (at_edge && (spell.steps.count > kBriefSteps || spell.ratio() < kSevereRatio)) return true;
    spell.exact = false;
    return (planes_.trace().groups().size() > 1 || block.shape.codec_version == 1) &&
           block.shape.has_work_steps() && is_stall(spell, false);
  }

  // Also raises the spell's usual time to what its rank took on the slower side of it. One that
  // was `stored` rests on exact values. Any other must hold even if each value is at its bound.
  bool is_stall(Spell& spell, bool stored) {
    const Range<size_t> planes = planes_.planes_of(spell.steps);
    if (levels_.columns[spell.column].empty()) return false;
    const auto steps = static_cast<double>(spell.steps.count);
    const bool brief = spell.steps.count <= kBriefSteps;
    double beside_ns = 0;
    double error_ns = 0;
    double swell_ns = INFINITY;
    for (const int direction : {-1, 1}) {
      const std::optional<Side> side = side_of(spell, planes, direction);
      if (!side && !brief) return false;
      if (!side) continue;
      beside_ns = std::max(beside_ns, side->ns);
      error_ns = std::max(error_ns, side->error_ns * steps);
      if (!brief) swell_ns = std::min(swell_ns, swell_at(spell.column, side->farthest));
    }
    for (size_t plane = planes.first; plane < planes.end() && !spell.exact; ++plane)
      error_ns += planes_.error_ns(plane, spell.column, spell.rank) * planes_.steps(plane).count;
    spell.usual_ns = std::max<int64_t>(spell.usual_ns, std::llround(beside_ns * steps));
    return spell.ns - (stored ? 0 : error_ns) >= kLeastRise * spell.usual_ns &&
           (spell.steps.count <= kLongestStallSteps || planes.count <= kBriefSteps) &&
           (brief || spell.per_step(spell.ns - spell.usual_ns) >= kLikeness * swell_ns);
  }

  // From the nearest planes in which the region ran.
  std::optional<Side> side_of(const Spell& spell, Range<size_t> planes, int direction) const {
    const size_t place =
        std::ranges::lower_bound(levels_.ranks, spell.rank) - levels_.ranks.begin();
    const size_t edge = direction < 0 ? planes.first : planes.end() - 1;
    std::vector<double> values_ns;
    std::vector<double> errors_ns;
    size_t farthest = edge;
    for (size_t plane = edge + direction; plane < planes_.size() && values_ns.size() < kSideSteps;
         plane += direction) {
      if (!planes_.ran(plane, spell.column)) continue;
      values_ns.push_back(levels_.ns(spell.column, plane, place));
      errors_ns.push_back(planes_.error_ns(plane, spell.column, spell.rank));
      farthest = plane;
    }
    if (values_ns.empty()) return std::nullopt;
    return Side{quantile(std::move(values_ns), 0.6), quantile(std::move(errors_ns), 0.5), farthest};
  }

  double swell_at(size_t column, size_t plane) {
    if (swells_[column].empty()) swells_[column] = levels_.swells_ns(column, kBriefSteps);
    return swells_[column][std::min(plane / kBriefSteps, swells_[column].size() - 1)];
  }

  const WindowPlanes& planes_;
  const DecodedLevels& levels_;
  StepRange steps_;
  std::vector<std::vector<double>> swells_;  // By column. Each is worked out when first needed.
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
    std::ranges::copy(planes_in(trace.block(block)), std::back_inserter(all));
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
                                 std::vector<Unreadable>& unreadable) {
  struct Found {
    std::vector<Spell> spells;
    std::vector<Unreadable> unreadable;
  };
  const auto search = [&](size_t index) {
    Found found;
    const WindowPlanes planes(trace, trace.blocks(chapters[index].seen), found.unreadable);
    for (const std::vector<uint32_t>& tiles : tile_sets(trace, planes.size(), selection)) {
      for (const DecodedLevels& group : decode_levels(planes, tiles, found.unreadable))
        std::ranges::copy(GroupSearch(planes, group, chapters[index].steps).find(stored),
                          std::back_inserter(found.spells));
    }
    return found;
  };
  const size_t chapter_levels = kChapterPlanes * (trace.regions().size() + 1) * trace.ranks();
  std::vector<Spell> spells;
  query::parallel_in_order(
      chapters.size(), search,
      [&](size_t, const Found& found) {
        std::ranges::copy(found.spells, std::back_inserter(spells));
        std::ranges::copy(found.unreadable, std::back_inserter(unreadable));
      },
      std::clamp<size_t>(kMostLevels / chapter_levels, 1, query::worker_count()));
  return spells;
}

}  // namespace laggard::analysis
