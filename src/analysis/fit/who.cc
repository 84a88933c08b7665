#include "analysis/fit/who.h"

#include <algorithm>
#include <cmath>

#include "analysis/fit/noise.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"

namespace laggard::analysis {
namespace {

using Shape = RankStructure::Shape;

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
// A structure around a scattered set holds this share of it, and even the lower quarter of its
// other ranks have the last share of the level.
constexpr double kMostOfSet = 0.75;
constexpr double kLowerQuarter = 0.25;
constexpr double kLeastShareOfLevel = 0.4;
// Slow hosts show this share of their height at their borders, if they have so many to tell by.
constexpr double kLeastShareAtBorder = 0.4;
constexpr size_t kLeastBorders = 4;
// A smaller share of a set that lies at another level is touched by some other cause too.
constexpr double kLeastPart = 0.3;
// Unless the set is a mere list, and they lie at this many times its level.
constexpr double kDwarfs = 2.5;
// Levels that differ by less than this share of the higher are one.
constexpr double kSameLevel = 0.2;
// If no rank stands out alone, a structure still may, a little below the highest.
constexpr double kBelowHighest = 0.7;
// Under this many deviations, the highest may be just the lucky ones of a wide set at the second.
constexpr double kFaint = 6;
constexpr double kWideLevel = 1.5;
// In natural logarithms: what naming the kind of a set costs, and one rank's own share.
constexpr double kCostOfShape = 1.5;
constexpr double kCostOfShare = 2;
// What each rank of a list costs besides, since it was picked from the tail of the noise.
constexpr double kCostOfPick = 1;
// Of neighbours' noise. By chance it reaches the second over the root of their number.
constexpr double kMostCorrelation = 0.99;
constexpr double kChanceOfCorrelation = 1.5;

// A fit is repeated so often, unless its level moves by less than this share.
constexpr int kMostRounds = 3;
constexpr double kSettled = 0.05;
// Ranks at this many times a set's level are a set of their own.
constexpr double kFarHigher = 1.3;
// To tell a centre or a spread.
constexpr size_t kEnoughRanks = 2048;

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
  std::vector<double> few = thinned(profile, kEnoughRanks);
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

// Load that varies smoothly along the ranks raises whole hosts too, but makes no step where they
// end.
bool has_sharp_borders(const RankStructure& set, std::span<const double> evidence) {
  std::vector<double> steps;
  for (const uint32_t i : set.members) {
    for (const uint32_t beside : {i - 1, i + 1}) {
      if (beside < evidence.size() && !std::ranges::binary_search(set.members, beside))
        steps.push_back(evidence[i] - evidence[beside]);
    }
  }
  const double height = mean(pick(evidence, set.members)) -
                        mean(pick(evidence, all_but(set.members, evidence.size())));
  return steps.size() < kLeastBorders || mean(steps) >= kLeastShareAtBorder * height;
}

// The best of each shape, the scattered one last.
std::vector<RankStructure> patterns_for(const query::Trace& trace, std::span<const uint32_t> ranks,
                                        std::span<const double> evidence) {
  const auto [hosts, places] = placement_of(trace, ranks);
  const RankStructure scattered = best_scattered(evidence);
  const RankStructure of_hosts = best_classes(evidence, hosts, Shape::kHosts);
  return {has_sharp_borders(of_hosts, evidence) ? of_hosts : RankStructure(),
          best_classes(evidence, places, Shape::kPlacesOnHosts), best_range(evidence),
          best_periodic(evidence, std::vector<uint64_t>(ranks.begin(), ranks.end()), scattered),
          scattered};
}

// Two causes of like size look like one scattered set. Then the one with a structure goes first.
RankStructure simplest_set(std::vector<RankStructure> patterns, std::span<const double> evidence) {
  RankStructure best = best_of(patterns);
  if (best.shape != Shape::kScattered) return best;
  patterns.pop_back();
  std::erase_if(patterns, [&](const RankStructure& of) {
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
std::optional<RankStructure> structure_around(const RankStructure& scattered,
                                              std::vector<RankStructure> patterns,
                                              std::span<const double> excess, double level) {
  patterns.pop_back();
  std::erase_if(patterns, [&](const RankStructure& of) {
    std::vector<uint32_t> added;
    std::ranges::set_difference(of.members, scattered.members, std::back_inserter(added));
    return added.empty() || of.members.size() < kLeastStructure ||
           of.members.size() - added.size() < kMostOfSet * scattered.members.size() ||
           quantile(pick(excess, added), kLowerQuarter) < kLeastShareOfLevel * level;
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

double upper_share(const RankStructure& set, std::span<const double> values, double upper) {
  const auto high =
      std::ranges::count_if(set.members, [&](uint32_t i) { return values[i] >= upper; });
  return static_cast<double>(high) / set.members.size();
}

// Some ranks, how far each of the peers lies over the rest, and how widely the rest lie.
struct Split {
  RankStructure set;
  std::vector<double> excess;
  double spread = 0;
  double level = 0;
  double cost = 0;
  bool symmetric = false;

  // Where noise is as likely to lower a rank as to raise it, the low ones show how far it reaches.
  double deviation() const {
    double squares = 0;
    double count = 1;
    for (size_t i = 0; symmetric && i < excess.size(); ++i) {
      squares += excess[i] < 0 ? std::pow(std::min(-excess[i], level), 2) : 0;
      count += excess[i] < 0 ? 1 : 0;
    }
    return std::sqrt(squares / count);
  }
};

// Fits the set and its level by turns.
std::optional<Split> split_at(const query::Trace& trace, const Peers& peers, Split split,
                              double least) {
  for (int round = 0; round < kMostRounds; ++round) {
    if (split.level < kBelowHighest * least) return std::nullopt;
    const double noise = std::max(split.spread, split.deviation());
    std::vector<double> evidence = evidence_for(split.excess, split.level, noise);
    RankStructure set = simplest_set(patterns_for(trace, peers.ranks, evidence), evidence);
    if (set.shape == Shape::kScattered && !set.members.empty()) {
      auto lenient = evidence_for(split.excess, kBelowHighest * split.level, noise);
      if (auto around = structure_around(set, patterns_for(trace, peers.ranks, lenient),
                                         split.excess, split.level))
        std::tie(set, evidence) = std::pair(std::move(*around), std::move(lenient));
    }
    const size_t count = peers.ranks.size();
    if (set.members.empty() || set.members.size() + fewest_others(count) > count)
      return std::nullopt;
    const std::vector<double> rest = pick(split.excess, all_but(set.members, count));
    const double centre = middle(thinned<double>(rest, kEnoughRanks));
    for (double& value : split.excess) value -= centre;
    const double before = std::exchange(split.level, middle(pick(split.excess, set.members)));
    split.cost = cost_of(set, evidence);
    const bool settled = set.members == split.set.members ||
                         (std::abs(split.level - before) + std::abs(centre) < kSettled * before);
    split.set = std::move(set);
    if (settled) break;
  }
  if (split.level < least) return std::nullopt;
  return split;
}

std::optional<Split> find_split(const query::Trace& trace, const Peers& peers,
                                std::span<const double> profile, double least, bool symmetric,
                                double least_share_of_highest) {
  const Background background = first_background(profile, kLeastSpread * least);
  Split start = {{}, {profile.begin(), profile.end()}, background.spread};
  start.symmetric = symmetric;
  for (double& value : start.excess) value -= background.centre;
  const double highest = std::ranges::max(start.excess);
  least = std::max(least, least_share_of_highest * highest);
  const double beyond_chance = std::max(chance_deviations(profile.size()) * start.spread, least);
  std::vector<double> clear;
  std::ranges::copy_if(start.excess, std::back_inserter(clear),
                       [&](double value) { return value > beyond_chance; });
  start.level = clear.empty() ? kBelowHighest * highest : median(clear);
  std::optional<Split> split = split_at(trace, peers, start, least);
  if (start.level > kFaint * start.spread) return split;
  start.level = std::max(kWideLevel * start.spread, least);
  std::optional<Split> wide = split_at(trace, peers, std::move(start), least);
  return wide && (!split || wide->set.score > split->set.score) ? wide : split;
}

// Neighbours in rank share a host or a part of the mesh, and as far as the rest show, their noise.
double independent_count(const Split& split) {
  const std::vector<uint32_t>& members = split.set.members;
  std::vector<double> rest = pick(split.excess, all_but(members, split.excess.size()));
  const double near = jitter(std::span(rest).first(std::min(rest.size(), kEnoughRanks)));
  const double far = spread(thinned<double>(rest, kEnoughRanks));
  const double beyond_chance =
      1 - std::pow(near / far, 2) - kChanceOfCorrelation / std::sqrt(rest.size());
  const double correlation = near < far ? std::clamp(beyond_chance, 0.0, kMostCorrelation) : 0;
  double runs = 1;
  for (size_t i = 1; i < members.size(); ++i) runs += members[i] != members[i - 1] + 1 ? 1 : 0;
  return std::max(runs, members.size() * (1 - correlation) / (1 + correlation));
}

std::vector<uint32_t> others_than(const Peers& peers, std::span<const uint32_t> ranks) {
  std::vector<uint32_t> others;
  std::ranges::set_difference(peers.ranks, ranks, std::back_inserter(others));
  return thinned<uint32_t>(others, kFewRanks);
}

double cost_of_list(size_t ranks, size_t peers) {
  return kCostOfShape + std::lgamma(peers + 1.0) - std::lgamma(ranks + 1.0) -
         std::lgamma(peers - ranks + 1.0);
}

Who to_who(const Peers& peers, Split split) {
  RankStructure& set = split.set;
  const std::vector<double>& excess = split.excess;
  Who who;
  who.cost = kCostOfShape + split.cost;
  for (const uint32_t i : thinned<uint32_t>(all_but(set.members, excess.size()), kFewRanks))
    who.others.push_back(peers.ranks[i]);
  // Two levels are two causes: side by side in a list, and one on top of the other in a structure.
  const std::optional<double> upper = upper_level(pick(excess, set.members), split.spread);
  const bool listed =
      upper && (upper_share(set, excess, *upper) >= kLeastPart ||
                (set.shape == Shape::kScattered &&
                 (set.members.size() <= kLeastStructure || *upper > kDwarfs * split.level)));
  if (listed) std::erase_if(set.members, [&](uint32_t i) { return excess[i] < *upper; });
  if (listed && set.shape == Shape::kScattered)
    who.cost = cost_of_list(set.members.size(), excess.size());
  std::vector<double> levels = pick(excess, set.members);
  if (upper && !listed) std::erase_if(levels, [&](double value) { return value >= *upper; });
  const double level = middle(levels);
  const bool varies = std::ranges::max(levels) - std::ranges::min(levels) >
                      2 * chance_deviations(levels.size()) * split.spread;
  who.graded = varies && (spread(levels) > kSameLevel * level || levels.size() < kLeastStructure);
  if (who.graded) who.cost += kCostOfShare * (set.members.size() - 1);
  if (set.shape == Shape::kScattered) who.cost += kCostOfPick * set.members.size();
  who.independent = independent_count(split);
  who.deviation = split.deviation();
  for (const uint32_t i : set.members) {
    who.ranks.push_back(peers.ranks[i]);
    who.shares.push_back(who.graded ? std::max(excess[i] / level, kLeastSharesOfHighest[0]) : 1);
  }
  return who;
}

}  // namespace

float Who::share_of(uint32_t rank) const {
  const auto found = std::ranges::lower_bound(ranks, rank);
  return found != ranks.end() && *found == rank ? shares[found - ranks.begin()] : 0;
}

std::optional<Who> find_who(const query::Trace& trace, const Peers& peers,
                            std::span<const double> profile, double least, bool symmetric) {
  const auto [lowest, highest] = std::ranges::minmax(profile);
  for (const double share : kLeastSharesOfHighest) {
    if (auto split = find_split(trace, peers, profile, least, symmetric, share)) {
      // A structure has been picked from under a few far higher ranks. Those set the pace.
      const double top =
          std::ranges::max(pick(split->excess, all_but(split->set.members, profile.size())));
      auto higher = top > kFarHigher * split->level + kDeviationsApart * split->spread
                        ? find_split(trace, peers, profile, (top + split->level) / 2, symmetric, 0)
                        : std::nullopt;
      return to_who(peers, std::move(higher ? *higher : *split));
    }
    if (kLeastSharesOfHighest[1] * (highest - lowest) < least) break;
  }
  return std::nullopt;
}

Who one_rank(const Peers& peers, uint32_t rank) {
  return {.ranks = {rank}, .shares = {1}, .others = others_than(peers, {&rank, 1})};
}

Who united(const Peers& peers, const Who& a, const Who& b) {
  Who who;
  std::ranges::set_union(a.ranks, b.ranks, std::back_inserter(who.ranks));
  if (who.ranks.size() + fewest_others(peers.ranks.size()) > peers.ranks.size()) return a;
  who.shares.resize(who.ranks.size(), 1);
  who.others = others_than(peers, who.ranks);
  who.independent = std::max(a.independent, b.independent);
  who.cost = cost_of_list(who.ranks.size(), peers.ranks.size());
  return who;
}

}  // namespace laggard::analysis
