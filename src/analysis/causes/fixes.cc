// Does to the replay just what a finding's words say. The searches take out whatever helps the next
// search, which may be more or less than that.
#include <algorithm>
#include <set>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Noise seldom lifts a value by more than so many deviations.
constexpr double kDeviationsOfNoise = 3;

// Each of the ranks' time in a column, summed over some planes, after a fix if one is given.
std::vector<double> totals(const Replay& replay, size_t column, std::span<const uint32_t> ranks,
                           std::span<const uint32_t> planes, const Replay::Scale& fix = {}) {
  std::vector<double> sums(ranks.size());
  for (const size_t plane : planes) {
    std::vector<float> line = replay.read(plane, column, ranks);
    if (fix) fix(plane, column, line);
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += replay.weights()[plane] * line[i];
  }
  return sums;
}

// Brings the removal's ranks down towards the middle one of their peers. A rank keeps its noise, so
// it cannot do less in all than that one. In a tick the peers may be anywhere in their step, and
// only the totals of the run count.
Replay::Scale level(const Replay& replay, const Removal& removal, size_t column,
                    const Cause& cause) {
  std::vector<uint32_t> peers = others_than(*cause.peers, removal.ranks);
  // Those that ended earlier are no yardstick for a total.
  if (auto staying = present(replay.trace, cause.finding.steps.end() - 1, peers); !staying.empty())
    peers = std::move(staying);
  const bool ticks = replay.series.in_ticks();
  const std::vector<double> usual_ns = replay.by_plane(
      [&](size_t plane) { return ticks ? 0 : median(replay.read(plane, column, peers)); });
  const auto excess = [usual_ns](size_t plane, float ns) {
    return std::max(ns - static_cast<float>(usual_ns[plane]), 0.0F);
  };
  const std::vector<uint32_t> planes = ticks ? replay.all_planes() : removal.planes;
  std::vector<double> shares = totals(replay, column, removal.ranks, planes);
  const std::vector<double> over_ns = totals(replay, column, removal.ranks, removal.planes,
                                             [&](size_t plane, size_t, std::span<float> line) {
                                               for (float& ns : line) ns = excess(plane, ns);
                                             });
  const double theirs_ns = median(totals(replay, column, peers, planes));
  for (size_t i = 0; i < shares.size(); ++i)
    shares[i] = std::clamp((shares[i] - theirs_ns) / (over_ns[i] + 1), 0.0, 1.0);
  return [=](size_t plane, size_t, std::span<float> ns) {
    for (size_t i = 0; i < ns.size(); ++i)
      ns[i] -= static_cast<float>(shares[i]) * excess(plane, ns[i]);
  };
}

// Gives all the removal's ranks the same total. Each keeps its own ups and downs, but one that is
// nearly idle has none to speak of, and takes on those of the mean.
Replay::Scale even_out(const Replay& replay, const Removal& removal, size_t column) {
  std::vector<double> shares = totals(replay, column, removal.ranks, removal.planes);
  for (const double mean_ns = mean(shares) + 1; double& ns : shares) ns /= mean_ns;
  return [shares](size_t, size_t, std::span<float> ns) {
    const double mean_ns = mean(ns);
    for (size_t i = 0; i < ns.size(); ++i) {
      const double factor = 1 / std::max(shares[i], kBorneOut);
      ns[i] = static_cast<float>(factor * ns[i] + (1 - factor * shares[i]) * mean_ns);
    }
  };
}

std::vector<size_t> work_in(const Replay& replay) {
  return filtered(replay.phases.pace_columns(),
                  [&](size_t of) { return !is_wait(replay.trace, of); });
}

// Makes a slow group's usual rank as quick as that of the slowest other group. Its search did not
// see the load that moves through it, which is part of its work too.
void keep_pace(const Replay& replay, Cause& cause) {
  Removal& removal = cause.removals[0];
  removal.columns = work_in(replay);
  const auto work_ns = [&](const Peers& peers) {
    const std::vector<double> totals_ns = replay.sample.over_run(removal.columns, peers.few);
    const double low_ns = quantile(totals_ns, 1 - kNearlyAlways);
    const double high_ns = quantile(totals_ns, kNearlyAlways);
    std::vector<uint32_t> ranks;
    for (size_t i = 0; i < totals_ns.size(); ++i) {
      if (totals_ns[i] >= low_ns && totals_ns[i] <= high_ns) ranks.push_back(peers.few[i]);
    }
    return replay.by_plane([&](size_t plane) {
      return std::ranges::binary_search(removal.planes, plane)
                 ? mean(replay.sample.totals(plane, removal.columns, ranks))
                 : 0;
    });
  };
  const std::vector<double> own = work_ns(*cause.peers);
  std::vector<double> next(own.size());
  for (const Peers& peers : replay.groups) {
    if (&peers != cause.peers)
      next = std::ranges::max(next, work_ns(peers), {}, [](const auto& of) { return sum(of); });
  }
  replay.measure(removal, [&, in_all = sum(next) / (sum(own) + 1)](size_t plane, size_t,
                                                                   std::span<float> values) {
    const double share =
        cause.finding.shape == Shape::kDrift ? next[plane] / (own[plane] + 1) : in_all;
    for (float& ns : values) ns *= static_cast<float>(std::min(share, 1.0));
  });
}

// No sharp line parts stalls or load from noise. Their words may mean just what the search saw, or
// all that stands clear of the noise.
enum class Reach : bool { kAsSeen, kOther };

// How the finding would change one column.
Replay::Scale fix_in(const Replay& replay, const Cause& cause, const Removal& removal,
                     size_t column, Reach reach) {
  const Finding& finding = cause.finding;
  // Load that climbs and falls is evened out with its noise, or else without.
  if ((finding.kind == Kind::kGrowsToRegrid && reach == Reach::kAsSeen) ||
      (!finding.claim && finding.kind != Kind::kStalls &&
       (replay.series.in_ticks() || !replay.sample.whole())))
    return [](size_t, size_t, std::span<float> ns) {
      std::ranges::fill(ns, static_cast<float>(mean(ns)));
    };
  if (finding.kind == Kind::kLastingDifferences) return even_out(replay, removal, column);
  if (finding.claim) return level(replay, removal, column, cause);
  // Stalls are what stands above the low band. Load is all that the search for it takes.
  // A stall may last longer than the search allowed, or several may follow each other.
  const size_t steps = finding.kind == Kind::kStalls && reach == Reach::kOther ? 2 * kStallSteps
                       : cause.is_quick                                        ? 1
                                                                               : kStallSteps;
  return [&finding, reach, column, band = Band(replay, *cause.peers, column, steps)](
             size_t plane, size_t, std::span<float> ns) {
    const auto found = std::ranges::lower_bound(band.planes(), plane);
    if (found == band.planes().end() || *found != plane) return;
    const size_t place = found - band.planes().begin();
    const std::span<const float> excess = band.excess(place);
    const std::vector<float> low =
        finding.kind == Kind::kStalls ? band.low(place) : band.load(place);
    std::vector<float> brief(low.size());
    std::ranges::transform(excess, low, brief.begin(), std::minus{});
    double least_ns = finding.kind == Kind::kStalls ? finding.excess_ns / 3 : INFINITY;
    if (reach == Reach::kOther)
      least_ns =
          std::min(least_ns, kDeviationsOfNoise *
                                 std::max<double>(spread(thinned<float>(brief, kFewRanks)),
                                                  band.replay.sample.error_ns(plane, column)));
    std::vector<float> taken(low.size());
    for (size_t i = 0; i < ns.size(); ++i) {
      if (finding.kind != Kind::kStalls) taken[i] = low[i];
      if (brief[i] > least_ns && (finding.ranks.empty() || finding.names(band.peers.ranks[i])))
        taken[i] += brief[i];
    }
    const auto kept_ns = static_cast<float>(finding.kind == Kind::kStalls ? 0 : mean(taken));
    for (size_t i = 0; i < ns.size(); ++i) ns[i] -= taken[i] - kept_ns;
  };
}

}  // namespace

void take_as_told(Replay& replay, Cause& cause) {
  const Finding& finding = cause.finding;
  const bool of_all =
      (finding.kind >= Kind::kGrowsToRegrid && finding.kind != Kind::kUnevenBatches) ||
      (finding.kind == Kind::kStalls && !finding.claim);
  // Causes that were dropped since its search have left their time in its steps.
  if (finding.kind == Kind::kSlowdown && !cause.removals[0].ranks.empty())
    scale_down(replay, cause);
  if (finding.kind == Kind::kSlowGroup && !replay.series.in_ticks()) keep_pace(replay, cause);
  // No sharp line parts the batches' cost from the noise in their regions.
  if (finding.kind == Kind::kUnevenBatches) {
    cause.other = cause.removals;
    if (replay.is_summed()) cause.other[0].columns = work_in(replay);
    replay.measure(cause.other[0], [](size_t, size_t, std::span<float> ns) {
      std::ranges::fill(ns, static_cast<float>(mean(ns)));
    });
  }
  // The other searches take no more and no less than their words say.
  if (!of_all &&
      (!finding.claim || finding.kind == Kind::kSlowGroup || finding.kind == Kind::kSlowdown))
    return replay.take_again(cause);
  // In a region that has hardly run otherwise, a stall would be its own low band.
  if (of_all && finding.kind == Kind::kStalls && finding.column &&
      replay.planes_with(finding.column).size() <= 2 * kStallSteps)
    return replay.take_again(cause);
  std::set<uint32_t> planes;
  for (const Removal& removal : cause.removals)
    planes.insert(removal.planes.begin(), removal.planes.end());
  // Between the steps of a rhythm, the peers may be the heavy ones.
  const bool fills_span =
      of_all || (2 * finding.touched_steps >= finding.steps.count &&
                 finding.shape != Shape::kPeriodic && finding.shape != Shape::kScattered);
  for (const uint32_t plane : replay.all_planes()) {
    if (fills_span && replay.moment(plane).steps.overlaps(finding.steps)) planes.insert(plane);
  }
  if (!of_all && !replay.series.in_ticks()) cause.other = std::move(cause.removals);
  cause.removals = {
      {of_all ? std::vector<uint32_t>() : finding.ranks, {}, replay.phases.pace_columns()}};
  Removal& removal = cause.removals[0];
  replay.weigh({finding.shape, {planes.begin(), planes.end()}}, removal);
  if (of_all) removal.ranks = cause.peers->ranks;
  std::erase_if(removal.columns, [&](size_t column) {
    const auto holds_it = [&](size_t outer) { return lies_within(replay.trace, column, outer); };
    return finding.column && !holds_it(*finding.column) &&
           std::ranges::none_of(finding.other_columns, holds_it);
  });
  const auto take = [&](Replay& from, Removal& own, Reach reach) {
    from.take_away(own, true,
                   [&](size_t column) { return fix_in(from, cause, own, column, reach); });
  };
  if (of_all && finding.kind != Kind::kLastingDifferences && replay.sample.whole() &&
      !replay.series.in_ticks()) {
    Replay copy = replay;
    take(copy, cause.other.emplace_back(removal), Reach::kOther);
  }
  take(replay, removal, Reach::kAsSeen);
}

}  // namespace laggard::analysis
