// Takes load that moves out of the replay as one cause: a field, in place of many sets of ranks.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/causes/motion.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

void clear(size_t /*plane*/, size_t /*column*/, std::span<float> values) {
  std::ranges::fill(values, 0.0F);
}

// The region runs now and then, on few ranks at a time while the others do little, and in the end
// all have been there.
std::optional<Cause> take_turns(Replay& replay, const Peers& peers, size_t column) {
  const std::vector<uint32_t> planes = replay.planes_with(column);
  double work_ns = 0;
  double longest_ns = 0;
  std::vector<double> totals(peers.few.size());
  for (const size_t plane : planes) {
    const double steps = replay.weights()[plane];
    longest_ns += steps * largest(replay.read(plane, column, peers.few));
    work_ns += steps * mean(replay.read(plane, std::nullopt, peers.few));
    std::ranges::transform(totals, replay.read(plane, column, peers.few), totals.begin(),
                           [&](double total, float ns) { return total + steps * ns; });
  }
  if (3 * mean(totals) > 2 * longest_ns || 3 * mean(totals) < work_ns ||
      2 * std::ranges::min(totals) <= std::ranges::max(totals) ||
      4 * planes.size() > 3 * replay.planes())
    return std::nullopt;
  Cause cause = lasting_cause(replay, peers, peers.ranks);
  cause.finding = {.kind = Kind::kTurns, .column = column};
  replay.date({When::Shape::kAlways, planes}, cause.finding);
  // The turns within one tick show only as waiting.
  const std::span<const double> unpaced = replay.unpaced_ns();
  const double usual_ns = median(pick(unpaced, all_but(planes, replay.planes())));
  for (const size_t plane : planes)
    cause.finding.lost_ns += replay.weights()[plane] * (unpaced[plane] - usual_ns);
  cause.finding.lost_ns = std::max(cause.finding.lost_ns, 0.0);
  cause.removals[0].columns = {column};
  replay.take_away(cause.removals[0], clear);
  cause.sharers = peers.ranks.size();
  cause.must_be_shared = true;
  return cause;
}

std::optional<Cause> take_field(Replay& replay, const Peers& peers, Where where) {
  const Band band(replay, peers, where);
  const Motion motion(band);
  if (2 * motion.lead_ns() < kLargeLoss * replay.series.recorded_ns || !band.lingers() ||
      !motion.beats_sets())
    return std::nullopt;
  return take_motion(replay, band, motion);
}

Cause take_growth(Replay& replay, const Peers& peers, const Regrids& regrids) {
  std::vector<uint32_t> fresh;
  for (uint32_t plane = 0; plane < replay.planes(); ++plane) {
    if (regrids.age_of(replay.sample.moment_of(plane)) <= 1) fresh.push_back(plane);
  }
  const Band band(replay, peers, std::nullopt, 0, fresh);
  Cause cause = take_motion(replay, band, Motion(band));
  cause.finding.kind = Kind::kGrowsToRegrid;
  return cause;
}

}  // namespace

Cause take_motion(Replay& replay, const Band& band, const Motion& motion) {
  Cause cause = {.removals = {{band.peers.ranks, {}}},
                 .peers = &band.peers,
                 .sharers = band.peers.ranks.size(),
                 .must_be_shared = true};
  Removal& removal = cause.removals[0];
  replay.date({When::Shape::kAlways, {band.planes().begin(), band.planes().end()}}, cause.finding);
  removal.planes.assign(band.planes().begin(), band.planes().end());
  removal.weights = pick(replay.weights(), removal.planes);
  motion.describe(cause.finding);
  std::vector<double> rises = motion.rises();
  // Noise tilts them, but what is taken from the band's own region is known.
  const double scale = band.where ? rises[*band.where] : sum(rises);
  for (size_t column = 0; column < rises.size(); ++column) {
    if (rises[column] > 0) removal.columns.push_back(column);
  }
  name_region(replay.trace, rises, cause.finding);
  std::vector<std::vector<float>> fields(replay.planes());
  for_each_plane(removal.planes.size(),
                 [&](size_t place) { fields[removal.planes[place]] = band.field(place); });
  replay.take_away(removal, [&](size_t plane, size_t column, std::span<float> values) {
    const auto rise = static_cast<float>(scale > 0 ? rises[column] / scale : 0);
    const auto floor_ns =
        static_cast<float>(quantile(thinned<float>(values, kFewRanks), kYardstickQuantile));
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = std::max(values[i] - rise * fields[plane][i], std::min(values[i], floor_ns));
  });
  cause.excess_ns = motion.lead_ns();
  return cause;
}

void take_fields(Replay& replay, const Regrids& regrids, std::vector<Cause>& causes) {
  const Series& series = replay.series;
  std::vector<size_t> columns = replay.phases.pace_columns();
  const auto imbalance_ns = [&](size_t column) { return series.regions[column].imbalance_ns(); };
  std::erase_if(columns, [&](size_t column) {
    return is_wait(replay.trace, column) ||
           2 * imbalance_ns(column) < kLargeLoss * series.recorded_ns;
  });
  std::ranges::stable_sort(columns, std::greater{}, imbalance_ns);
  const size_t first = causes.size();
  for (const Peers& peers : replay.groups) {
    if (peers.ranks.size() == 1) continue;
    const size_t before = causes.size();
    const auto keep = [&](std::optional<Cause> cause) {
      if (cause) causes.push_back(std::move(*cause));
    };
    for (const size_t column : columns) keep(take_turns(replay, peers, column));
    if (regrids.growth_ns > 0 && causes.size() == before) {
      keep(take_growth(replay, peers, regrids));
      continue;
    }
    for (const size_t column : columns) keep(take_field(replay, peers, column));
    if (causes.size() == before && replay.phases.pace_columns().size() > 1)
      keep(take_field(replay, peers, std::nullopt));
  }
  for (Cause& cause : std::span(causes).subspan(first)) regrids.explain(cause.finding);
}

void take_idle_threads(Replay& replay, std::vector<Cause>& causes) {
  for (const size_t column : replay.phases.pace_columns()) {
    if (replay.trace.regions()[column].nature != Nature::kIdleThreads) continue;
    Cause& cause = causes.emplace_back(
        lasting_cause(replay, replay.groups[0], all_but({}, replay.sample.ranks())));
    cause.removals[0].columns = {column};
    replay.take_away(cause.removals[0], clear);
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
