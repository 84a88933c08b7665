// Takes load that moves out of the replay as one cause: a field, in place of many sets of ranks.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/causes/claims.h"
#include "analysis/causes/motion.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

std::optional<Cause> take_field(Replay& replay, const Peers& peers, Where where,
                                const Regrids& regrids) {
  const Band band(replay, peers, where);
  const Motion motion(band);
  if (2 * motion.lead_ns() < kLargeLoss * replay.series.recorded_ns || !band.lingers() ||
      !motion.beats_sets())
    return std::nullopt;
  return take_motion(replay, band, motion, regrids);
}

std::optional<Cause> take_growth(Replay& replay, const Peers& peers, const Regrids& regrids) {
  std::vector<uint32_t> fresh = replay.all_planes();
  std::erase_if(fresh,
                [&](uint32_t of) { return regrids.age_of(replay.sample.moment_of(of)) > 1; });
  const Band band(replay, peers, std::nullopt, 0, fresh);
  return take_motion(replay, band, Motion(band), regrids);
}

}  // namespace

std::optional<Cause> take_motion(Replay& replay, const Band& band, const Motion& motion,
                                 const Regrids& regrids) {
  Cause cause = {.removals = {{band.peers.ranks, {}}},
                 .peers = &band.peers,
                 .sharers = band.peers.ranks.size(),
                 .must_be_shared = true};
  Removal& removal = cause.removals[0];
  replay.date({When::Shape::kAlways, {band.planes().begin(), band.planes().end()}}, cause.finding);
  removal.planes.assign(band.planes().begin(), band.planes().end());
  removal.weights = pick(replay.weights(), removal.planes);
  std::vector<double> rises = motion.rises();
  // Noise tilts them, but what is taken from the band's own region is known.
  const double scale = band.where ? rises[*band.where] : sum(rises);
  for (size_t column = 0; column < rises.size(); ++column) {
    if (rises[column] <= 0) continue;
    removal.columns.push_back(column);
    removal.shares.push_back(static_cast<float>(scale > 0 ? rises[column] / scale : 0));
  }
  name_region(replay.trace, rises, cause.finding);
  motion.describe(cause.finding);
  if (replay.blurred_reach() == 0) measure_path(replay, band.peers, cause.finding);
  regrids.explain(cause.finding);
  if (regrids.growth_ns > 0)
    cause.finding.kind = Kind::kGrowsToRegrid;
  else if (cause.finding.path.size() < 2)
    return std::nullopt;
  removal.ns.resize(removal.planes.size() * removal.ranks.size());
  for_each_plane(removal.planes.size(), [&](size_t place) {
    std::ranges::copy(band.field(place), &removal.ns[place * removal.ranks.size()]);
  });
  replay.take_again(cause);
  cause.excess_ns = motion.lead_ns();
  return cause;
}

std::vector<Cause> take_fields(Replay& replay, const Regrids& regrids) {
  const Series& series = replay.series;
  std::vector<size_t> columns = replay.phases.pace_columns();
  const auto imbalance_ns = [&](size_t column) { return series.regions[column].imbalance_ns(); };
  std::erase_if(columns, [&](size_t column) {
    return is_wait(replay.trace, column) ||
           2 * imbalance_ns(column) < kLargeLoss * series.recorded_ns;
  });
  std::ranges::stable_sort(columns, std::greater{}, imbalance_ns);
  std::vector<Cause> causes;
  for (const Peers& peers : replay.groups) {
    if (peers.ranks.size() == 1) continue;
    const size_t before = causes.size();
    const auto keep = [&](std::optional<Cause> cause) {
      if (cause) causes.push_back(std::move(*cause));
    };
    if (regrids.growth_ns > 0) {
      keep(take_growth(replay, peers, regrids));
      continue;
    }
    for (const size_t column : columns) keep(take_field(replay, peers, column, regrids));
    if (causes.size() == before && replay.phases.pace_columns().size() > 1)
      keep(take_field(replay, peers, std::nullopt, regrids));
  }
  return causes;
}

void take_idle_threads(Replay& replay, std::vector<Cause>& causes) {
  for (const size_t column : replay.phases.pace_columns()) {
    if (replay.trace.regions()[column].nature != Nature::kIdleThreads) continue;
    Cause& cause = causes.emplace_back(
        lasting_cause(replay, replay.groups[0], all_but({}, replay.sample.ranks())));
    cause.removals[0].columns = {column};
    replay.take_away(cause.removals[0], [](size_t, size_t, std::span<float> values) {
      std::ranges::fill(values, 0.0F);
    });
    const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
    Finding& finding = cause.finding;
    const double most_ns = std::ranges::max(by_rank);
    std::erase_if(finding.ranks, [&](uint32_t rank) { return 2 * by_rank[rank] < most_ns; });
    finding.kind = Kind::kIdleThreads;
    finding.column = replay.trace.parent_of(column).value_or(column);
    cause.excess_ns = mean(pick(by_rank, finding.ranks));
    finding.excess_ns = cause.excess_ns / finding.touched_steps;
  }
}

}  // namespace laggard::analysis
