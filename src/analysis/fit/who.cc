#include "analysis/fit/who.h"

#include <algorithm>
#include <cmath>

#include "analysis/fit/noise.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "analysis/patterns/when.h"

namespace laggard::analysis {
namespace {

using Shape = RankStructure::Shape;

// Decoded values are only good to a small share of the highest, so less is left for a later search.
constexpr double kLeastShareOfHighest = 0.06;
// Beyond this share of the peers, the set is what is normal and the rest are idle.
constexpr double kLargestShare = 0.8;
// If no rank stands out alone, a structure still may, a little below the highest.
constexpr double kBelowHighest = 0.7;

// A smaller share of a set that lies at another level is touched by some other cause too, unless
// the set is a mere list, and they lie at the second multiple of its level.
constexpr double kLeastPart = 0.3;
constexpr double kDwarfs = 2.5;

struct Background {
  double centre = 0;
  double spread = 0;
};

// One rank, such as an idle master, is no yardstick for several.
size_t fewest_others(size_t peers) {
  return std::max<size_t>(std::lround((1 - kLargestShare) * peers), peers > 2 ? 2 : 1);
}

// That of all ranks, unless so many stand out that they would hide themselves.
Background first_background(std::span<const double> profile, double least_spread) {
  std::vector<double> few = thinned(profile, kFewValues / kFewestPlanes);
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

// Two causes of like size look like one scattered set. Then one with a structure goes first, if it
// has half of those ranks and hardly any others.
RankStructure simplest_set(const Replay& replay, std::span<const uint32_t> ranks,
                           std::span<const double> evidence) {
  const auto [hosts, places] = placement_of(replay.trace, ranks);
  const auto [range, periodic, scattered] =
      best_shapes(evidence, std::vector<uint64_t>(ranks.begin(), ranks.end()));
  std::vector<RankStructure> patterns = {best_classes(evidence, hosts, Shape::kHosts),
                                         best_classes(evidence, places, Shape::kPlacesOnHosts),
                                         range, periodic};
  if (const std::optional<Pipeline> pipeline = replay.model().pipeline()) {
    patterns.push_back(
        best_classes(evidence, mapped(ranks, [&](uint32_t of) { return pipeline->stage_of(of); }),
                     Shape::kStages));
  }
  std::erase_if(patterns, [&, &list = scattered](const RankStructure& of) {
    const auto doubtful =
        std::ranges::count_if(of.members, [&](auto i) { return evidence[i] < 0; });
    return of.score < list.score &&
           (of.members.size() < kLeastStructure || doubtful > kDoubt * of.members.size() ||
            2 * of.members.size() < list.members.size());
  });
  return patterns.empty() ? scattered : std::ranges::max(patterns, {}, &RankStructure::score);
}

// Some ranks, how far each of the peers lies over the rest, and how widely the rest lie.
struct Split {
  RankStructure set;
  std::vector<double> excess;
  double spread = 0;
  double level = 0;
  double cost = 0;
};

// Fits the set and its level by turns.
std::optional<Split> split_at(const Replay& replay, const Peers& peers, Split split, double least) {
  for (size_t round = 0; round <= kMostRepeats; ++round) {
    if (split.level < kBelowHighest * least) return std::nullopt;
    const std::vector<double> evidence = evidence_for(split.excess, split.level, split.spread);
    RankStructure set = simplest_set(replay, peers.ranks, evidence);
    const size_t count = peers.ranks.size();
    if (set.members.empty() || set.members.size() + fewest_others(count) > count)
      return std::nullopt;
    const std::vector<double> rest = pick(split.excess, all_but(set.members, count));
    const double centre = middle(thinned<double>(rest, kFewValues / kFewestPlanes));
    for (double& value : split.excess) value -= centre;
    const double before = std::exchange(split.level, middle(pick(split.excess, set.members)));
    split.cost = cost_of(set, evidence);
    const bool settled = set.members == split.set.members ||
                         (std::abs(split.level - before) + std::abs(centre) < kDoubt * before);
    split.set = std::move(set);
    if (settled) break;
  }
  if (split.level < least) return std::nullopt;
  return split;
}

// Two levels are two causes: side by side, where the upper one goes first, or one on top of the
// other if only a few ranks lie higher. Returns the levels of the cause that is left.
std::vector<double> part_levels(Split& split) {
  std::vector<uint32_t>& members = split.set.members;
  std::vector<double> all = pick(split.excess, members);
  auto [low, high] = low_and_high(all);
  const double apart = middle(high) - middle(low);
  if (high.empty() || apart < kSameLevel * middle(high) ||
      apart < kDeviationsApart * std::max({split.spread, spread(low), spread(high)}))
    return all;
  const double least = std::ranges::min(high);
  const bool is_list = split.set.shape == Shape::kScattered;
  if (high.size() < kLeastPart * all.size() &&
      !(is_list && (all.size() <= kLeastStructure || least > kDwarfs * split.level)))
    return low;
  std::erase_if(members, [&](uint32_t i) { return split.excess[i] < least; });
  if (is_list) split.cost *= 1.0 * high.size() / all.size();
  return high;
}

Who to_who(const Peers& peers, Split split) {
  const RankStructure& set = split.set;
  Who who;
  for (const uint32_t i : thinned<uint32_t>(all_but(set.members, peers.ranks.size()), kFewRanks))
    who.others.push_back(peers.ranks[i]);
  const std::vector<double> levels = part_levels(split);
  who.cost = kCostOfNumber + split.cost;
  const double level = middle(levels);
  const bool varies = std::ranges::max(levels) - std::ranges::min(levels) >
                      2 * chance_deviations(levels.size()) * split.spread;
  who.graded = varies && (spread(levels) > kSameLevel * level || levels.size() < kLeastStructure);
  if (who.graded) who.cost += kCostOfNumber * (set.members.size() - 1);
  // The ranks of a list were picked from the tail of the noise.
  if (set.shape == Shape::kScattered) who.cost += set.members.size();
  for (const uint32_t i : set.members) {
    who.ranks.push_back(peers.ranks[i]);
    who.shares.push_back(who.graded ? std::max(split.excess[i] / level, kLeastShareOfHighest) : 1);
  }
  return who;
}

}  // namespace

float Who::share_of(uint32_t rank) const {
  const auto found = std::ranges::lower_bound(ranks, rank);
  return found != ranks.end() && *found == rank ? shares[found - ranks.begin()] : 0;
}

std::vector<float> Who::shares_by_rank(size_t count) const {
  std::vector<float> all(count);
  for (size_t i = 0; i < ranks.size(); ++i) all[ranks[i]] = shares[i];
  return all;
}

std::optional<Who> find_who(const Replay& replay, const Peers& peers,
                            std::span<const double> profile, double least) {
  const Background background = first_background(profile, kSameLevel * least);
  Split start = {
      {}, mapped(profile, [&](double of) { return of - background.centre; }), background.spread};
  const double highest = std::ranges::max(start.excess);
  least = std::max(least, kLeastShareOfHighest * highest);
  const double beyond_chance = std::max(chance_deviations(profile.size()) * start.spread, least);
  const auto clear = filtered(start.excess, [&](double value) { return value > beyond_chance; });
  start.level = clear.empty() ? kBelowHighest * highest : median(clear);
  const std::optional<Split> split = split_at(replay, peers, std::move(start), least);
  return split ? std::optional(to_who(peers, *split)) : std::nullopt;
}

}  // namespace laggard::analysis
