// Takes load that moves out of the replay as one cause: a field, in place of many sets of ranks.
#include <algorithm>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Load moves if so many fixed sets of ranks leave this share of its squares unexplained, and if
// none of them explains the second share.
constexpr size_t kFewSets = 3;
constexpr double kLeftBySets = 0.04;
constexpr double kOneSet = 0.6;
// The middle of a front's load is correlated so much with time.
constexpr double kSteadyTravel = 0.8;
// Load has a shape if neighbours in rank are correlated so much. Noise that lingers has none.
constexpr double kSmooth = 0.25;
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
    if (2 * picture.ns[i] > picture.lead_ns) picture.heavy_ranks.push_back(band.peers.ranks[i]);
  }
  return picture;
}

double squares_of(const Pictures& pictures) {
  return sum(mapped(pictures, [](const Picture& of) { return dot(of.ns, of.ns); }));
}

// What a few fixed sets leave, each of them the picture that explains most of the rest. Empty if
// that is next to nothing, or if one of them has most of the load.
Pictures left_by_sets(Pictures left) {
  for (Picture& picture : left) {
    // Less may be noise, of which many ranks together have much.
    for (float& ns : picture.ns) ns = 4 * ns > picture.lead_ns ? ns : 0;
  }
  const double all = squares_of(left);
  for (size_t set = 0; set < std::min(kFewSets, left[0].ns.size() - 1); ++set) {
    const std::vector<double> explained = query::parallel_map(left.size(), [&](size_t i) {
      const auto shared = [&](const Picture& of) { return std::pow(dot(left[i].ns, of.ns), 2); };
      return sum(mapped(left, shared)) / (dot(left[i].ns, left[i].ns) + 1);
    });
    const auto most = std::ranges::max_element(explained);
    if (*most > kOneSet * all) return {};
    const std::vector<float> best = left[most - explained.begin()].ns;
    for (Picture& picture : left) {
      const auto share = static_cast<float>(dot(picture.ns, best) / (dot(best, best) + 1));
      for (size_t i = 0; i < best.size(); ++i) picture.ns[i] -= share * best[i];
    }
  }
  return squares_of(left) > kLeftBySets * all ? left : Pictures();
}

bool is_smooth(const Pictures& pictures) {
  const auto beyond_smooth = [](const Picture& of) {
    const std::span ns = of.ns;
    return covariation(ns.first(ns.size() - 1), ns.subspan(1)) - kSmooth * covariation(ns, ns);
  };
  return sum(mapped(pictures, beyond_smooth)) > 0;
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

// By how much each column rises where the load does.
std::vector<double> rises_of(const Band& band, const Pictures& pictures) {
  const std::vector<size_t> columns = band.replay.phases.pace_columns();
  std::vector<double> rises(band.replay.sample.columns());
  for_each_plane(columns.size(), [&](size_t k) {
    for (const Picture& of : pictures)
      rises[columns[k]] +=
          covariation(of.ns, band.replay.read(of.plane, columns[k], band.peers.ranks));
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

// Takes a band's moving part away, unless the values show no heavy ranks along its path.
bool take_field(Replay& replay, const Band& band, const Regrids& regrids, Search search,
                std::vector<Cause>& causes) {
  const auto places = thinned<uint32_t>(all_but({}, band.planes().size()), kFewPlanes);
  Pictures pictures =
      query::parallel_map(places.size(), [&](size_t i) { return picture_at(band, places[i]); });
  const double lead_ns = mean(mapped(pictures, &Picture::lead_ns));
  std::erase_if(pictures, [&](const Picture& of) { return of.lead_ns <= lead_ns / 2; });
  Removal removal = {band.peers.ranks, {band.planes().begin(), band.planes().end()}};
  removal.weights = pick(replay.weights(), removal.planes);
  const double excess_ns = lead_ns * sum(removal.weights);
  if (pictures.empty()) return false;
  const bool grows = search == Search::kGrowth;
  Finding finding = {.kind = Kind::kGrowsToRegrid, .regrid_column = regrids.column};
  if (!grows) {
    if (2 * excess_ns < kLargeLoss * replay.series.recorded_ns || !band.lingers()) return false;
    const Pictures left = left_by_sets(pictures);
    const bool goes = travels(replay, pictures);
    // A few ranks show no shape, but noise does not keep one or another of them so far ahead.
    const auto usual_ns = [&](auto& of) {
      return replay.yardstick_ns(of.plane, band.where, band.peers);
    };
    const bool is_plain = band.peers.ranks.size() <= kFewestPlanes &&
                          pictures.size() > kNearlyAll * places.size() &&
                          lead_ns > 2 * mean(mapped(pictures, usual_ns));
    const bool beats_sets = !left.empty() && (goes || is_smooth(left));
    const bool is_left =
        search == Search::kAfterSets && (goes || regrids.column || is_smooth(pictures));
    if (!beats_sets && !is_left && !(is_plain && habit_of(replay, band.peers, band.where).moves))
      return false;
    finding.kind = goes ? Kind::kFront : Kind::kMovingLoad;
    finding.stay_steps = stay_steps(replay, pictures);
  }
  replay.date({Shape::kAlways, removal.planes, regrids.period}, finding);
  const std::vector<double> rises = rises_of(band, thinned<Picture>(pictures, kFewestPlanes));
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
    std::ranges::copy(band.field(place), &removal.ns[place * removal.ranks.size()]);
  });
  Cause& cause = causes.emplace_back(Cause{.finding = finding,
                                           .peers = &band.peers,
                                           .sharers = band.peers.ranks.size(),
                                           .must_be_shared = true,
                                           .excess_ns = excess_ns});
  cause.sure = search != Search::kAfterSets;
  cause.removals.push_back(std::move(removal));
  replay.take_again(cause);
  return true;
}

}  // namespace

std::vector<Cause> take_fields(Replay& replay, const Regrids& regrids, bool after_sets) {
  const Series& series = replay.series;
  const Search search = after_sets ? Search::kAfterSets : Search::kBeforeSets;
  const auto imbalance_ns = [&](size_t column) { return series.regions[column].imbalance_ns(); };
  std::vector<size_t> columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
    return !is_wait(replay.trace, of) && 2 * imbalance_ns(of) >= kLargeLoss * series.recorded_ns;
  });
  std::ranges::stable_sort(columns, std::greater{}, imbalance_ns);

  const bool grows = !after_sets && regrids.growth_ns > 0;
  const std::vector<uint32_t> fresh = filtered(replay.all_planes(), [&](uint32_t of) {
    return regrids.age_of(replay.sample.moment_of(of)) <= 1;
  });
  std::vector<Cause> causes;
  for (const Peers& peers : replay.groups) {
    if (peers.ranks.size() == 1 ||
        (grows && take_field(replay, Band(replay, peers, std::nullopt, 0, fresh), regrids,
                             Search::kGrowth, causes)))
      continue;
    bool found = false;
    for (const size_t column : first_of(columns, after_sets ? 1 : columns.size()))
      found |= take_field(replay, Band(replay, peers, column), regrids, search, causes);
    if (!found && !after_sets && replay.phases.pace_columns().size() > 1)
      take_field(replay, Band(replay, peers, std::nullopt), regrids, search, causes);
  }
  return causes;
}

}  // namespace laggard::analysis
