// Describes the imbalance that is left when the causes are gone: what lasts, what moves, and noise.
#include <algorithm>
#include <cmath>
#include <set>

#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/causes/regrids.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// As shares of the recorded time: what makes a finding of lasting differences, of load that moves
// in a known way, and of any other. Among many ranks the slowest is always some deviations over the
// mean.
constexpr double kLeastLasting = 0.05;
constexpr double kLeastWithShape = 0.05;
constexpr double kLeastShapeless = 0.10;
// Stalls under this share of a large remainder are just its peaks. If they touch the second share
// of the steps, they are up to the third.
constexpr double kPeaks = 0.1;
constexpr double kOftenStalled = 0.3;
constexpr double kPeaksIfOften = 0.5;
// Of a large remainder, a lasting part of this share is told too.
constexpr double kNotablePart = 0.1;
// Ranks this far over the mean are overloaded, even if others follow close behind.
constexpr double kOverloaded = 0.25;
// The heaviest ranks are those with this share of the highest excess.
constexpr double kHeaviest = 0.6;
// Load moves, rather than being noise, if neighbouring windows are correlated this much.
constexpr double kLingers = 0.4;
constexpr size_t kPairsCompared = 64;
// A front's slowest rank is compared this many steps apart, and goes back once in so many times.
constexpr uint64_t kFrontStride = 8;
constexpr size_t kFrontMovesPerReturn = 8;
constexpr size_t kLeastFrontMoves = 6;

std::optional<size_t> uneven_column(const Replay& replay, std::span<const uint32_t> ranks) {
  std::vector<double> excess(replay.sample.columns());
  const std::vector<uint32_t> few = thinned(ranks, kFewRanks);
  const Peers& peers = *std::ranges::find_if(replay.groups, [&](const Peers& of) {
    return std::ranges::binary_search(of.ranks, ranks[0]);
  });
  for (const size_t plane : thinned<uint32_t>(all_but({}, replay.planes()), kPairsCompared)) {
    for (const std::vector<size_t>& phase : replay.phases.columns) {
      for (const size_t column : phase)
        excess[column] +=
            mean(replay.read(plane, column, few)) - mean(replay.read(plane, column, peers.few));
    }
  }
  return main_column(excess);
}

Finding lasting_finding(const Replay& replay, const Levels& levels, Finding finding,
                        bool most_of_it) {
  const std::vector<double> excess = levels.excess_ns();
  finding.excess_ns = std::ranges::max(excess);
  for (uint32_t rank = 0; rank < excess.size(); ++rank) {
    if (excess[rank] >= kHeaviest * finding.excess_ns) finding.ranks.push_back(rank);
  }
  finding.column = uneven_column(replay, finding.ranks);
  finding.kind = Kind::kLastingDifferences;
  if (most_of_it && finding.over_mean() >= kOverloaded) {
    finding.kind = Kind::kOverloaded;
    finding.excess_ns = mean(pick(excess, finding.ranks));
    finding.shared_ns = finding.lost_ns;
  }
  return finding;
}

bool has_front(const Replay& replay) {
  size_t up = 0;
  size_t down = 0;
  std::set<size_t> visited;
  std::optional<std::pair<uint64_t, size_t>> last;
  const std::vector<uint32_t> all = all_but({}, replay.sample.ranks());
  for (size_t plane = 0; plane < replay.planes(); ++plane) {
    const uint64_t step = replay.steps()[plane];
    if (last && step < last->first + kFrontStride) continue;
    const std::vector<float> totals = replay.read(plane, std::nullopt, all);
    const size_t slowest = std::ranges::max_element(totals) - totals.begin();
    if (last && step < last->first + kBlockSteps) {
      up += slowest > last->second ? 1 : 0;
      down += slowest < last->second ? 1 : 0;
    }
    last = {step, slowest};
    visited.insert(slowest);
  }
  return visited.size() >= kLeastFrontMoves && up + down >= kLeastFrontMoves &&
         std::min(up, down) * kFrontMovesPerReturn <= up + down;
}

// Whether the ranks that are slow in one window tend to be slow in the next.
bool lingers(const Replay& replay, const Levels& levels) {
  std::vector<uint32_t> planes;
  for (uint32_t plane = 1; plane < replay.planes(); ++plane) {
    const Moment& a = replay.moment(plane - 1);
    const Moment& b = replay.moment(plane);
    if (a.block == b.block && a.window_row + 1 == b.window_row) planes.push_back(plane);
  }
  std::vector<double> correlations;
  for (const size_t plane : thinned<uint32_t>(planes, kPairsCompared)) {
    double products = 0;
    double squares = 1;
    for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
      const std::vector<float> before = levels.levelled(plane - 1, phase);
      const std::vector<float> after = levels.levelled(plane, phase);
      for (const Peers& peers : replay.groups) {
        const double before_mean = mean(gather(before, peers.few));
        const double after_mean = mean(gather(after, peers.few));
        for (const uint32_t rank : peers.few) {
          products += (before[rank] - before_mean) * (after[rank] - after_mean);
          squares +=
              (std::pow(before[rank] - before_mean, 2) + std::pow(after[rank] - after_mean, 2)) / 2;
        }
      }
    }
    correlations.push_back(products / squares);
  }
  return median(correlations) > kLingers;
}

}  // namespace

Remainder describe_remainder(const Replay& replay, std::optional<Finding> stalls) {
  const Levels levels(replay);
  const double even_ns = replay.over_run([&](size_t plane) { return levels.even_ns(plane); });
  const double uneven_ns = std::max(
      replay.over_run([&](size_t plane) { return replay.paced_ns(plane); }) - even_ns, 0.0);
  const double run_ns = replay.series.recorded_ns;
  const auto steps = static_cast<double>(replay.series.saved_steps);
  if (stalls && stalls->ranks.empty() && uneven_ns > kLeastShapeless * run_ns &&
      stalls->lost_ns <
          (stalls->touched_steps > kOftenStalled * steps ? kPeaksIfOften : kPeaks) * uneven_ns)
    stalls.reset();
  if (stalls) stalls->lost_ns = std::min(stalls->lost_ns, uneven_ns);
  const double stalled_ns = stalls ? stalls->lost_ns : 0;
  const double all_ns = uneven_ns - stalled_ns;
  const double levelled_ns = replay.over_run([&](size_t plane) {
    double ns = 0;
    for (size_t phase = 0; phase < replay.phase_count(); ++phase)
      ns += largest(levels.levelled(plane, phase));
    return ns;
  });
  double lasting_ns =
      std::clamp((uneven_ns - (levelled_ns - even_ns)) / levels.share_seen(), 0.0, all_ns);
  // In ticks work comes in bursts, and levelling those shows little. But no run is shorter than its
  // heaviest rank's work.
  if (replay.series.moments.back().by_clock)
    lasting_ns = std::clamp(levels.heaviest_ns(), lasting_ns, all_ns);
  Finding finding = {.usual_ns = even_ns / steps, .work_ns = even_ns / steps};
  replay.date({When::Shape::kAlways, all_but({}, replay.planes())}, finding);

  Remainder remainder = {{}, all_ns};
  if (stalls) remainder.findings.push_back(*stalls);
  const bool front = has_front(replay);
  const std::optional<When> growth = find_growth(replay.series);
  // Load that visits some ranks in turn raises their means too.
  const bool passing = front || (growth && 2 * lasting_ns < all_ns);
  const bool notable = all_ns >= kLeastShapeless * run_ns && lasting_ns >= kNotablePart * all_ns;
  if ((lasting_ns >= kLeastLasting * run_ns || notable) && !passing) {
    finding.lost_ns = lasting_ns;
    remainder.findings.push_back(lasting_finding(replay, levels, finding, 2 * lasting_ns > all_ns));
    remainder.unexplained_ns -= lasting_ns;
  }
  finding.lost_ns = remainder.unexplained_ns;
  finding.excess_ns = finding.lost_ns / steps;
  if (finding.lost_ns < kLeastWithShape * run_ns) return remainder;
  if (growth) {
    finding.kind = Kind::kGrowsToRegrid;
    finding.shape = growth->shape;
    finding.period = growth->period;
    finding.excess_ns = growth->level * finding.work_ns;
  } else if (front) {
    finding.kind = Kind::kFront;
  } else if (all_ns < kLeastShapeless * run_ns) {
    return remainder;
  } else {
    finding.kind = lingers(replay, levels) ? Kind::kMovingLoad : Kind::kNoise;
  }

  remainder.findings.push_back(finding);
  remainder.unexplained_ns = 0;
  return remainder;
}

}  // namespace laggard::analysis
