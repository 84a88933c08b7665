#include "analysis/stalls/chapter_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "analysis/stalls/holdups.h"
#include "model/quantile.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Enough for the noisiest timings that have been measured.
constexpr size_t kValuesPerJump = 12;
// A threefold stall may decode as little more than this.
constexpr double kDecodedSevereRatio = 2;
// The planes on each side of a spell whose error bounds are those of its usual time.
constexpr size_t kSidePlanes = 5;
// A spell must exceed its usual time by this share even if every value is at its bound.
constexpr double kLeastProvenRise = 0.2;
// The values bear out a stored spell if they show a usual time of at most this times its own.
constexpr double kLikeUsual = 1.3;

}  // namespace

ChapterSearch::ChapterSearch(const WindowPlanes& planes, const DecodedLevels& levels,
                             const Chapter& chapter)
    : planes_(planes), levels_(levels), chapter_(chapter) {
  const size_t first = planes.plane_of(chapter.seen.first);
  seen_ = {first, planes.plane_of(chapter.seen.end()) - first};
  for (size_t plane = first; plane < seen_.end(); ++plane)
    ticks_ |= planes.reader(plane).block().cut() == query::Cut::kClock;
}

std::vector<Spell> ChapterSearch::find_spells() const {
  const auto work_ns = [&](size_t column, size_t plane, size_t place) {
    return levels_.ns(column, seen_.first + plane, place);
  };
  const ExcursionFinder fresh({seen_.count, levels_.ranks.size(), levels_.columns.size(), work_ns,
                               true, kValuesPerJump, kDecodedSevereRatio, ticks_});
  ExcursionFinder all = fresh;
  query::parallel_in_order(
      levels_.columns.size(),
      [&](size_t column) {
        ExcursionFinder finder = fresh;
        if (!levels_.columns[column].empty() && !swings(column))
          finder.examine(column, levels_.lines(column, seen_));
        return finder;
      },
      [&](size_t, const ExcursionFinder& finder) { all.take_from(finder); });
  std::vector<Spell> spells;
  for (const Excursion& excursion : std::move(all).finish()) add_spells(excursion, spells);
  std::ranges::sort(spells, {},
                    [](const Spell& of) { return std::tie(of.rank, of.column, of.steps.first); });
  return spells;
}

bool ChapterSearch::refutes(const Spell& stored, std::span<const Spell> found) const {
  const auto place = std::ranges::lower_bound(levels_.ranks, stored.rank);
  if (place == levels_.ranks.end() || *place != stored.rank ||
      !chapter_.steps.contains(stored.steps.first) || levels_.columns[stored.column].empty())
    return false;
  const size_t first = planes_.plane_of(stored.steps.first);
  const size_t last = planes_.plane_of(stored.steps.end() - 1);
  if (last >= planes_.size()) return false;
  if (stays_slow(stored, place - levels_.ranks.begin(), first, -1) ||
      stays_slow(stored, place - levels_.ranks.begin(), last, 1))
    return true;

  // The writer sees no other block, no groups and no clock, and that of format 1 no unequal
  // steps.
  const bool at_edge = stored.steps.first == planes_.reader(first).block().steps().first ||
                       stored.steps.end() == planes_.reader(last).block().steps().end();
  const bool plain = stored.ratio() >= kSevereRatio && stored.steps.count <= kBriefSteps;
  const BlockShape& shape = planes_.reader(first).block().shape;
  const bool doubtful = (at_edge && !plain) || shape.codec_version == 1 || ticks_ ||
                        planes_.trace().groups().size() > 1;
  const bool needs_proof = at_edge && stored.steps.count > kLastingSteps;
  if (!doubtful || shape.widened() ||
      (!needs_proof && !is_proven(stored, {first, last - first + 1})))
    return false;
  return std::ranges::none_of(
      std::span(std::ranges::lower_bound(found, stored.rank, {}, &Spell::rank),
                std::ranges::upper_bound(found, stored.rank, {}, &Spell::rank)),
      [&](const Spell& of) {
        return kLikeUsual * stored.usual_ns / stored.steps.count >
                   1.0 * of.usual_ns / of.steps.count &&
               of.steps.overlaps(stored.steps) &&
               (of.column == stored.column || of.elsewhere_ns > 0);
      });
}

bool ChapterSearch::swings(size_t column) const {
  if (!ticks_) return false;
  std::vector<double> means_ns;
  for (size_t plane = seen_.first; plane < seen_.end(); ++plane)
    means_ns.push_back(planes_.ordinary_ns(plane, column));
  return swings_between_ticks(means_ns);
}

// One for each run of steps without a gap.
void ChapterSearch::add_spells(const Excursion& excursion, std::vector<Spell>& spells) const {
  const Range<size_t> planes = {seen_.first + excursion.planes.first, excursion.planes.count};
  const uint64_t steps = planes_.steps(planes.end() - 1).end() - planes_.steps(planes.first).first;
  const bool open = planes.first == seen_.first || planes.end() == seen_.end();
  if (!chapter_.steps.contains(planes_.steps(planes.first).first) ||
      (open && steps > kBriefSteps) || (steps > kLongestStallSteps && planes.count > kBriefSteps))
    return;
  for (size_t plane = planes.first; plane < planes.end();) {
    const size_t first = plane;
    Spell spell = {
        {planes_.steps(plane).first, 0}, levels_.ranks[excursion.rank], excursion.region};
    for (; plane < planes.end() && planes_.steps(plane).first == spell.steps.end(); ++plane) {
      const auto count = static_cast<double>(planes_.steps(plane).count);
      const std::optional<int64_t> exact_ns = planes_.exact_ns(plane, spell.column, spell.rank);
      spell.steps.count += planes_.steps(plane).count;
      spell.exact &= exact_ns.has_value();
      spell.ns +=
          exact_ns.value_or(std::llround(count * levels_.ns(spell.column, plane, excursion.rank)));
      spell.usual_ns += std::llround(count * excursion.usual_of_plane[plane - planes.first]);
      spell.elsewhere_ns += std::llround(count * excursion.elsewhere_ns / excursion.planes.count);
    }
    spell.usual_ns = std::max(spell.usual_ns, least_usual_ns(spell, excursion.rank, planes));
    if (is_proven(spell, {first, plane - first})) spells.push_back(spell);
  }
}

// Where the bounds are wide, what the decoded ranks seem to do together is unreliable. The rank's
// own time on the lighter side of `planes` is not, nor how far the exact mean fell since then.
int64_t ChapterSearch::least_usual_ns(const Spell& spell, size_t place,
                                      Range<size_t> planes) const {
  double inside_ns = 0;
  for (size_t plane = planes.first; plane < planes.end(); ++plane)
    inside_ns += planes_.ordinary_ns(plane, spell.column) / static_cast<double>(planes.count);
  std::optional<double> least_ns;
  for (const auto& [first, end] :
       {std::pair(planes.first - std::min(planes.first, kSidePlanes), planes.first),
        {planes.end(), std::min(planes.end() + kSidePlanes, planes_.size())}}) {
    std::vector<double> side_ns;
    for (size_t plane = first; plane < end; ++plane) {
      const double fall =
          std::min((inside_ns + 1) / (planes_.ordinary_ns(plane, spell.column) + 1), 1.0);
      side_ns.push_back(levels_.ns(spell.column, plane, place) * fall);
    }
    if (first < end)
      least_ns = std::min(least_ns.value_or(INFINITY), quantile(std::move(side_ns), 0.5));
  }
  return std::llround(least_ns.value_or(0) * static_cast<double>(spell.steps.count));
}

bool ChapterSearch::is_proven(const Spell& spell, Range<size_t> planes) const {
  const auto error_ns = [&](size_t plane) {
    return planes_.exact_ns(plane, spell.column, spell.rank)
               ? 0
               : planes_.tolerance_ns(plane, spell.column);
  };
  double doubt_ns = 0;
  std::vector<double> beside_ns;
  for (size_t plane = planes.first - std::min(planes.first, kSidePlanes);
       plane < std::min(planes.end() + kSidePlanes, planes_.size()); ++plane) {
    if (planes.contains(plane)) {
      doubt_ns += error_ns(plane) * static_cast<double>(planes_.steps(plane).count);
    } else {
      beside_ns.push_back(error_ns(plane));
    }
  }
  doubt_ns += quantile(std::move(beside_ns), 0.5) * static_cast<double>(spell.steps.count);
  return static_cast<double>(spell.ns - spell.usual_ns) - doubt_ns >=
         kLeastProvenRise * static_cast<double>(spell.usual_ns);
}

// Whether the spell ends at `plane` only because its block does.
bool ChapterSearch::stays_slow(const Spell& spell, size_t place, size_t plane,
                               int direction) const {
  const size_t next = plane + direction;
  const StepRange block = planes_.reader(plane).block().steps();
  const bool at_edge =
      direction > 0 ? spell.steps.end() == block.end() : spell.steps.first == block.first;
  if (!at_edge || next >= planes_.size()) return false;
  const uint64_t step = planes_.steps(next).first;
  const size_t further =
      planes_.plane_of(direction > 0 ? step + kLastingSteps : step - std::min(step, kLastingSteps));
  return std::ranges::all_of(
      std::array{next, std::min(further, planes_.size() - 1)},
      [&](size_t at) { return levels_.ns(spell.column, at, place) >= spell.halfway_ns(); });
}

}  // namespace laggard::analysis
