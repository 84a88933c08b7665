// Describes the imbalance that is left when the causes are gone: what lasts, what moves, and noise.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/causes/motion.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Where these ranks, or with none the slowest of each phase, lie over the mean of their peers.
std::vector<double> excess_by_column(const Replay& replay, const Peers& peers,
                                     std::span<const uint32_t> ranks = {}) {
  std::vector<double> excess(replay.sample.columns());
  for (const size_t plane : thinned<uint32_t>(replay.all_planes(), kFewPlanes)) {
    for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
      const std::span<const float> sums = replay.sums(plane, phase);
      const std::vector<uint32_t> own =
          ranks.empty() ? std::vector{std::ranges::max(peers.ranks, {},
                                                       [&](uint32_t of) { return sums[of]; })}
                        : thinned(ranks, kFewRanks);
      for (const size_t column : replay.phases.columns[phase])
        excess[column] += replay.weights()[plane] * (mean(replay.read(plane, column, own)) -
                                                     mean(replay.read(plane, column, peers.few)));
    }
  }
  return excess;
}

Cause lasting_differences(const Replay& replay, const Levels& levels) {
  const std::vector<double> excess = levels.excess_ns();
  const auto heaviest = std::ranges::max_element(excess);
  const Peers& peers = *std::ranges::max_element(
      replay.groups, {}, [&](const Peers& of) { return std::ranges::max(pick(excess, of.ranks)); });
  std::vector<uint32_t> ranks = peers.ranks;
  std::erase_if(ranks, [&](uint32_t rank) { return 2 * excess[rank] < *heaviest; });
  Cause cause = lasting_cause(replay, peers, ranks);
  cause.finding.kind = Kind::kLastingDifferences;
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
  if (!band.lingers()) return std::nullopt;
  const Motion motion(band);
  if (motion.lead_ns() == 0 || (!regrids.column && !motion.has_shape())) return std::nullopt;
  Cause cause = take_motion(replay, band, motion);
  regrids.explain(cause.finding);
  price_last(replay, cause);
  return cause;
}

// What is left of an overloaded rank is the same overload. Ticks leave much, as they show regions
// poorly.
void add_lasting(Cause cause, std::vector<Cause>& causes) {
  const auto known = std::ranges::find_if(causes, [&](const Cause& of) {
    return of.finding.kind == Kind::kOverloaded && of.finding.shape == When::Shape::kAlways &&
           of.finding.ranks == cause.finding.ranks;
  });
  if (known == causes.end()) return causes.push_back(std::move(cause));
  known->finding.lost_ns += cause.finding.lost_ns;
  if (known->finding.shared_ns) *known->finding.shared_ns += cause.finding.lost_ns;
}

}  // namespace

Cause lasting_cause(const Replay& replay, const Peers& peers, std::vector<uint32_t> ranks) {
  Cause cause = {{.ranks = ranks}, {{std::move(ranks), replay.all_planes()}}, &peers};
  cause.removals[0].weights.assign(replay.weights().begin(), replay.weights().end());
  replay.date({When::Shape::kAlways, replay.all_planes()}, cause.finding);
  return cause;
}

double add_remainder(Replay& replay, const Regrids& regrids, std::vector<Cause>& causes) {
  double left_ns = std::max(replay.play_ns() - Levels::even_ns(replay), 0.0);
  // Among many ranks the slowest is always some deviations over the mean.
  const double large_ns = kLargeLoss * replay.series.recorded_ns;
  if (2 * left_ns < large_ns) return left_ns;
  const double least_ns =
      left_ns < large_ns ? large_ns / 2 : kLeastExcess * replay.series.recorded_ns;
  const Peers& peers = most_uneven_group(replay);

  // What lasts and what moves hide each other, so the larger is priced first.
  const Levels levels(replay);
  Cause lasting = lasting_differences(replay, levels);
  double lasting_ns = std::min(levels.saving_ns(Weights::kOneForEachPhase), left_ns);
  std::optional<Cause> moving = take_moving_load(replay, peers, regrids);
  bool lasts_first = true;
  if (moving) {
    double& moving_ns = moving->finding.lost_ns;
    const Levels rest(replay);
    const double both_ns = std::min(moving_ns + rest.saving_ns(Weights::kOneForEachPhase), left_ns);
    lasts_first = lasting_ns > moving_ns;
    const double net_ns = lasts_first ? both_ns - lasting_ns : moving_ns;
    if (net_ns < least_ns) {
      replay.put_back(*std::exchange(moving, std::nullopt));
    } else {
      if (!lasts_first) lasting = lasting_differences(replay, rest);
      lasting_ns = both_ns - net_ns;
      moving->finding.shared_ns = moving_ns = net_ns;
      moving->finding.less_ns = std::min(moving->finding.less_ns, net_ns);
      left_ns -= net_ns;
    }
  }
  if (moving && !lasts_first) causes.push_back(*std::exchange(moving, std::nullopt));
  if (lasting_ns >= least_ns) {
    left_ns -= lasting.finding.lost_ns = lasting_ns;
    add_lasting(std::move(lasting), causes);
  }
  if (moving) causes.push_back(std::move(*moving));
  if (left_ns < large_ns) return std::max(left_ns, 0.0);

  Finding& noise = causes.emplace_back(lasting_cause(replay, peers, {})).finding;
  name_region(replay.trace, excess_by_column(replay, peers), noise);
  noise.kind = Band(replay, peers, std::nullopt).lingers() ? Kind::kLingering : Kind::kNoise;
  noise.lost_ns = left_ns;
  noise.excess_ns = left_ns / replay.counted_steps();
  noise.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
  return 0;
}

}  // namespace laggard::analysis
