// Describes the imbalance that is left when the causes are gone: what lasts, what moves, and noise.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/causes/motion.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Where the slowest of `ranks` lies over the mean of its peers, in each phase of a few planes.
std::vector<double> excess_by_column(const Replay& replay, const Peers& peers,
                                     std::span<const uint32_t> ranks) {
  std::vector<double> excess(replay.sample.columns());
  for (const size_t plane : thinned<uint32_t>(replay.all_planes(), kFewPlanes)) {
    for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
      const uint32_t slowest =
          std::ranges::max(ranks, {}, [&](uint32_t of) { return replay.sums(plane, phase)[of]; });
      for (const size_t column : replay.phases.columns[phase])
        excess[column] += replay.weights()[plane] * (replay.sample.line(plane, column)[slowest] -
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

Cause changing_load(const Replay& replay) {
  const Peers& peers = *std::ranges::max_element(replay.groups, {}, [&](const Peers& of) {
    return replay.over_run([&](size_t plane) {
      const std::vector<float> totals = replay.read(plane, std::nullopt, of.few);
      return largest(totals) - mean(totals);
    });
  });
  Cause cause = lasting_cause(replay, peers, {});
  Finding& finding = cause.finding;
  name_region(replay.trace, excess_by_column(replay, peers, peers.ranks), finding);
  finding.kind = Kind::kNoise;
  if (const Band band(replay, peers, finding.column); band.lingers())
    Motion(band).describe(finding);
  return cause;
}

}  // namespace

Cause lasting_cause(const Replay& replay, const Peers& peers, std::vector<uint32_t> ranks) {
  Cause cause = {{.ranks = ranks}, {{std::move(ranks), replay.all_planes()}}, &peers};
  cause.removals[0].weights.assign(replay.weights().begin(), replay.weights().end());
  replay.date({When::Shape::kAlways, replay.all_planes()}, cause.finding);
  return cause;
}

double add_remainder(const Replay& replay, const Regrids& regrids, std::vector<Cause>& causes) {
  const double even_ns = Levels::even_ns(replay);
  double left_ns = std::max(replay.play_ns() - even_ns, 0.0);
  // Among many ranks the slowest is always some deviations over the mean.
  const double least_ns = kLargeLoss * replay.series.recorded_ns;
  if (2 * left_ns < least_ns) return left_ns;
  const auto add = [&](Cause cause, double ns) {
    Finding& finding = cause.finding;
    finding.lost_ns = ns;
    finding.work_ns = even_ns / replay.counted_steps();
    finding.excess_ns = ns / replay.counted_steps();
    left_ns -= ns;
    // It may be what a fit left of a known cause, as it is in ticks, which show regions poorly.
    for (Cause& known : causes) {
      const Finding& of = known.finding;
      if (of.ranks != finding.ranks ||
          (of.ranks.empty() ? of.path.empty() || finding.path.empty() || of.column != finding.column
                            : of.kind != Kind::kOverloaded))
        continue;
      known.finding.lost_ns += ns;
      if (known.finding.shared_ns) *known.finding.shared_ns += ns;
      return;
    }
    causes.push_back(std::move(cause));
  };
  const Levels levels(replay);
  const double lasting_ns = std::min(levels.saving_ns(Weights::kOneForEachPhase), left_ns);
  const bool is_large = left_ns >= least_ns;
  if (2 * lasting_ns >= least_ns ||
      (is_large && lasting_ns >= kLeastSaving * replay.series.recorded_ns))
    add(lasting_differences(replay, levels), lasting_ns);
  if (2 * left_ns < least_ns) return left_ns;
  Cause cause = changing_load(replay);
  regrids.explain(cause.finding);
  if (is_large || cause.finding.kind == Kind::kFront) add(std::move(cause), left_ns);
  return left_ns;
}

}  // namespace laggard::analysis
