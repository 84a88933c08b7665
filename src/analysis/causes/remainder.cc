// Describes the imbalance that is left when the causes are gone: what lasts, and noise.
#include <algorithm>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/workers.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Noise of 5% puts the slowest of 100,000 ranks no further over the mean than this share.
constexpr double kMostNoise = 0.22;

// Where these ranks lie over the mean of their peers.
std::vector<double> excess_by_column(const Replay& replay, const Peers& peers,
                                     std::span<const uint32_t> ranks) {
  std::vector<double> excess(replay.sample.columns());
  const std::vector<size_t> columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
    return 2 * replay.series.regions[of].imbalance_ns() >= kLeastSaving * replay.series.recorded_ns;
  });
  const std::vector<uint32_t> own = thinned(ranks, kFewRanks);
  for_each_plane(columns.size(), [&](size_t i) {
    excess[columns[i]] = sum_over(replay.planes(), [&](size_t plane) {
      return replay.weights()[plane] * (mean(replay.read(plane, columns[i], own)) -
                                        mean(replay.read(plane, columns[i], peers.few)));
    });
  });
  return excess;
}

Cause lasting_differences(const Replay& replay) {
  const Levels levels(replay);
  const std::vector<double> excess = levels.excess_ns();
  const Peers& peers = *std::ranges::max_element(
      replay.groups, {}, [&](const Peers& of) { return std::ranges::max(pick(excess, of.ranks)); });
  Cause cause = new_cause(replay, {Kind::kLastingDifferences}, &peers);
  const double most_ns = std::ranges::max(excess);
  cause.finding.ranks =
      filtered(peers.ranks, [&](uint32_t of) { return 2 * excess[of] >= most_ns; });
  cause.finding.lost_ns = levels.saving(Weights::kOneForEachPhase).ns;
  name_region(replay.trace, excess_by_column(replay, peers, cause.finding.ranks), cause.finding);
  // One weight for each phase cannot even out a region that most steps skip.
  if (const Where column = cause.finding.column;
      column && !replay.series.in_ticks() && !is_wait(replay.trace, *column) &&
      2 * replay.planes_with(column).size() <= replay.planes()) {
    const std::vector<double> ns = replay.sample.over_run({&*column, 1}, peers.ranks);
    cause.finding.lost_ns = std::max(cause.finding.lost_ns,
                                     std::min(std::ranges::max(ns) - mean(ns), replay.uneven_ns()));
  }
  return cause;
}

// Ranks that differ by degrees for a spell only, as they do until a first rebalance.
std::optional<Cause> spell_of_differences(const Replay& replay, const Peers& peers) {
  const std::vector<double> uneven_ns = replay.by_plane([&](size_t plane) {
    const std::vector<float> totals = replay.read(plane, std::nullopt, peers.ranks);
    return largest(totals) - mean(totals);
  });
  const double usual_ns = median(uneven_ns);
  const auto evidence = [&](double ns) { return ns > 3 * usual_ns ? 1.0 : -1.0; };
  const std::vector<uint32_t> planes = best_range(mapped(uneven_ns, evidence)).members;
  if (replay.series.in_ticks() || planes.size() < kFewestPlanes) return std::nullopt;
  const Habit habit = habit_of(replay, peers, std::nullopt, planes);
  if (!habit.lasts || habit.moves) return std::nullopt;
  Cause cause =
      new_cause(replay, {Kind::kLastingDifferences}, &peers, {}, When{Shape::kSpell, planes});
  std::vector<double> excess_ns(peers.ranks.size());
  for (const size_t plane : planes) {
    const std::vector<float> totals = replay.read(plane, std::nullopt, peers.ranks);
    const double mean_ns = mean(totals);
    for (size_t i = 0; i < totals.size(); ++i) excess_ns[i] += totals[i] - mean_ns;
    cause.finding.lost_ns += replay.weights()[plane] * (uneven_ns[plane] - usual_ns);
  }
  cause.finding.ranks =
      mapped(ranks_over(excess_ns, 0.5), [&](size_t i) { return peers.ranks[i]; });
  return cause;
}

// How far the slowest rank lies over the mean of its peers in each work region, over the run.
std::vector<double> uneven_by_column(const Replay& replay) {
  const auto planes = thinned<uint32_t>(
      replay.all_planes(),
      std::max(kFewestPlanes, kFewestPlanes * kFewValues / replay.sample.ranks()));
  const double scale = replay.counted_steps() / std::max(sum(pick(replay.weights(), planes)), 1.0);
  return query::parallel_map(replay.sample.columns(), [&](size_t column) {
    if (is_wait(replay.trace, column) || replay.phases.phase_of(column) == replay.phase_count())
      return 0.0;
    return sum_of(planes, [&](size_t plane) {
      return scale * replay.weights()[plane] *
             std::ranges::max(mapped(replay.groups, [&](const Peers& of) {
               const std::vector<float> line = replay.read(plane, column, of.ranks);
               return largest(line) - mean(line);
             }));
    });
  });
}

// In the steps in which the most uneven region ran.
bool changes_each_step(const Replay& replay, const Peers& peers, size_t main) {
  const std::vector<double> slowest = mapped(replay.planes_with(main), [&](size_t plane) {
    const std::vector<float> totals = replay.read(plane, std::nullopt, peers.ranks);
    return static_cast<double>(std::ranges::max_element(totals) - totals.begin());
  });
  const double stays =
      sum_over(slowest.size() - 1, [&](size_t i) { return slowest[i] == slowest[i + 1]; });
  return !replay.series.in_ticks() && !replay.is_summed() && slowest.size() >= kFewestPlanes &&
         3 * stays < slowest.size() && !Band(replay, peers, std::nullopt).lingers();
}

}  // namespace

Cause new_cause(const Replay& replay, Finding finding, const Peers* peers, Removal removal,
                const std::optional<When>& when) {
  replay.date(when.value_or(When{Shape::kAlways, replay.all_planes()}), removal, finding);
  return {std::move(finding), {std::move(removal)}, peers};
}

Causes find_differences(const Replay& replay) {
  const double least_ns = kLeastExcess * replay.series.recorded_ns;
  if (replay.uneven_ns() < least_ns) return {};
  const Cause lasting = lasting_differences(replay);
  if (lasting.finding.lost_ns >= least_ns &&
      habit_of(replay, *lasting.peers, lasting.finding.column).lasts)
    return {lasting};
  const std::optional<Cause> spell = spell_of_differences(replay, *lasting.peers);
  return spell && spell->finding.lost_ns >= least_ns ? Causes{*spell} : Causes();
}

// It is if it is still among the heaviest, or if others come close to its lower ranks.
bool is_grade(const Replay& replay, const Cause& differences, const Cause& set) {
  const std::vector<uint32_t>& ranks = set.finding.ranks;
  const std::vector<double> excess = Levels(replay).excess_ns();
  const double others_ns = std::ranges::max(pick(excess, all_but(ranks, excess.size())));
  const std::vector<double> own = pick(excess, ranks);
  const size_t heaviest =
      std::ranges::count_if(ranks, [&](uint32_t rank) { return differences.finding.names(rank); });
  const double lower_ns = own.size() >= kYardstickQuantile * set.peers->ranks.size()
                              ? std::ranges::min(own)
                              : median(own);
  return heaviest >= kYardstickQuantile * own.size() ||
         lower_ns - others_ns <= (1 - kNearlyAlways) * median(own);
}

void check_remainder(const Replay& replay, Finding& remainder) {
  if (!remainder.column && !remainder.top_column) return;
  const std::vector<double> by_column = uneven_by_column(replay);
  for (Where* place : {&remainder.column, &remainder.top_column}) {
    const auto uneven_ns = [&](size_t column) { return by_column[column]; };
    if (*place && sum_of(columns_in(replay.trace, *place), uneven_ns) <
                      kNearlyAlways * std::ranges::max(by_column))
      place->reset();
  }
}

Causes find_remainder(const Replay& replay, std::span<const Cause> known) {
  // Differences by degrees have no removal, so they are still in the replay.
  const double left_ns = replay.uneven_ns() - sum_of(known, [](const Cause& of) {
                           return of.kind() == Kind::kLastingDifferences ? of.finding.lost_ns : 0;
                         });
  if (left_ns < kLeastExcess * replay.series.recorded_ns) return {};
  const std::vector<double> by_column = uneven_by_column(replay);
  const size_t main = std::ranges::max_element(by_column) - by_column.begin();
  const Peers& peers = replay.groups[groups_in(replay.sample, replay.groups, main)[0]];
  // Among many ranks the slowest is always some deviations over the mean, so a small loss is told
  // only if one region varies far more than noise does.
  const bool is_plain = by_column[main] > kMostNoise * replay.series.regions[main].mean_ns &&
                        by_column[main] > sum(by_column) / 2 && !replay.series.in_ticks() &&
                        std::ranges::none_of(known, [&](const Cause& of) {
                          return of.finding.ranks.empty() && of.finding.column == main;
                        });
  if (left_ns < kLargeLoss * replay.series.recorded_ns && !is_plain) return {};
  const bool is_noise = std::ranges::count(known, Kind::kStalls, &Cause::kind) == 0 &&
                        changes_each_step(replay, peers, main);
  if (left_ns < kLargeLoss * replay.series.recorded_ns && Band(replay, peers, main).lingers())
    return {};
  Cause cause = new_cause(replay,
                          {.kind = is_noise ? Kind::kNoise : Kind::kLingering,
                           .excess_ns = left_ns / replay.counted_steps(),
                           .work_ns = replay.series.work.mean_ns / replay.series.saved_steps,
                           .lost_ns = left_ns},
                          &peers);
  cause.plain = is_plain;
  // In ticks, ranks that another cause puts out of step differ in every region.
  if (known.empty() ||
      (!replay.series.in_ticks() && ranks_over(by_column, kNearlyAlways).size() == 1))
    name_region(replay.trace, by_column, cause.finding);
  cause.finding.other_columns.clear();
  return {cause};
}

}  // namespace laggard::analysis
