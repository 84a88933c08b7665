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

// Brings the removal's ranks down to the middle one of their peers.
Replay::Scale level(const Replay& replay, const Removal& removal, size_t column,
                    const std::vector<uint32_t>& peers) {
  Replay::Scale cut = [&replay, peers](size_t plane, size_t column, std::span<float> values) {
    const auto usual_ns = static_cast<float>(median(replay.read(plane, column, peers)));
    for (float& ns : values) ns = std::min(ns, usual_ns);
  };
  // A rank keeps its noise, and in a tick may only be catching up. So it cannot do less in all than
  // its peers do.
  const std::vector<uint32_t> planes =
      replay.series.in_ticks() ? replay.all_planes() : removal.planes;
  const std::vector<double> theirs = totals(replay, column, peers, planes);
  const double usual_ns = replay.series.in_ticks() ? median(theirs)
                                                   : std::min(quantile(theirs, 1 - kLeastExcess),
                                                              median(theirs) + 3 * spread(theirs));
  const auto all = totals(replay, column, removal.ranks, planes);
  const auto before = totals(replay, column, removal.ranks, removal.planes);
  const auto after = totals(replay, column, removal.ranks, removal.planes, cut);
  return [=](size_t plane, size_t column, std::span<float> values) {
    std::vector<float> least(values.begin(), values.end());
    cut(plane, column, least);
    for (size_t i = 0; i < values.size(); ++i) {
      const double share = std::clamp((all[i] - usual_ns) / (before[i] - after[i] + 1), 0.0, 1.0);
      values[i] = std::lerp(values[i], least[i], static_cast<float>(share));
    }
  };
}

// How the finding would change one column.
Replay::Scale fix_in(const Replay& replay, const Cause& cause, const Removal& removal,
                     size_t column) {
  const Finding& finding = cause.finding;
  if (finding.kind == Kind::kGrowsToRegrid ||
      (!finding.claim && finding.kind != Kind::kStalls &&
       (replay.series.in_ticks() || !replay.sample.whole())))
    return [](size_t, size_t, std::span<float> ns) {
      std::ranges::fill(ns, static_cast<float>(mean(ns)));
    };
  if (finding.kind == Kind::kLastingDifferences) {
    std::vector<double> shares = totals(replay, column, removal.ranks, removal.planes);
    for (const double mean_ns = mean(shares); double& ns : shares) ns = mean_ns / (ns + 1);
    return [shares](size_t, size_t, std::span<float> ns) {
      std::ranges::transform(ns, shares, ns.begin(), std::multiplies{});
    };
  }
  if (finding.claim)
    return level(replay, removal, column, others_than(*cause.peers, removal.ranks));
  // Load that moves is the low band, and stalls are what stands above it.
  return [&finding, band = Band(replay, *cause.peers, column)](size_t plane, size_t,
                                                               std::span<float> ns) {
    const auto found = std::ranges::lower_bound(band.planes(), plane);
    if (found == band.planes().end() || *found != plane) return;
    const std::span<const float> excess = band.excess(found - band.planes().begin());
    const std::vector<float> low = band.low(found - band.planes().begin());
    const auto mean_ns = static_cast<float>(mean(low));
    for (size_t i = 0; i < ns.size(); ++i) {
      if (finding.kind != Kind::kStalls) {
        ns[i] -= low[i] - mean_ns;
      } else if (3 * (excess[i] - low[i]) > finding.excess_ns &&
                 (finding.ranks.empty() ||
                  std::ranges::binary_search(finding.ranks, band.peers.ranks[i]))) {
        ns[i] -= excess[i] - low[i];
      }
    }
  };
}

bool is_of_all(const Finding& finding) {
  return finding.kind >= Kind::kGrowsToRegrid || (finding.kind == Kind::kStalls && !finding.claim);
}

bool is_of_set(const Finding& finding) {
  return !is_of_all(finding) && finding.claim && finding.kind != Kind::kSlowGroup &&
         finding.kind != Kind::kSlowdown;
}

void take_as_told(Replay& replay, Cause& cause, bool keeps) {
  const Finding& finding = cause.finding;
  const bool of_all = is_of_all(finding);
  std::set<uint32_t> planes;
  for (const Removal& removal : cause.removals)
    planes.insert(removal.planes.begin(), removal.planes.end());
  for (const uint32_t plane : replay.all_planes()) {
    if ((of_all || 2 * finding.touched_steps >= finding.steps.count) &&
        replay.moment(plane).steps.overlaps(finding.steps))
      planes.insert(plane);
  }
  if (!keeps) cause.removals.clear();
  Removal& removal = cause.removals.emplace_back(
      Removal{of_all ? std::vector<uint32_t>() : finding.ranks, {}, replay.phases.pace_columns()});
  replay.weigh({finding.shape, {planes.begin(), planes.end()}}, removal);
  if (of_all) removal.ranks = cause.peers->ranks;
  std::erase_if(removal.columns, [&](size_t column) {
    const auto holds_it = [&](size_t outer) { return lies_within(replay.trace, column, outer); };
    return finding.column && !holds_it(*finding.column) &&
           std::ranges::none_of(finding.other_columns, holds_it);
  });
  replay.take_for_good(removal,
                       [&](size_t column) { return fix_in(replay, cause, removal, column); });
}

}  // namespace

void take_as_told(Replay& replay, std::span<Cause> causes) {
  // Where two sets share ranks, only the fit knows which has how much. In ticks it knows little.
  const bool keeps = !replay.series.in_ticks();
  for (const Cause& cause : causes) {
    if (keeps && is_of_set(cause.finding)) replay.take_again(cause);
  }
  for (Cause& cause : causes) {
    if (is_of_set(cause.finding) || is_of_all(cause.finding)) {
      take_as_told(replay, cause, keeps && is_of_set(cause.finding));
    } else {
      replay.take_again(cause);  // Its search took no more and no less than its words say.
    }
  }
}

}  // namespace laggard::analysis
