// Describes the imbalance that is left when the causes are gone: what lasts, what moves, and noise.
#include <algorithm>
#include <set>

#include "analysis/causes/causes.h"
#include "analysis/causes/claims.h"
#include "analysis/causes/levels.h"
#include "analysis/causes/motion.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Where these ranks, or with none the slowest, lie over the mean of their peers.
std::vector<double> excess_by_column(const Replay& replay, const Peers& peers,
                                     std::span<const uint32_t> ranks = {}) {
  std::vector<double> excess(replay.sample.columns());
  const std::vector<size_t> columns = replay.phases.pace_columns();
  const std::vector<uint32_t> own = thinned(ranks, kFewRanks);
  for_each_plane(columns.size(), [&](size_t i) {
    if (replay.series.regions[columns[i]].imbalance_ns() <
        kLeastSaving / 2 * replay.series.recorded_ns)
      return;
    for (size_t plane = 0; plane < replay.planes(); ++plane) {
      const std::vector<float> line = replay.read(plane, columns[i], peers.ranks);
      excess[columns[i]] +=
          replay.weights()[plane] *
          ((own.empty() ? largest(line) : mean(replay.read(plane, columns[i], own))) - mean(line));
    }
  });
  return excess;
}

Cause lasting_differences(const Replay& replay) {
  const Levels levels(replay);
  const std::vector<double> excess = levels.excess_ns();
  const auto heaviest = std::ranges::max_element(excess);
  const Peers& peers = *std::ranges::max_element(
      replay.groups, {}, [&](const Peers& of) { return std::ranges::max(pick(excess, of.ranks)); });
  std::vector<uint32_t> ranks = peers.ranks;
  std::erase_if(ranks, [&](uint32_t rank) { return 2 * excess[rank] < *heaviest; });
  Cause cause = lasting_cause(replay, peers, ranks);
  cause.finding.kind = Kind::kLastingDifferences;
  cause.finding.lost_ns = levels.saving(Weights::kOneForEachPhase).ns;
  cause.excess_ns = *heaviest * replay.counted_steps();
  name_region(replay.trace, excess_by_column(replay, peers, ranks), cause.finding);
  return cause;
}

const Peers& most_uneven_group(const Replay& replay) {
  return *std::ranges::max_element(replay.groups, {}, [&](const Peers& of) {
    return replay.over_run([&](size_t plane) {
      const std::vector<float> totals = replay.read(plane, std::nullopt, of.few);
      return largest(totals) - mean(totals);
    });
  });
}

// Load that moves with a shape of its own, and that fixed sets have failed to explain after all.
std::optional<Cause> take_moving_load(Replay& replay, const Peers& peers, const Regrids& regrids) {
  const Band band(replay, peers, main_column(excess_by_column(replay, peers)));
  if (regrids.growth_ns > 0 || !band.lingers()) return std::nullopt;
  const Motion motion(band);
  if (motion.lead_ns() == 0 || (!regrids.column && !motion.has_shape()) ||
      !habit_of(replay, peers, band.where).moves)
    return std::nullopt;
  std::optional<Cause> cause = take_motion(replay, band, motion, regrids);
  if (cause) price_last(replay, *cause);
  return cause;
}

bool changes_each_step(const Replay& replay, const Peers& peers) {
  const std::vector<double> slowest = replay.by_plane([&](size_t plane) {
    const std::vector<float> totals = replay.read(plane, std::nullopt, peers.ranks);
    return static_cast<double>(std::ranges::max_element(totals) - totals.begin());
  });
  size_t stays = 0;
  for (size_t i = 1; i < slowest.size(); ++i) stays += slowest[i] == slowest[i - 1] ? 1 : 0;
  return !replay.series.in_ticks() &&
         replay.trace.windows(replay.series.steps).size() >= replay.series.saved_steps &&
         slowest.size() >= kFewestPlanes && 3 * stays < slowest.size() &&
         !Band(replay, peers, std::nullopt).lingers();
}

// Sets that last may be only the grades of a load that differs by degrees: wide ones that lie in
// one region, and those that the heaviest of the rest come close to.
bool put_back_grades(Replay& replay, const Cause& rest, std::vector<Cause>& causes) {
  const auto lasts = [&](const Cause& of) {
    return of.finding.kind == Kind::kOverloaded && of.finding.period == 0 &&
           of.finding.touched_steps >= kNearlyAlways * replay.counted_steps();
  };
  std::multiset<Where> wide;
  for (const Cause& of : causes) {
    if (lasts(of) && 3 * of.finding.ranks.size() > std::max(of.peers->ranks.size(), kFewestRanks))
      wide.insert(of.finding.column);
  }
  return 0 < std::erase_if(causes, [&](const Cause& of) {
           const bool is_grade =
               lasts(of) &&
               (wide.count(of.finding.column) > 1 ||
                (of.peers == rest.peers && of.finding.column == rest.finding.column &&
                 kNearlyAlways * median(pick(of.by_rank(replay.sample.ranks()), of.finding.ranks)) <
                     rest.excess_ns));
           if (is_grade) replay.put_back(of);
           return is_grade;
         });
}

}  // namespace

Cause lasting_cause(const Replay& replay, const Peers& peers, std::vector<uint32_t> ranks) {
  Cause cause = {{.ranks = ranks}, {{std::move(ranks), replay.all_planes()}}, &peers};
  cause.removals[0].weights.assign(replay.weights().begin(), replay.weights().end());
  replay.date({When::Shape::kAlways, replay.all_planes()}, cause.finding);
  return cause;
}

void add_remainder(Replay& replay, const Regrids& regrids, std::vector<Cause>& causes) {
  put_back_grades(replay, {}, causes);
  double left_ns = std::max(replay.play_ns() - Levels::even_ns(replay), 0.0);
  // Among many ranks the slowest is always some deviations over the mean.
  const double large_ns = kLargeLoss * replay.series.recorded_ns;
  if (2 * left_ns < large_ns) return;
  const double least_ns =
      left_ns < large_ns ? large_ns / 2 : kLeastExcess * replay.series.recorded_ns;
  const Peers& peers = most_uneven_group(replay);

  if (std::optional<Cause> moving = take_moving_load(replay, peers, regrids)) {
    if (moving->finding.lost_ns < least_ns) {
      replay.put_back(*moving);
    } else {
      left_ns -= moving->finding.lost_ns;
      join_scraps(*moving, causes);
      causes.push_back(std::move(*moving));
    }
  }
  Cause lasting = lasting_differences(replay);
  if (lasting.finding.lost_ns >= least_ns &&
      habit_of(replay, *lasting.peers, lasting.finding.column).lasts) {
    left_ns -= lasting.finding.lost_ns;
    if (put_back_grades(replay, lasting, causes)) lasting = lasting_differences(replay);
    // What is left of an overloaded rank is the same overload.
    const auto names_them = [&](const Cause& of) {
      return of.finding.ranks == lasting.finding.ranks;
    };
    if (std::ranges::none_of(causes, names_them)) causes.push_back(std::move(lasting));
  }
  if (left_ns < large_ns) return;

  Finding& noise = causes.emplace_back(lasting_cause(replay, peers, {})).finding;
  // What other causes leave in a region is unsure, and in ticks so is what they leave elsewhere.
  const std::vector<double> excess = excess_by_column(replay, peers);
  const size_t main = std::ranges::max_element(excess) - excess.begin();
  const auto blurs = [&](const Cause& of) {
    return &of.finding != &noise && !of.plain &&
           (replay.series.in_ticks() || of.finding.column == main || of.finding.top_column == main);
  };
  if (excess[main] > kNearlyWhole * sum(excess) || std::ranges::none_of(causes, blurs))
    name_region(replay.trace, excess, noise);
  noise.other_columns.clear();
  noise.kind = changes_each_step(replay, peers) ? Kind::kNoise : Kind::kLingering;
  noise.lost_ns = left_ns;
  noise.excess_ns = left_ns / replay.counted_steps();
  noise.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
}

}  // namespace laggard::analysis
