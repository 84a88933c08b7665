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
Replay::Scale level(const Replay& replay, const Removal& removal, size_t column, const Cause& cause,
                    bool in_every_step) {
  auto peers = thinned<uint32_t>(cause.finding.claim.value().peers, kFewRanks);
  // Those that ended earlier are no yardstick for a total.
  if (auto staying = present(replay.trace, cause.finding.steps.end() - 1, peers); !staying.empty())
    peers = std::move(staying);
  const bool ticks = replay.series.in_ticks() && !in_every_step;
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
    shares[i] =
        in_every_step ? 1 : std::clamp((shares[i] - theirs_ns) / (over_ns[i] + 1), 0.0, 1.0);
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

void to_their_mean(size_t, size_t, std::span<float> ns) {
  std::ranges::fill(ns, static_cast<float>(mean(ns)));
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

// How the finding would change one column.
Replay::Scale fix_in(const Replay& replay, const Cause& cause, const Peers& peers,
                     const Removal& removal, size_t column, Reach reach, bool under_load) {
  const Finding& finding = cause.finding;
  // Load that climbs and falls is evened out with its noise, or else without.
  if ((finding.kind == Kind::kGrowsToRegrid && reach == Reach::kAsSeen) ||
      (!finding.claim && finding.kind != Kind::kStalls &&
       (replay.series.in_ticks() || !replay.sample.whole())))
    return to_their_mean;
  if (finding.kind == Kind::kLastingDifferences) return even_out(replay, removal, column);
  if (finding.claim)
    return level(replay, removal, column, cause, reach == Reach::kToNamed && under_load);
  // Stalls are what stands above the low band. Load is all that the search for it takes.
  // A stall may last longer than the search allowed, or several may follow each other.
  const size_t steps = finding.kind == Kind::kStalls && reach == Reach::kWithNoise ? 2 * kStallSteps
                       : cause.is_quick                                            ? 1
                                                                                   : kStallSteps;
  return [&finding, reach, column, band = Band(replay, peers, column, steps)](size_t plane, size_t,
                                                                              std::span<float> ns) {
    const auto found = std::ranges::lower_bound(band.planes(), plane);
    if (found == band.planes().end() || *found != plane) return;
    const size_t place = found - band.planes().begin();
    const std::span<const float> excess = band.excess(place);
    const std::vector<float> low = finding.kind == Kind::kStalls || reach == Reach::kToNamed
                                       ? band.low(place)
                                       : band.load(place);
    std::vector<float> brief(low.size());
    std::ranges::transform(excess, low, brief.begin(), std::minus{});
    double least_ns = finding.kind == Kind::kStalls ? finding.excess_ns / 3 : INFINITY;
    if (reach == Reach::kWithNoise)
      least_ns =
          std::min(least_ns, kDeviationsOfNoise *
                                 std::max<double>(spread(thinned<float>(brief, kFewRanks)),
                                                  band.replay.sample.error_ns(plane, column)));
    // In this reading, what the middle rank has too is no stall of one rank or another.
    if (finding.kind == Kind::kStalls && reach == Reach::kToNamed) {
      const auto shared_ns =
          static_cast<float>(std::max(median(thinned<float>(brief, kFewRanks)), 0.0));
      for (float& of : brief) of -= shared_ns;
    }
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

// The causes whose removal is measured anew, since others have come and gone since their search.
std::optional<Removal> measured_anew(const Replay& replay, const Cause& cause, Reach reach) {
  const bool is_slowdown = cause.kind() == Kind::kSlowdown && !cause.removals[0].ranks.empty();
  const bool is_group = cause.kind() == Kind::kSlowGroup && !replay.series.in_ticks();
  if (!is_slowdown && !is_group &&
      (cause.kind() != Kind::kUnevenBatches || reach == Reach::kAsSeen))
    return std::nullopt;
  Cause own = {cause.finding, {cause.removals[0]}, cause.peers};
  if (is_slowdown) {
    scale_down(replay, own);
  } else if (is_group) {
    keep_pace(replay, own);
  } else {
    // No sharp line parts the batches' cost from the noise in their regions.
    if (replay.is_summed()) own.removals[0].columns = work_in(replay);
    replay.measure(own.removals[0], to_their_mean);
  }
  return std::move(own.removals[0]);
}

// A set that is `under_load` is slow only at times, or shares its region with load that moves.
std::vector<Removal> take_one(Replay& replay, const Cause& cause, Reach reach, bool under_load) {
  const Finding& finding = cause.finding;
  if (std::optional<Removal> anew = measured_anew(replay, cause, reach)) {
    replay.take_again({.removals = {*anew}});
    return {std::move(*anew)};
  }
  // In a region that has hardly run otherwise, a stall would be its own low band.
  const bool of_all =
      finding.kind == Kind::kStalls
          ? !finding.claim && !cause.passes_on &&
                (!finding.column || replay.planes_with(finding.column).size() > 2 * kStallSteps)
          : finding.kind >= Kind::kGrowsToRegrid && finding.kind != Kind::kUnevenBatches;
  // A set's words also take its own noise, so its fit is the better figure. But a tick cannot grow,
  // so there the fit takes too little.
  const bool of_set = finding.claim && finding.kind != Kind::kSlowGroup &&
                      finding.kind != Kind::kSlowdown &&
                      (reach == Reach::kToNamed || replay.series.in_ticks());
  if (!of_all && !of_set) {
    replay.take_again(cause);
    return cause.removals;
  }
  std::set<uint32_t> planes;
  for (const Removal& removal : cause.removals)
    planes.insert(removal.planes.begin(), removal.planes.end());
  // Between the steps of a rhythm, the peers may be the heavy ones.
  const bool fills_span =
      of_all || (2 * finding.touched_steps >= finding.steps.count &&
                 (reach == Reach::kToNamed ||
                  (finding.shape != Shape::kPeriodic && finding.shape != Shape::kScattered)));
  for (const uint32_t plane : replay.all_planes()) {
    if (fills_span && replay.moment(plane).steps.overlaps(finding.steps)) planes.insert(plane);
  }
  Removal removal = {
      of_all ? std::vector<uint32_t>() : finding.ranks, {}, replay.phases.pace_columns()};
  replay.weigh({finding.shape, {planes.begin(), planes.end()}}, removal);

  std::erase_if(removal.columns, [&](size_t column) {
    const auto holds_it = [&](size_t outer) { return lies_within(replay.trace, column, outer); };
    // Mending work mends no link.
    if (!finding.column) return is_wait(replay.trace, column);
    return !holds_it(*finding.column) && std::ranges::none_of(finding.other_columns, holds_it);
  });
  // Stalls of "one process or another", in no particular region, are those of every group.
  std::vector<Removal> removals;
  for (const Peers& peers : replay.groups) {
    if (&peers != cause.peers &&
        (finding.kind != Kind::kStalls || finding.column || !finding.ranks.empty()))
      continue;
    Removal& own = removals.emplace_back(removal);
    if (of_all) own.ranks = peers.ranks;
    replay.take_away(own, true, [&](size_t column) {
      return fix_in(replay, cause, peers, own, column, reach, under_load);
    });
  }
  return removals;
}

// The most particular causes take their part first, so that no time is taken twice.
auto generality(const Cause& cause) {
  const Finding& of = cause.finding;
  const bool lasts =
      of.kind != Kind::kStalls && of.period == 0 && 2 * of.touched_steps >= of.steps.count;
  return std::tuple(is_of_load(of) && of.kind != Kind::kLastingDifferences, is_of_load(of),
                    of.kind == Kind::kSlowdown, of.claim && lasts, of.ranks.empty(),
                    of.touched_steps);
}

}  // namespace

bool share_a_region(const Finding& load, const Finding& set) {
  const auto has = [](const Finding& of, Where column) {
    return column && (of.column == column || std::ranges::count(of.other_columns, column) > 0);
  };
  const bool is_most = set.claim && set.ranks.size() > set.claim->peers.size();
  return load.steps.overlaps(set.steps) &&
         (has(load, set.column) || has(set, load.column) || (is_most && !set.column));
}

Causes take_as_told(Replay& replay, std::span<const Cause> causes, Reach reach) {
  std::vector<size_t> order = mapped(indexes(causes.size()), std::identity());
  std::ranges::stable_sort(order, {}, [&](size_t i) { return generality(causes[i]); });
  Causes told(causes.size());
  for (const size_t i : order) {
    const Cause& cause = causes[i];
    const Finding& own = cause.finding;
    const auto covers = [&](const Finding& of) {
      return &of != &own && is_of_load(of) && share_a_region(of, own);
    };
    told[i] = {.finding = own,
               .removals = take_one(replay, cause, reach,
                                    !own.steady || own.has_holes ||
                                        std::ranges::any_of(causes, covers, &Cause::finding)),
               .peers = cause.peers,
               .sharers = cause.sharers,
               .must_be_shared = cause.must_be_shared,
               .plain = cause.plain,
               .unplayed_ns = cause.unplayed_ns,
               .stalled_ns = cause.stalled_ns};
  }
  return told;
}

}  // namespace laggard::analysis
