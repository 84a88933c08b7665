#include "analysis/stalls/value_search.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "analysis/stalls/decoded_levels.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "query/parallel.h"
#include "summary/excursions.h"
#include "summary/moving_load.h"

namespace laggard::analysis {
namespace {

constexpr size_t kChapterPlanes = 1024;
constexpr size_t kMostLevels = size_t{96} << 20;  // Held at once.
// Enough for the noisiest timings that have been measured.
constexpr size_t kValuesPerJump = 12;
// A threefold stall may decode as little more than this.
constexpr double kDecodedSevereRatio = 2;
// In the noisiest timings that have been measured, a lesser brief rise is often its rank's noise.
constexpr double kRatioBeyondNoise = 4;
// A time that may be off by more than this share is not worth giving.
constexpr double kMostErrorShare = 0.2;

// Earlier writers stored moving load among their stalls.
constexpr uint32_t kFirstFormatThatKnowsLoad = 4;
// So many ranks tell how long a step was for all.
constexpr size_t kRanksOfCommon = 16;
// And over one in so many must have been spared, to show how long it was without a stall.
constexpr size_t kRanksPerSpared = 10;
// Load is borne by many if by one rank in so many, and moves on by up to so many ranks at a time.
constexpr size_t kRanksPerBearer = 6;
constexpr size_t kNextDoor = 2;
// So many ranks show that.
constexpr size_t kRanksOfLoad = 128;
// Its edge shows there within so many runs of the region.
constexpr ptrdiff_t kRunsNextDoor = 3;

// One group's levels in one chapter.
class GroupSearch {
 public:
  GroupSearch(std::span<const Plane> planes, const DecodedLevels& levels, StepRange steps,
              const query::Trace& trace, Searched& searched)
      : searched_(searched),
        regions_(trace.regions()),
        planes_(planes),
        levels_(levels),
        steps_(steps),
        writer_knew_load_(trace.format_version() >= kFirstFormatThatKnowsLoad),
        swells_(levels.columns.size()),
        loads_(mapped(levels.columns,
                      [&](const auto& lines) { return MovingLoad(lines, levels.ranks.size()); })) {}

  void find(std::span<const Spell> stored) {
    std::vector<Spell>& spells = searched_.spells;
    const auto first = std::ssize(spells);
    for (const Excursion& excursion : find_excursions(false)) add_spells(excursion, false, spells);
    // Hiccups, of its own rank or of all, must not blur a long stall's edges or pass for its end.
    for (const Excursion& excursion : find_excursions(true)) {
      if (excursion.planes.count > kBriefSteps) add_spells(excursion, true, spells);
    }
    append(
        spells, flattened(query::parallel_map(levels_.columns.size(), [&](size_t column) {
          return flattened<Spell>({crowds_in_slow_steps(column), stalls_in_rare_function(column)});
        })));
    for (Spell spell : stored) {
      if (steps_.contains(spell.steps.first) &&
          std::ranges::binary_search(levels_.ranks, spell.rank) && stands(spell))
        spells.push_back(spell);
    }
    spells.erase(std::remove_if(spells.begin() + first, spells.end(),
                                [&](const Spell& of) {
                                  return is_edge_of_seldom_load(of) || !has_both_edges(of);
                                }),
                 spells.end());
  }

 private:
  // The median of what a rank took beside a spell, and its bound.
  struct Side {
    double ns = 0;
    double most_ns = 0;
    size_t nearest = 0;
    size_t farthest = 0;
  };

  void note_load(StepRange steps) {
    if (steps.overlaps(steps_)) searched_.with_load.push_back(steps.within(steps_));
  }

  size_t plane_of(uint64_t step) const {
    return std::ranges::lower_bound(planes_, step, {}, &Plane::step) - planes_.begin();
  }

  Range<size_t> planes_of(const Spell& spell) const {
    return {plane_of(spell.steps.first), spell.steps.count};
  }

  std::vector<Excursion> find_excursions(bool without_spikes) {
    const auto work_ns = std::bind_front(&DecodedLevels::ns, &levels_);
    const auto listed_ns = [this](size_t column) {
      std::vector<int64_t> all;
      for (const Plane& plane : planes_) {
        if (plane.has_lists()) append(all, mapped(plane.tally(column).slowest(), &RankValue::ns));
      }
      return all;
    };
    const ExcursionFinder fresh({planes_.size(), levels_.ranks.size(), levels_.columns.size(),
                                 work_ns, true, kValuesPerJump, kDecodedSevereRatio, true,
                                 without_spikes ? static_cast<int>(kBriefSteps) : 1, listed_ns});
    ExcursionFinder all = fresh;
    query::parallel_in_order(
        levels_.columns.size(),
        [&](size_t column) {
          ExcursionFinder finder = fresh;
          if (levels_.columns[column].empty()) return finder;
          if (without_spikes) {
            finder.examine(column, levels_.without_spikes(column));
          } else {
            finder.examine(column, levels_.columns[column]);
          }
          return finder;
        },
        [&](size_t, const ExcursionFinder& finder) { all.take_from(finder); });
    if (!all.examined_all()) searched_.overfull.push_back(steps_);
    for (size_t plane = 0; plane < planes_.size(); ++plane) {
      if (all.has_load()[plane]) note_load({planes_[plane].step, 1});
    }
    return std::move(all).finish();
  }

  // The finder holds a rank against the middle one, so it takes a stall of most ranks in a step
  // that is slow for all for that step's own length. Such a step must be the only one of its kind.
  std::vector<Spell> crowds_in_slow_steps(size_t column) const {
    if (levels_.columns[column].empty() || levels_.grouped ||
        levels_.ranks.size() < kRanksOfCommon || planes_.size() <= 2 * kSideSteps)
      return {};
    const auto sums_ns =
        mapped(indexes(planes_.size()), [&](size_t of) { return sum_ns(column, of); });
    const size_t plane = std::ranges::max_element(sums_ns) - sums_ns.begin();
    const auto is_like = [&](double ns) { return kSevereRatio * ns > sums_ns[plane]; };
    const std::optional<double> tolerance_ns = planes_[plane].tolerance_ns(column);
    if (plane == 0 || plane + 1 == planes_.size() || !steps_.contains(planes_[plane].step) ||
        !tolerance_ns || std::ranges::count_if(sums_ns, is_like) > 1)
      return {};
    // Each rank's time there, and how many times its time in the steps beside it that is.
    std::vector<Spell> all;
    for (size_t place = 0; const uint32_t rank : levels_.ranks) {
      const auto own_ns = [&](size_t of) { return std::llround(levels_.ns(column, of, place)); };
      const auto exact_ns = planes_[plane].exact_ns(column, rank);
      all.push_back({{planes_[plane].step, 1},
                     rank,
                     static_cast<uint32_t>(column),
                     exact_ns.value_or(own_ns(plane)),
                     std::max(own_ns(plane - 1), own_ns(plane + 1)),
                     0,
                     exact_ns.has_value()});
      ++place;
    }
    if (std::ranges::any_of(all, [](const Spell& of) { return of.usual_ns == 0; })) return {};
    std::ranges::sort(all, {}, &Spell::ratio);
    const auto crowd = std::ranges::adjacent_find(all, [](const Spell& a, const Spell& b) {
      return b.ratio() >= kDecodedSevereRatio * a.ratio();
    });
    const size_t spared = crowd - all.begin() + 1;
    if (2 * spared > all.size() || spared < all.size() / kRanksPerSpared + 1) return {};
    const double common = all[spared / 2].ratio();
    if (common < kLikeness || all[spared - 1].ratio() > kLikeness * all[0].ratio()) return {};
    all.erase(all.begin(), crowd + 1);
    for (Spell& spell : all) spell.usual_ns = std::llround(common * spell.usual_ns);
    std::erase_if(all, [&](const Spell& of) { return *tolerance_ns > kMostErrorShare * of.ns; });
    return all;
  }

  // Work in a region that a rank otherwise skips is the program's own, if the program named it. But
  // samples name whatever function a stall happens to be in, so there the rank's total work
  // decides.
  std::vector<Spell> stalls_in_rare_function(size_t column) const {
    if (levels_.columns[column].empty() || !regions_[column].is_sampled_work()) return {};
    const auto ran =
        filtered(indexes(planes_.size()), [&](size_t of) { return sum_ns(column, of) > 0; });
    if (ran.size() * kSideSteps > planes_.size()) return {};
    const auto total_ns = [&](size_t plane, size_t place) {
      return sum_of(indexes(levels_.columns.size()),
                    [&](size_t of) { return levels_.ns(of, plane, place); });
    };
    std::vector<Spell> found;
    for (const size_t plane : ran) {
      const Plane& own = planes_[plane];
      if (plane == 0 || plane + 1 == planes_.size() || !steps_.contains(own.step) ||
          !own.has_lists())
        continue;
      const std::span slowest = own.tally(column).slowest();
      for (const auto& [rank, ns] :
           slowest.first(std::min(slowest.size(), levels_.ranks.size() / 2))) {
        if (!std::ranges::binary_search(levels_.ranks, rank) || ns < kLikeness * slowest.back().ns)
          continue;
        const size_t place = levels_.place_of(rank);
        const double usual_ns = std::max(total_ns(plane - 1, place), total_ns(plane + 1, place));
        if (ns >= (kSevereRatio - 1) * usual_ns &&
            total_ns(plane, place) >= kSevereRatio * usual_ns)
          found.push_back({{own.step, 1}, rank, static_cast<uint32_t>(column), ns});
      }
    }
    return found;
  }

  // One for each run of steps without a gap.
  void add_spells(const Excursion& of, bool without_spikes, std::vector<Spell>& spells) {
    if (!steps_.contains(planes_[of.planes.first].step)) return;
    std::vector<Spell> parts;
    bool summed = false;
    bool rough = false;
    for (size_t plane = of.planes.first; plane < of.planes.end(); ++plane) {
      const BlockShape& shape = planes_[plane].reader->block().shape;
      summed |= !shape.has_work_steps();
      rough |= shape.widened() || !shape.bounds.region_ppm;
      const auto exact_ns = planes_[plane].exact_ns(of.region, levels_.ranks[of.rank]);
      parts.push_back({{planes_[plane].step, 1},
                       levels_.ranks[of.rank],
                       of.region,
                       exact_ns.value_or(std::llround(levels_.ns(of.region, plane, of.rank))),
                       std::llround(of.usual_of_plane[plane - of.planes.first]),
                       std::llround(of.elsewhere_ns / of.planes.count),
                       exact_ns.has_value()});
    }
    const StepRange whole = spanning(parts[0].steps, parts.back().steps);
    for (Spell& spell : joined(std::move(parts))) {
      // Hiccups beside it would count towards the usual time that the proof gives it.
      if (without_spikes && !is_beyond_noise(spell)) continue;
      if (!is_proved(spell, whole) || (summed && !is_beyond_noise(spell))) continue;
      const bool may_be_usual = summed || (rough && spell.ratio() < kSevereRatio);
      if (!may_be_usual || tops_the_lists(spell)) spells.push_back(spell);
    }
  }

  // Neither summed steps nor lines without their spikes show a rank's noise and rhythm. What is
  // found in them must be far above both the rank's usual time and the others' exact mean.
  bool is_beyond_noise(const Spell& spell) const {
    const auto planes = planes_.subspan(planes_of(spell).first, spell.steps.count);
    const double others_ns =
        sum_of(planes,
               [&](const Plane& of) { return of.per_step(of.tally(spell.column).sum_ns); }) -
        spell.ns;
    const double others = planes[0].reader->block().shape.tiling.ranks - 1;
    const auto [less, more] = std::minmax({spell.ratio(), spell.ns * others / (others_ns + 1)});
    return less >= kLikeness && more >= kSevereRatio &&
           (planes.size() > kBriefSteps || spell.ratio() >= kRatioBeyondNoise);
  }

  // The other tests pass over steps that were slow for all. This one takes the very next.
  bool has_both_edges(const Spell& spell) const {
    const Range<size_t> own = planes_of(spell);
    const size_t place = levels_.place_of(spell.rank);
    const auto ran = [&](size_t of) { return sum_ns(spell.column, of) > 0; };
    const double share_run = 1.0 * filtered(indexes(own.first, own.end()), ran).size() / own.count;
    return std::ranges::all_of(std::array{-1, 1}, [&](int direction) {
      // Beyond a gap lies the rest of the same stall, or nobody knows what.
      const size_t next = direction < 0 ? own.first - 1 : own.end();
      if (next < planes_.size() && !widened_by(spell.steps, 1).contains(planes_[next].step))
        return true;
      std::vector<double> near_ns;
      for (size_t plane = (direction < 0 ? own.first : own.end() - 1) + direction;
           plane < planes_.size() && near_ns.size() < kSoonSteps; plane += direction) {
        if (!ran(plane)) continue;
        // A summed window spreads the spell itself over the steps beside it.
        const Plane& of = planes_[plane];
        const double mean_ns =
            of.has_lists() ? sum_ns(spell.column, plane) / of.reader->block().shape.tiling.ranks
                           : 0;
        near_ns.push_back(of.tolerance_ns(spell.column) ? levels_.ns(spell.column, plane, place)
                                                        : mean_ns);
      }
      return spell.falls_to(share_run * quantile(near_ns, 0.5));
    });
  }

  // In a region that skips steps, load may pass over a rank in one or two of its runs. It is then
  // next door just before or after, and many ranks bear as much in the runs on both sides.
  bool is_edge_of_seldom_load(const Spell& spell) const {
    const auto ran = [&](size_t of) { return sum_ns(spell.column, of) > 0; };
    const Range<size_t> own = planes_of(spell);
    const auto near = filtered(indexes(own.first - std::min<size_t>(own.first, kReachOfShortSteps),
                                       std::min(own.end() + kReachOfShortSteps, planes_.size())),
                               ran);
    if (near.size() < kSideSteps || 3 * near.size() > 2 * (near.back() - near[0])) return false;
    const auto first = std::ranges::lower_bound(near, own.first);
    const auto end = std::ranges::lower_bound(near, own.end());
    if (first == end) return false;
    const size_t place = levels_.place_of(spell.rank);
    // Summed windows spread a time over all of their steps.
    const double ns = std::ranges::min(mapped(std::span(first, end), [&](size_t of) {
      return planes_[of].has_lists() && planes_[of].tolerance_ns(spell.column)
                 ? 1.0 * spell.ns / (end - first)
                 : levels_.ns(spell.column, of, place);
    }));
    const double rise_ns = ns * (1 - 1 / spell.ratio());
    std::vector<size_t> sides(first - (first == near.begin() ? 0 : 1), first);
    if (end != near.end()) sides.push_back(*end);
    const size_t ranks = levels_.ranks.size();
    const auto is_next_door = [&](size_t plane) {
      return std::ranges::any_of(
          indexes(place - std::min(place, kNextDoor), std::min(place + kNextDoor + 1, ranks)),
          [&](size_t other) {
            const auto ns_in = [&](size_t of) { return levels_.ns(spell.column, of, other); };
            return other != place &&
                   2 * (ns_in(plane) - std::ranges::min(mapped(near, ns_in))) > rise_ns;
          });
    };
    const auto are_many = [&](const auto& holds) {
      const auto few = boost::irange<size_t>(0, ranks, ranks / kRanksOfLoad | 1);
      return kRanksPerBearer * filtered(few, holds).size() >= few.size();
    };
    const auto is_borne = [&](size_t plane) {
      return are_many(
          [&](size_t of) { return kLikeness * levels_.ns(spell.column, plane, of) >= ns; });
    };
    const auto nearest = std::span(first - std::min(first - near.begin(), kRunsNextDoor),
                                   end + std::min(near.end() - end, kRunsNextDoor));
    // Decoding may hide that beside far higher load.
    const auto swings_higher = [&](size_t other) {
      const auto [least_ns, most_ns] = std::ranges::minmax(
          mapped(near, [&](size_t of) { return levels_.ns(spell.column, of, other); }));
      return most_ns - least_ns > kSevereRatio * spell.ns;
    };
    return (std::ranges::any_of(nearest, is_next_door) || are_many(swings_higher)) &&
           std::ranges::all_of(sides, is_borne);
  }

  bool is_load(const Spell& spell) {
    return loads_[spell.column].explains({levels_.place_of(spell.rank), planes_of(spell),
                                          static_cast<double>(spell.ns),
                                          static_cast<double>(spell.usual_ns)});
  }

  // The writer had the exact values, so its word on a brief spell stands. But it saw one block of
  // one tile, and knew no groups, nor in format 1 unequal steps. What it did not see is judged at
  // its worst bound, so a budget that keeps less lets no more spells stand.
  bool stands(Spell& spell) {
    const Range<size_t> planes = planes_of(spell);
    if (plane_of(spell.steps.end()) != planes.end()) return false;
    const query::Block& block = planes_[planes.first].reader->block();
    if (spell.steps.count > kBriefSteps && tops_all_beside(spell))
      return !levels_.grouped || tops_its_group(spell);
    if (!was_judged_as_load(spell) &&
        (is_load(spell) ||
         (block.shape.widened() && spell.ratio() < kSevereRatio && !tops_the_lists(spell))))
      return false;
    Spell decoded = spell;
    decoded.exact = false;
    if (block.shape.codec_version == 1 && block.shape.has_work_steps() &&
        is_proved(decoded, spell.steps))
      return false;
    if (levels_.grouped && !tops_its_group(spell)) return false;
    const auto may_go_on = [&](int direction) {
      const std::optional<Side> side = side_of(spell, spell.steps, direction);
      return side && !block.steps().contains(planes_[side->nearest].step) &&
             2 * side->most_ns > spell.per_step(spell.ns + spell.usual_ns);
    };
    return (spell.steps.count <= kBriefSteps && !may_go_on(-1) && !may_go_on(1)) ||
           is_proved(spell, spell.steps);
  }

  // Whether the exact lists show that no rank took nearly as long before it or after it. Then it
  // fell back, and is no load that moves, however rough the values are.
  bool tops_all_beside(const Spell& spell) const {
    const Range<size_t> own = planes_of(spell);
    for (const int direction : {-1, 1}) {
      const Plane& edge = planes_[direction < 0 ? own.first : own.end() - 1];
      // A window's list holds the spell itself.
      const StepRange with_it = edge.has_lists() ? StepRange{edge.step, 1} : edge.window.steps;
      const auto slowest_ns = mapped(
          planes_beside(spell.column, plane_of(direction < 0 ? with_it.first : with_it.end() - 1),
                        direction),
          [&](size_t of) {
            return planes_[of].per_step(planes_[of].tally(spell.column).max_ns());
          });
      if (slowest_ns.empty() || spell.per_step(spell.ns) < kLikeness * quantile(slowest_ns, 0.75))
        return false;
    }
    return true;
  }

  // The median of a figure in the planes on both sides of a spell.
  double beside(const Spell& spell, const auto& figure) const {
    std::vector<size_t> near = planes_beside(spell.column, planes_of(spell).first, -1);
    append(near, planes_beside(spell.column, planes_of(spell).end() - 1, 1));
    return quantile(mapped(near, figure), 0.5);
  }

  double sum_ns(size_t column, size_t plane) const {
    return planes_[plane].per_step(planes_[plane].tally(column).sum_ns);
  }

  // Rough values hide both noise and moving load, but the exact lists show how far either lifts the
  // tenth place over the mean.
  bool tops_the_lists(const Spell& spell) const {
    const double tenths_share = beside(spell, [&](size_t of) {
      const Tally& tally = planes_[of].tally(spell.column);
      return 1.0 * tally.slowest().back().ns / tally.sum_ns;
    });
    const Range<size_t> own = planes_of(spell);
    return spell.ns >= kLikeness * tenths_share *
                           sum_of(indexes(own.first, own.end()),
                                  [&](size_t of) { return sum_ns(spell.column, of); });
  }

  // Whether it rose by more than its group can have, by the bounds or by the exact sum of all
  // groups. Also raises its usual time by as much as the group seems to have.
  bool tops_its_group(Spell& spell) const {
    const size_t first = planes_of(spell).first;
    const double usual_ns = beside(spell, [&](size_t of) { return common_ns(spell.column, of); });
    if (usual_ns == 0) return true;
    const double added_ns = sum_ns(spell.column, first) -
                            beside(spell, [&](size_t of) { return sum_ns(spell.column, of); });
    const double most_ns =
        std::min(common_ns(spell.column, first, true), usual_ns + added_ns / levels_.ranks.size());
    const bool tops = spell.ratio() >= kLeastRise * most_ns / usual_ns;
    spell.usual_ns =
        std::llround(spell.usual_ns *
                     std::max(std::min(common_ns(spell.column, first), most_ns) / usual_ns, 1.0));
    return tops;
  }

  // Whether the writer has told it from moving load already.
  bool was_judged_as_load(const Spell& spell) const {
    const StepRange block = planes_[planes_of(spell).first].reader->block().steps();
    const auto ran = [&](size_t of) { return sum_ns(spell.column, of) > 0; };
    return writer_knew_load_ && spell.steps.count <= kBriefSteps &&
           filtered(indexes(plane_of(block.first), plane_of(block.end())), ran).size() >=
               2 * kSideSteps;
  }

  // The most by which a spell's decoded time can be too high. In a window whose steps are summed,
  // the steps outside the spell may have had as much of the sum as their lists allow.
  double error_ns(const Spell& spell) const {
    if (spell.exact) return 0;
    const Range<size_t> own = planes_of(spell);
    const size_t place = levels_.place_of(spell.rank);
    double error_ns = 0;
    for (size_t next = own.first; next < own.end();) {
      const Plane& plane = planes_[next];
      if (const std::optional<double> tolerance_ns = plane.tolerance_ns(spell.column)) {
        error_ns += plane.exact_ns(spell.column, spell.rank) ? 0 : *tolerance_ns;
        ++next;
        continue;
      }
      const query::Window& window = plane.window;
      const size_t first = plane_of(window.steps.first);
      next = first + window.steps.count;
      error_ns += plane.reader->tolerance_ns(window.plane, spell.column);
      for (const size_t other : indexes(first, next)) {
        const double ns = levels_.ns(spell.column, other, place);
        if (!own.contains(other))
          error_ns += planes_[other].most_ns(spell.column, spell.rank, ns) - ns;
      }
    }
    return error_ns;
  }

  // Whether it holds, with half of its excess, even if each step is at its bound. So the less a
  // budget keeps, the less is listed. Also raises its usual time to what its rank took on the
  // slower side of it. Gaps may have cut it out of a `whole`.
  bool is_proved(Spell& spell, StepRange whole) {
    if (may_be_like_the_rest(spell)) return false;
    const auto steps = static_cast<double>(spell.steps.count);
    const bool brief = whole.count <= kBriefSteps;
    double side_error_ns = 0;
    double swell_ns = INFINITY;
    for (const int direction : {-1, 1}) {
      const std::optional<Side> side = side_of(spell, whole, direction);
      if (!side && !brief && !is_start_up(whole, planes_.back().step + 1)) return false;
      // Its peers stand in for the steps before the first, or a rank that is later given less work
      // would have stalled until then.
      if (!side && !brief) {
        const Range<size_t> own = planes_of(spell);
        const double peers_ns = sum_of(indexes(own.first, own.end()),
                                       [&](size_t of) { return common_ns(spell.column, of); });
        if (levels_.ranks.size() > 2 && spell.ns < kLeastRise * peers_ns) return false;
      }
      if (!side) continue;
      spell.usual_ns = std::max<int64_t>(spell.usual_ns, std::llround(side->ns * steps));
      side_error_ns = std::max(side_error_ns, (side->most_ns - side->ns) * steps);
      if (!brief) swell_ns = std::min(swell_ns, swell_at(spell.column, side->farthest));
    }
    const double own_error_ns = error_ns(spell);
    if (spell.ns - own_error_ns - side_error_ns < kLeastRise * spell.usual_ns ||
        own_error_ns > kMostErrorShare * spell.ns ||
        2 * (own_error_ns + side_error_ns) > spell.ns - spell.usual_ns ||
        spell.steps.count > kLongestStallSteps)
      return false;
    const bool tops_load =
        brief || spell.per_step(spell.ns - spell.usual_ns) >= kLikeness * swell_ns;
    if (!tops_load) note_load(spell.steps);
    return tops_load;
  }

  // Beside one huge value, all but the listed ones may decode as zero. Their exact sum then shows
  // whether they took about as long.
  bool may_be_like_the_rest(const Spell& spell) const {
    const Plane& plane = planes_[plane_of(spell.steps.first)];
    const size_t ranks = plane.reader->block().shape.tiling.ranks;
    if (spell.stored || spell.steps.count > 1 || ranks <= kSlowest || levels_.grouped) return false;
    const Tally& tally = plane.tally(spell.column);
    const double mean_ns = plane.per_step(tally.sum_ns - sum_of(tally.slowest(), &RankValue::ns)) /
                           static_cast<double>(ranks - kSlowest);
    return spell.ns < kSevereRatio * mean_ns &&
           plane.tolerance_ns(spell.column).value_or(INFINITY) > mean_ns;
  }

  // What the middle rank took in a plane, or can have taken `at_most`.
  double common_ns(size_t column, size_t plane, bool at_most = false) const {
    const size_t stride = levels_.ranks.size() / kRanksOfCommon + 1;
    const auto own_ns = [&](size_t place) {
      const double ns = levels_.ns(column, plane, place);
      return at_most ? planes_[plane].most_ns(column, levels_.ranks[place], ns) : ns;
    };
    return quantile(mapped(boost::irange<size_t>(0, levels_.ranks.size(), stride), own_ns), 0.5);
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
    const size_t from = plane_of(direction < 0 ? whole.first : whole.end() - 1);
    const std::vector<size_t> near = planes_beside(spell.column, from, direction);
    if (near.empty()) return std::nullopt;
    const size_t place = levels_.place_of(spell.rank);
    const auto middle = [&](const auto& figure) {
      std::vector<double> all = mapped(near, [&](size_t plane) -> double {
        return figure(planes_[plane], levels_.ns(spell.column, plane, place));
      });
      // A rank that is high again at once has not fallen back, whatever it does later.
      const size_t soon = std::min(all.size(), kSoonSteps);
      std::ranges::sort(std::span(all).first(soon));
      const double soon_ns = all[soon / 2];
      std::ranges::sort(all);
      return std::max(all[all.size() / 2], whole.count > kBriefSteps ? soon_ns : 0);
    };
    const auto most_ns = [&](const Plane& of, double ns) {
      return of.most_ns(spell.column, spell.rank, ns);
    };
    return Side{middle([](const Plane&, double ns) { return ns; }), middle(most_ns), near[0],
                near.back()};
  }

  double swell_at(size_t column, size_t plane) {
    if (swells_[column].empty()) swells_[column] = levels_.swells_ns(column);
    return swells_[column][plane / kBriefSteps];
  }

  Searched& searched_;
  std::span<const Region> regions_;
  std::span<const Plane> planes_;
  const DecodedLevels& levels_;
  StepRange steps_;
  bool writer_knew_load_;
  std::vector<std::vector<double>> swells_;  // By column. Each is worked out when first needed.
  std::vector<MovingLoad> loads_;            // By column.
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
  for (size_t block = 0; block < trace.block_count(); ++block) {
    if (shows_steps(trace.block(block))) append(all, trace.block(block).shape.single_steps());
  }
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

Searched search_values(const query::Trace& trace, std::span<const Chapter> chapters,
                       const query::Selection& selection, std::span<const Spell> stored,
                       query::Attempts& attempts) {
  const auto search = [&](size_t index) {
    Searched found;
    const std::vector<Plane> planes =
        open_planes(trace, trace.blocks(chapters[index].seen), attempts);
    for (const std::vector<uint32_t>& tiles : tile_sets(trace, planes.size(), selection)) {
      for (const DecodedLevels& group : decode_levels(trace, planes, tiles, attempts))
        GroupSearch(planes, group, chapters[index].steps, trace, found).find(stored);
    }
    return found;
  };
  const size_t chapter_levels = kChapterPlanes * (trace.regions().size() + 1) * trace.ranks();
  Searched all;
  const auto add = [&](size_t, const Searched& found) {
    append(all.spells, found.spells);
    append(all.with_load, merged(found.with_load));
    append(all.overfull, found.overfull);
  };
  query::parallel_in_order(
      chapters.size(), search, add,
      std::clamp<size_t>(kMostLevels / chapter_levels, 1, query::worker_count()));
  return all;
}

}  // namespace laggard::analysis
