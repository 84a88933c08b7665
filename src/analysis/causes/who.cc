#include "analysis/causes/who.h"

#include <algorithm>
#include <cmath>

#include "analysis/causes/noise.h"
#include "analysis/common/pattern.h"
#include "analysis/common/statistics.h"
#include "analysis/common/structure.h"

namespace laggard::analysis {
namespace {

using Shape = Pattern::Shape;

// Two levels are apart if this many deviations lie between them.
constexpr double kDeviationsApart = 5;
// Decoded values are only good to a small share of the highest, so less is left for a later search.
// Among very many ranks their errors may still drown a small set, and then the second share is
// tried.
constexpr double kLeastSharesOfHighest[] = {0.06, 0.4};
// Few ranks can agree by luck, so their spread is taken as at least this share of the least excess.
constexpr double kLeastSpread = 0.2;
// Beyond this share of the peers, the set is what is normal and the rest are idle.
constexpr double kLargestShare = 0.8;
// A structure inside a scattered set is a cause of its own if it has this share.
constexpr double kLeastShareOfStructure = 0.35;
// A structure around a scattered set holds this share of it, and its other ranks have this share of
// the level.
constexpr double kMostOfSet = 0.75;
constexpr double kLeastShareOfLevel = 0.4;
// A smaller share of a set that lies at another level is touched by some other cause too.
constexpr double kLeastPart = 0.3;
// Levels that differ by less than this share of the higher are one.
constexpr double kSameLevel = 0.2;

struct Background {
  double centre = 0;
  double spread = 0;
};

// One rank, such as an idle master, is no yardstick for several.
size_t fewest_others(size_t peers) {
  return std::max<size_t>(std::lround((1 - kLargestShare) * peers), peers > 2 ? 2 : 1);
}

std::pair<std::vector<double>, std::vector<double>> low_and_high(std::span<const double> values) {
  const double split = best_split({values.begin(), values.end()});
  std::pair<std::vector<double>, std::vector<double>> parts;
  for (const double value : values) (value > split ? parts.second : parts.first).push_back(value);
  return parts;
}

// That of all ranks, unless so many stand out that they would hide themselves.
Background first_background(std::span<const double> profile, double least_spread) {
  constexpr size_t kEnough = 2048;
  std::vector<double> few = thinned(profile, kEnough);
  const size_t least_count = fewest_others(few.size());
  Background background = {middle(few), std::max(spread(few), least_spread)};
  for (int depth = 0; depth < 2; ++depth) {
    auto [low, high] = low_and_high(few);
    if (low.size() < least_count) break;
    const Background lower = {middle(low), std::max(spread(low), least_spread)};
    if (middle(high) - lower.centre > kDeviationsApart * lower.spread) background = lower;
    few = std::move(low);
  }
  return background;
}

// The best of each shape, the scattered one last.
std::vector<Pattern> patterns_for(const query::Trace& trace, std::span<const uint32_t> ranks,
                                  std::span<const double> evidence) {
  const auto [hosts, places] = placement_of(trace, ranks);
  const Pattern scattered = best_scattered(evidence);
  return {best_classes(evidence, hosts, Shape::kHosts),
          best_classes(evidence, places, Shape::kPlacesOnHosts), best_range(evidence),
          best_periodic(evidence, std::vector<uint64_t>(ranks.begin(), ranks.end()), scattered),
          scattered};
}

// Two causes of like size look like one scattered set. Then the one with a structure goes first.
Pattern simplest_set(std::vector<Pattern> patterns, std::span<const double> evidence) {
  Pattern best = best_of(patterns);
  if (best.shape != Shape::kScattered) return best;
  patterns.pop_back();
  std::erase_if(patterns, [&](const Pattern& of) {
    const auto doubtful =
        std::ranges::count_if(of.members, [&](auto i) { return evidence[i] < 0; });
    return of.members.size() < kLeastStructure || doubtful > std::ssize(of.members) / 16 ||
           of.members.size() < kLeastShareOfStructure * best.members.size();
  });
  if (patterns.empty()) return best;
  return best_of(std::move(patterns));
}

// Noise lifts some of a structure's ranks clear of the rest, and not others. This is the structure
// that holds the scattered ones, if its other ranks are raised too.
std::optional<Pattern> structure_around(const Pattern& scattered, std::vector<Pattern> patterns,
                                        std::span<const double> excess, double level) {
  patterns.pop_back();
  std::erase_if(patterns, [&](const Pattern& of) {
    std::vector<uint32_t> added;
    std::ranges::set_difference(of.members, scattered.members, std::back_inserter(added));
    return added.empty() || of.members.size() < kLeastStructure ||
           of.members.size() - added.size() < kMostOfSet * scattered.members.size() ||
           quantile(pick(excess, added), 0.25) < kLeastShareOfLevel * level;
  });
  return patterns.empty() ? std::nullopt : std::optional(best_of(std::move(patterns)));
}

// The least of the upper level, if the values lie at two levels.
std::optional<double> upper_level(std::span<const double> values, double noise) {
  const auto [low, high] = low_and_high(values);
  if (high.empty()) return std::nullopt;
  const double apart = middle(high) - middle(low);
  const double within = std::max({noise, spread(low), spread(high)});
  if (apart < kDeviationsApart * within || apart < kSameLevel * middle(high)) return std::nullopt;
  return std::ranges::min(high);
}

double upper_share(const Pattern& set, std::span<const double> values, double upper) {
  const auto high =
      std::ranges::count_if(set.members, [&](uint32_t i) { return values[i] >= upper; });
  return static_cast<double>(high) / set.members.size();
}

std::optional<Who> fit_who(const query::Trace& trace, const Peers& peers,
                           std::span<const double> profile,
                           const std::function<std::vector<double>()>& trait_of, double least_ns,
                           double least_share_of_highest) {
  Background background = first_background(profile, kLeastSpread * least_ns);
  std::vector<double> excess(profile.size());
  const auto measure_excess = [&] {
    std::ranges::transform(profile, excess.begin(),
                           [&](double ns) { return ns - background.centre; });
  };
  measure_excess();
  least_ns = std::max(least_ns, least_share_of_highest * std::ranges::max(excess));
  const double beyond_chance =
      std::max(chance_deviations(profile.size()) * background.spread, least_ns);
  std::vector<double> clear;
  std::ranges::copy_if(excess, std::back_inserter(clear),
                       [&](double ns) { return ns > beyond_chance; });
  // If no rank stands out alone, a structure still may, a little below the highest.
  constexpr double kBelowHighest = 0.7;
  double level = clear.empty() ? kBelowHighest * std::ranges::max(excess) : median(clear);

  Pattern set;
  for (int round = 0; round < 2; ++round) {
    if (level < kBelowHighest * least_ns) return std::nullopt;
    const std::vector<double> evidence = evidence_for(excess, level, background.spread);
    set = simplest_set(patterns_for(trace, peers.ranks, evidence), evidence);
    if (set.shape == Shape::kScattered && !set.members.empty()) {
      const std::vector<double> lenient =
          evidence_for(excess, kBelowHighest * level, background.spread);
      set = structure_around(set, patterns_for(trace, peers.ranks, lenient), excess, level)
                .value_or(set);
    }
    if (set.members.empty() || set.members.size() + fewest_others(profile.size()) > profile.size())
      return std::nullopt;
    const std::vector<double> rest = pick(profile, all_but(set.members, profile.size()));
    background.centre = middle(rest);
    measure_excess();
    level = middle(pick(excess, set.members));
  }
  // A scattered set was picked for being high, so each member must stand out alone.
  const bool scattered = set.shape == Shape::kScattered;
  const size_t sets = profile.size() /
                      (scattered && clear.size() < set.members.size() / 2 ? 1 : set.members.size());
  if (level < std::max(chance_deviations(sets) * background.spread, least_ns)) return std::nullopt;

  const std::vector<uint32_t> rest = all_but(set.members, profile.size());
  // Two levels are two causes: side by side in a list, and one on top of the other in a structure.
  const std::vector<double> trait = trait_of();
  const auto above =
      upper_level(pick(trait, set.members), std::max(spread(pick(trait, rest)), background.spread));
  const double share = above ? upper_share(set, trait, *above) : 0;
  if (share >= kLeastPart / 2 && share <= 1 - kLeastPart / 2 &&
      (scattered || set.shape == Shape::kHosts))
    std::erase_if(set.members, [&](uint32_t i) { return trait[i] < *above; });
  const std::optional<double> upper = upper_level(pick(excess, set.members), background.spread);
  const bool listed = upper && (upper_share(set, excess, *upper) >= kLeastPart ||
                                (scattered && set.members.size() <= kLeastStructure));
  if (listed) std::erase_if(set.members, [&](uint32_t i) { return excess[i] < *upper; });
  std::vector<double> levels = pick(excess, set.members);
  if (upper && !listed) std::erase_if(levels, [&](double ns) { return ns >= *upper; });
  Who who;
  who.scattered = scattered;
  who.excess_ns = middle(levels);
  const bool varies = std::ranges::max(levels) - std::ranges::min(levels) >
                      2 * chance_deviations(levels.size()) * background.spread;
  const bool graded =
      varies && (spread(levels) > kSameLevel * who.excess_ns || levels.size() < kLeastStructure);
  for (const uint32_t i : set.members) {
    who.ranks.push_back(peers.ranks[i]);
    who.shares.push_back(graded ? std::max(excess[i], 0.0) / who.excess_ns : 1);
  }
  for (const uint32_t i : thinned<uint32_t>(rest, kFewRanks)) who.others.push_back(peers.ranks[i]);
  return who;
}

}  // namespace

std::optional<Who> find_who(const query::Trace& trace, const Peers& peers,
                            std::span<const double> profile,
                            const std::function<std::vector<double>()>& trait_of, double least_ns) {
  if (profile.size() < 2) return std::nullopt;
  for (const double share : kLeastSharesOfHighest) {
    if (auto who = fit_who(trace, peers, profile, trait_of, least_ns, share)) return who;
  }
  return std::nullopt;
}

}  // namespace laggard::analysis
