// Finds load that moves as one cause: a field, in place of many sets of ranks.
#include <algorithm>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "analysis/sample/workers.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Load moves if so many fixed patterns of ranks leave a shape with this share of its squares, and
// if none of them explains the second share.
constexpr size_t kFewSets = 3;
constexpr double kLeftBySets = 0.04;
constexpr double kOneSet = 0.75;
// The middle of a front's load is correlated so much with time.
constexpr double kSteadyTravel = 0.8;
// Load has a shape if neighbours are correlated so much. Noise that lingers has none.
constexpr double kSmooth = 0.25;
// A shape lingers if this share of it is there in the next step, and is quick if it then has the
// second share left after as many steps as a stall may take.
constexpr double kLingers = 0.3;
constexpr double kQuick = 0.75;
// Load that has no shape is no noise if it stands so many deviations over the other ranks.
constexpr double kClearOfNoise = 8;
// Enough to show where load goes, and few enough to read.
constexpr size_t kPathMoments = 8;

// The moving part of a band in one plane.
struct Picture {
  uint32_t plane = 0;
  std::vector<float> ns;
  float lead_ns = 0;
  std::vector<uint32_t> heavy_ranks = {};
};
using Pictures = std::vector<Picture>;

Picture picture_at(const Band& band, size_t place) {
  Picture picture = {band.planes()[place], band.moving(place)};
  picture.lead_ns = largest(picture.ns);
  for (size_t i = 0; i < picture.ns.size(); ++i) {
    if (2 * std::min(picture.ns[i], band.excess(place)[i]) > picture.lead_ns)
      picture.heavy_ranks.push_back(band.peers.ranks[i]);
  }
  return picture;
}

// From the first of the pictures, which are at `places`, that has a good part of the load to the
// last. Load that is only low for a moment at either end has all places.
Range<size_t> active_places(const Band& band, std::span<const uint32_t> places,
                            const Pictures& pictures) {
  const std::vector<double> leads_ns =
      mapped(pictures, [](const Picture& of) { return double{of.lead_ns}; });
  const double least_ns = std::min(kBorneOut * typical(leads_ns), mean(leads_ns) / 2);
  const auto high =
      filtered(indexes(places.size()), [&](size_t i) { return leads_ns[i] > least_ns; });
  if (high.empty() || high.back() - high.front() > kNearlyAll * places.size())
    return {0, band.planes().size()};
  const size_t first = high.front() == 0 ? 0 : places[high.front() - 1] + 1;
  return {
      first,
      (high.back() + 1 == places.size() ? band.planes().size() : places[high.back() + 1]) - first};
}

double squares_of(const Pictures& pictures) {
  return sum(mapped(pictures, [](const Picture& of) { return dot(of.ns, of.ns); }));
}

// What a few fixed patterns leave, each of them the picture that explains most of the rest. A
// picture is explained by one alone, since a few waves add up to any wave that travels. Empty if
// one has most of the load.
Pictures left_by_sets(Pictures pictures) {
  for (Picture& picture : pictures) {
    // Less may be noise, of which many ranks together have much.
    for (float& ns : picture.ns) ns = std::max(ns - picture.lead_ns / 4, 0.0F);
  }
  const auto products = query::parallel_map(pictures.size(), [&](size_t i) {
    return mapped(pictures, [&](const Picture& of) { return dot(pictures[i].ns, of.ns); });
  });
  const auto share = [&](size_t by, size_t i) { return products[by][i] / (products[by][by] + 1); };
  std::vector<double> explained(pictures.size());
  const auto gain = [&](size_t by, size_t i) {
    return std::max(share(by, i) * products[by][i] - explained[i], 0.0);
  };
  Pictures left = pictures;
  for (size_t set = 0; set < std::min(kFewSets, left[0].ns.size() - 1); ++set) {
    const size_t best = std::ranges::max(indexes(left.size()), {}, [&](size_t by) {
      return sum_over(left.size(), [&](size_t i) { return gain(by, i); });
    });
    for (const size_t i :
         filtered(indexes(left.size()), [&](size_t of) { return gain(best, of) > 0; })) {
      explained[i] += gain(best, i);
      std::ranges::transform(pictures[i].ns, pictures[best].ns, left[i].ns.begin(),
                             [times = static_cast<float>(share(best, i))](float ns, float theirs) {
                               return ns - times * theirs;
                             });
    }
    if (set == 0 && sum(explained) > kOneSet * squares_of(pictures)) return {};
  }
  return squares_of(left) > kLeftBySets * squares_of(pictures) ? left : Pictures();
}

// How one line varies with another, whose ranks lie so much further on.
double covariation_at(std::span<const float> a, std::span<const float> b, size_t distance) {
  return covariation(a.first(a.size() - distance), b.subspan(distance)) / (a.size() - distance);
}

double covariation_at(const Pictures& pictures, size_t distance) {
  return sum_of(pictures,
                [&](const Picture& of) { return covariation_at(of.ns, of.ns, distance); });
}

// How far apart in number the ranks are that are most alike. A front that is one column wide has
// its shape only from row to row.
size_t distance_of_neighbours(const Pictures& all) {
  const size_t ranks = all[0].ns.size();
  const Pictures few = thinned<Picture>(all, std::max<size_t>(kFewValues / ranks, 2));
  if (2 * covariation_at(few, 1) > covariation_at(few, 0)) return 1;
  const auto rows = filtered(indexes(1, ranks / 2 + 1), [&](size_t of) { return ranks % of == 0; });
  return std::ranges::max(rows, {},
                          [&](size_t of) { return covariation_at(few, of) * (ranks - of); });
}

bool is_smooth(const Pictures& pictures, size_t distance, double least = kSmooth) {
  return covariation_at(pictures, distance) > least * covariation_at(pictures, 0);
}

// The share of a picture's shape that its ranks still have so many of the band's places later.
// Neighbours are compared, so that no rank's own noise counts.
double share_kept(const Band& band, const Pictures& pictures, size_t distance, size_t later) {
  std::vector<float> usual(pictures[0].ns.size());
  const auto places = thinned<uint32_t>(all_but({}, band.planes().size()), kFewPlanes);
  for (const size_t place : places) {
    for (size_t i = 0; i < usual.size(); ++i) usual[i] += band.excess(place)[i] / places.size();
  }
  return median(mapped(thinned<Picture>(pictures, kFewestPlanes), [&](const Picture& picture) {
    const auto line = [&](size_t place) {
      return mapped(indexes(usual.size()), [&](size_t i) {
        return std::min(band.excess(place)[i] - usual[i], picture.lead_ns);
      });
    };
    const size_t place =
        std::ranges::lower_bound(band.planes(), picture.plane) - band.planes().begin();
    const std::vector<float> now = line(place);
    const std::vector<float> then =
        line(place >= later ? place - later : std::min(place + later, band.planes().size() - 1));
    return (covariation_at(now, then, distance) + covariation_at(then, now, distance)) /
           (2 * std::abs(covariation_at(now, now, distance)) + 1);
  }));
}

// Only then do the planes show how quickly a shape changes.
bool shows_single_steps(const Replay& replay) {
  return replay.sample.whole() && !replay.is_summed() && !replay.series.in_ticks();
}

bool travels(const Replay& replay, const Pictures& pictures) {
  const auto times = mapped(pictures, [&](auto& of) { return 1.0 * replay.steps()[of.plane]; });
  const auto middles = mapped(pictures, [](auto& of) { return mean(of.heavy_ranks); });
  const auto widths = mapped(pictures, [](const Picture& of) {
    return spread(std::vector<double>(of.heavy_ranks.begin(), of.heavy_ranks.end()));
  });
  // The middle of ranks that lie all over wanders by chance.
  if (std::ranges::max(middles) - std::ranges::min(middles) < 2 * quantile(widths, kNearlyAll))
    return false;
  // One jump is no travel, so each half must show it too.
  const double whole = correlation(times, middles);
  const auto goes_on = [&](size_t first, size_t count) {
    return 2 * whole *
               correlation(std::span(times).subspan(first, count),
                           std::span(middles).subspan(first, count)) >
           kSteadyTravel;
  };
  const size_t half = times.size() / 2;
  return std::abs(whole) > kSteadyTravel && goes_on(0, half) && goes_on(half, half);
}

// Whether a few ranks stand far above the rest nearly all the time, and others take their place at
// each regrid or again and again. Hosts that are slow in turn are causes of their own, and in ticks
// any long stall looks so.
bool hops(const Band& band, const Regrids& regrids, const Pictures& pictures, bool is_beyond_sets) {
  const Replay& replay = band.replay;
  const auto stands_clear = [&](const Picture& of) {
    const std::vector<float> line = replay.read(of.plane, band.where, band.peers.few);
    return of.lead_ns > kClearOfNoise * spread(line) &&
           on_whole_hosts(replay.trace, of.heavy_ranks) != of.heavy_ranks;
  };
  const size_t places = std::min(band.planes().size(), kFewPlanes);
  return band.where && !replay.series.in_ticks() && (regrids.column || is_beyond_sets) &&
         pictures.size() > (regrids.column ? 0.5 : kNearlyAlways) * places &&
         2 * filtered(pictures, stands_clear).size() > pictures.size() &&
         habit_of(replay, band.peers, band.where).moves;
}

// By how much each column rises where the load does.
std::vector<double> rises_of(const Band& band, const Pictures& pictures) {
  const std::vector<size_t> columns = band.replay.phases.pace_columns();
  std::vector<double> rises(band.replay.sample.columns());
  for_each_plane(columns.size(), [&](size_t k) {
    if (is_wait(band.replay.trace, columns[k])) return;
    const auto each = mapped(pictures, [&](const Picture& of) {
      return covariation(of.ns, band.replay.read(of.plane, columns[k], band.peers.ranks));
    });
    // Another load that crosses this one rises with it only for a while.
    if (columns[k] == band.where || quantile(each, kYardstickQuantile) > 0)
      rises[columns[k]] = sum(each);
  });
  const double least = kLeastExcess * std::ranges::max(rises);
  return mapped(rises, [&](double rise) { return rise > least ? rise : 0; });
}

// The pictures that ranks are heavy in, over the times that one becomes so. Zero if they lie too
// far apart to tell.
double stay_steps(const Replay& replay, const Pictures& pictures) {
  std::vector<bool> heavy(pictures[0].ns.size());
  double stays = 0;
  double rises = 0;
  for (const Picture& picture : pictures) {
    const double mean_ns = mean(picture.ns);
    for (size_t i = 0; i < heavy.size(); ++i) {
      const bool high = 2 * picture.ns[i] > picture.lead_ns + mean_ns;
      rises += high && !heavy[i] ? 1 : 0;
      heavy[i] = high || (heavy[i] && 4 * picture.ns[i] > picture.lead_ns + 3 * mean_ns);
      stays += high ? 1 : 0;
    }
  }
  const uint64_t span = replay.steps()[pictures.back().plane] - replay.steps()[pictures[0].plane];
  return stays < kFewSets * rises ? 0 : stays / rises * span / pictures.size();
}

// The exact imbalance, laid period upon period, falls once and otherwise does not.
bool is_sawtooth(const Series& series, uint64_t period, Where where) {
  std::vector<double> teeth(period);
  for (size_t i = 0; i < series.moments.size() / period * period; ++i)
    teeth[i % period] += series.load_of(i, where).imbalance_ns();
  const auto [least_ns, most_ns] = std::ranges::minmax(teeth);
  std::rotate(teeth.begin(), std::ranges::min_element(teeth), teeth.end());
  const auto falls = [least = kLargeLoss * (most_ns - least_ns)](double a, double b) {
    return a - b > least;
  };
  return least_ns < kNearlyAlways * most_ns &&
         teeth.end() - std::ranges::adjacent_find(teeth, falls) <= 2;
}

// Load that grows between regrids is a field in any case. Other load must be large and have a
// shape, and before the search for sets it must also beat those.
enum class Search : uint8_t { kGrowth, kBeforeSets, kAfterSets };

// Adds a band's moving part to the causes, unless the values show no heavy ranks along its path.
bool add_field(const Band& band, const Regrids& regrids, Search search, Causes& causes,
               bool is_quick = false) {
  const Replay& replay = band.replay;
  const auto places = thinned<uint32_t>(all_but({}, band.planes().size()), kFewPlanes);
  Pictures pictures =
      query::parallel_map(places.size(), [&](size_t i) { return picture_at(band, places[i]); });
  const double lead_ns = mean(mapped(pictures, &Picture::lead_ns));
  const Range<size_t> active = search == Search::kGrowth ? Range<size_t>{0, band.planes().size()}
                                                         : active_places(band, places, pictures);
  std::erase_if(pictures, [&](const Picture& of) {
    return of.lead_ns <= lead_ns / 2 || of.heavy_ranks.empty();
  });
  const std::span<const uint32_t> planes = band.planes().subspan(active.first, active.count);
  Removal removal = {band.peers.ranks, {planes.begin(), planes.end()}};
  removal.weights = pick(replay.weights(), removal.planes);
  const double excess_ns = lead_ns * sum(pick(replay.weights(), band.planes()));
  if (pictures.empty()) return false;
  const bool grows = search == Search::kGrowth;
  Finding finding = {.kind = Kind::kGrowsToRegrid, .regrid_column = regrids.column};
  if (!grows) {
    if (excess_ns < kLeastExcess * replay.series.recorded_ns) return false;
    const size_t distance = distance_of_neighbours(pictures);
    const bool shows_steps = shows_single_steps(replay) && is_smooth(pictures, distance);
    const bool lingers = shows_steps && share_kept(band, pictures, distance, 1) > kLingers;
    if (!lingers && !band.lingers()) return false;
    // Unless the shape moves on too quickly for that, longer stalls are kept out of it too.
    if (is_quick && (!lingers || share_kept(band, pictures, distance, kStallSteps) > kQuick))
      return add_field(Band(replay, band.peers, band.where), regrids, search, causes, false);
    const Pictures left = left_by_sets(pictures);
    const bool goes = travels(replay, pictures);
    // A few ranks show no shape, but noise does not keep one or another of them so far ahead.
    const auto usual_ns = [&](auto& of) {
      return replay.yardstick_ns(of.plane, band.where, band.peers);
    };
    const bool is_plain = band.peers.ranks.size() <= kFewestPlanes &&
                          pictures.size() > kNearlyAll * places.size() &&
                          lead_ns > 2 * mean(mapped(pictures, usual_ns));
    const bool beats_sets =
        !left.empty() && (goes || is_smooth(left, distance_of_neighbours(left), kSmooth * 2 / 3));
    const bool is_left =
        search == Search::kAfterSets && (goes || regrids.column || is_smooth(pictures, distance));
    if (!beats_sets && !is_left && !hops(band, regrids, pictures, !left.empty()) &&
        !(is_plain && habit_of(replay, band.peers, band.where).moves))
      return false;
    // In ticks, one heavy rank puts the others out of step, and they then seem heavy in turn.
    if (replay.series.in_ticks() && replay.blurred_reach() == 0 && !goes &&
        !habit_of(replay, band.peers, band.where).moves)
      return false;
    finding.kind = goes ? Kind::kFront : Kind::kMovingLoad;
    finding.stay_steps = stay_steps(replay, pictures);
  }
  replay.date({planes.size() < band.planes().size() ? Shape::kSpell : Shape::kAlways,
               removal.planes, regrids.period},
              finding);
  const std::vector<double> rises = rises_of(band, thinned<Picture>(pictures, kFewestPlanes));
  if (sum(rises) <= 0) return false;
  name_region(replay.trace, rises, finding);
  // In ticks, ranks that fall idle one by one before a barrier make teeth too, but on any ranks.
  if (grows && (replay.series.in_ticks()
                    ? !regrids.column && !habit_of(replay, band.peers, finding.column).lasts
                    : !is_sawtooth(replay.series, regrids.period, finding.column)))
    return false;
  const size_t stops = std::min(kPathMoments, pictures.size());
  for (size_t i = 0; i < stops; ++i) {
    const Picture& at = pictures[i * (pictures.size() - 1) / std::max<size_t>(stops - 1, 1)];
    finding.path.push_back({.ranks = at.heavy_ranks, .steps = {replay.moment(at.plane).steps}});
  }
  measure_path(replay, band.peers, finding);
  if (!grows && !finding.path_moves()) return false;

  // Noise tilts the rises, but what is taken from the band's own region is known.
  const double scale = band.where ? rises[*band.where] : sum(rises);
  removal.columns = filtered(indexes(rises.size()), [&](size_t of) { return rises[of] > 0; });
  removal.shares = mapped(removal.columns,
                          [&](size_t of) -> float { return scale > 0 ? rises[of] / scale : 0; });
  removal.ns.resize(removal.planes.size() * removal.ranks.size());
  for_each_plane(removal.planes.size(), [&](size_t place) {
    std::ranges::copy(band.field(active.first + place), &removal.ns[place * removal.ranks.size()]);
  });
  Cause& cause = causes.emplace_back(Cause{.finding = finding,
                                           .peers = &band.peers,
                                           .sharers = band.peers.ranks.size(),
                                           .must_be_shared = true,
                                           .excess_ns = excess_ns});
  cause.sure = search != Search::kAfterSets;
  cause.removals.push_back(std::move(removal));
  cause.is_quick = is_quick;
  return true;
}

Causes search_fields(const Replay& replay, const Regrids& regrids, bool after_sets) {
  const Series& series = replay.series;
  const Search search = after_sets ? Search::kAfterSets : Search::kBeforeSets;
  const auto imbalance_ns = [&](size_t column) { return series.regions[column].imbalance_ns(); };
  std::vector<size_t> columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
    return !is_wait(replay.trace, of) && imbalance_ns(of) >= kLeastExcess * series.recorded_ns;
  });
  std::ranges::stable_sort(columns, std::greater{}, imbalance_ns);

  const bool grows = !after_sets && regrids.growth_ns > 0;
  const std::vector<uint32_t> fresh = filtered(replay.all_planes(), [&](uint32_t of) {
    return regrids.age_of(replay.sample.moment_of(of)) <= 1;
  });
  std::vector<std::vector<size_t>> columns_by_group(replay.groups.size());
  for (const size_t column : columns) {
    for (const size_t group : groups_in(replay.sample, replay.groups, column))
      columns_by_group[group].push_back(column);
  }
  Candidates found(replay);
  for (const Peers& peers : replay.groups) {
    if (peers.ranks.size() == 1 ||
        (grows && add_field(Band(found.rest(), peers, std::nullopt, 0, fresh), regrids,
                            Search::kGrowth, found.all)))
      continue;
    const auto search_in = [&](Where where) {
      const bool quick = shows_single_steps(replay);
      add_field(Band(found.rest(), peers, where, quick ? 1 : kStallSteps), regrids, search,
                found.all, quick);
    };
    const size_t before = found.all.size();
    const std::vector<size_t>& own = columns_by_group[&peers - replay.groups.data()];
    for (const size_t column : first_of(own, after_sets ? 1 : own.size())) search_in(column);
    if (found.all.size() == before && !after_sets && replay.phases.pace_columns().size() > 1)
      search_in(std::nullopt);
  }
  return std::move(found.all);
}

// A tick that is shorter than a step has a region on only some ranks, and a median over ticks wipes
// its load out. Averaging twice leaves next to nothing of ranks that are merely out of step.
Causes search_spans_of_ticks(const Replay& replay) {
  Replay spans = replay;
  for (size_t pass = 0; pass < 2; ++pass) spans.blur_ticks(replay.planes() / kFewPlanes);
  Causes found = search_fields(spans, {}, false);
  for (Cause& cause : found) {
    // A rank seems heavy for as long as the spans reach.
    cause.finding.stay_steps = 0;
    Removal& removal = cause.removals[0];
    for_each_plane(removal.planes.size(), [&](size_t place) {
      const auto own = replay.sample.totals(removal.planes[place], removal.columns, removal.ranks);
      const auto usual = spans.sample.totals(removal.planes[place], removal.columns, removal.ranks);
      for (size_t i = 0; i < own.size(); ++i) {
        float& ns = removal.ns[removal.offset(place, 0) + i];
        ns = own[i] * std::min(ns / (usual[i] + 1), 1.0F);
      }
    });
  }
  return found;
}

}  // namespace

Causes find_fields(const Replay& replay, const Regrids& regrids, bool after_sets) {
  // A few ranks have some shape by chance, and averaging makes any noise linger, as it does a
  // pipeline's uneven batches.
  const bool has_spans = replay.series.in_ticks() && replay.sample.whole() &&
                         regrids.growth_ns == 0 && !replay.model().pipeline() &&
                         replay.planes() >= 2 * kFewPlanes && replay.rank_count() > kFewestPlanes;
  Causes found = has_spans ? search_spans_of_ticks(replay) : Causes();
  return found.empty() ? search_fields(replay, regrids, after_sets) : found;
}

}  // namespace laggard::analysis
