#include "analysis/causes/leftover.h"

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// What steps at even intervals lose beyond the others. Of a sample only the exact series can tell.
double periodic_ns(const Replay& replay) {
  const Series& series = replay.series;
  const std::vector<double> by_plane = replay.by_plane([&](size_t plane) {
    return std::ranges::max(mapped(replay.groups, [&](const Peers& peers) {
      const std::vector<float> totals = replay.read(plane, std::nullopt, peers.ranks);
      return largest(totals) - mean(totals);
    }));
  });
  const double usual_ns = quantile(by_plane, kYardstickQuantile);
  const auto over = mapped(indexes(series.moments.size()), [&](size_t i) {
    return std::max(by_plane[replay.sample.plane_for(i)] - usual_ns, 0.0);
  });
  if (sum(over) == 0) return 0;
  const auto steps = mapped(series.moments, [](const Moment& of) { return of.steps.first; });
  const std::optional<When> when = find_when(over, typical(over), jitter(over), steps);
  if (!when || when->shape != Shape::kPeriodic) return 0;
  const double rise_ns =
      mean(pick(over, when->members)) - mean(pick(over, all_but(when->members, over.size())));
  return rise_ns * sum_of(when->members, [&](size_t i) { return series.moments[i].steps.count; });
}

// Differences that last in one region may cancel in the total, and windows do not show the waits
// between the regions.
double lasting_in_regions_ns(const Replay& replay) {
  return sum_of(replay.phases.pace_columns(), [&](size_t column) {
    if (replay.series.regions[column].imbalance_ns() < kLeastSaving * replay.series.recorded_ns)
      return 0.0;
    return std::ranges::max(mapped(replay.groups, [&](const Peers& peers) {
      const std::vector<double> ns = replay.sample.over_run({&column, 1}, peers.ranks);
      const double lead_ns = std::ranges::max(ns) - mean(ns);
      // Load that moves slowly leaves its first ranks, but still lifts their totals as no noise
      // does.
      const bool is_large = replay.planes() >= kFewPlanes &&
                            lead_ns > kBorneOut * replay.series.regions[column].imbalance_ns();
      return peers.ranks.size() > 1 && (is_large || habit_of(replay, peers, column).lasts) ? lead_ns
                                                                                           : 0.0;
    }));
  });
}

}  // namespace

Leftover& Leftover::operator+=(const Leftover& other) {
  ns += other.ns;
  lasting_ns += other.lasting_ns;
  periodic_ns += other.periodic_ns;
  moving_ns += other.moving_ns;
  return *this;
}

Leftover Leftover::at_most(double top_ns) const {
  if (ns <= top_ns) return *this;
  const double share = std::max(top_ns, 0.0) / ns;
  return {share * ns, share * lasting_ns, share * periodic_ns, share * moving_ns};
}

Leftover examine_leftover(const Replay& replay) {
  Leftover found = {replay.uneven_ns()};
  if (2 * found.ns < kLeastSaving * replay.series.recorded_ns) return found;
  const auto if_much = [&](double ns) {
    return ns >= kYardstickQuantile * found.ns ? std::min(ns, found.ns) : 0;
  };
  const auto any_group = [&](const auto& has) {
    return std::ranges::any_of(replay.groups,
                               [&](const Peers& of) { return of.ranks.size() > 1 && has(of); });
  };
  if (any_group([&](const Peers& of) { return habit_of(replay, of, std::nullopt).lasts; }))
    found.lasting_ns = if_much(Levels(replay).saving(Weights::kOneForEachPhase).ns);
  if (found.lasting_ns == 0 && replay.is_summed())
    found.lasting_ns = if_much(lasting_in_regions_ns(replay));
  found.periodic_ns = if_much(periodic_ns(replay));
  // Among few ranks, what lasts seems to linger too.
  if (2 * found.lasting_ns < found.ns &&
      any_group([&](const Peers& of) { return Band(replay, of, std::nullopt).lingers(); }))
    found.moving_ns = if_much(found.ns - found.lasting_ns);
  return found;
}

}  // namespace laggard::analysis
