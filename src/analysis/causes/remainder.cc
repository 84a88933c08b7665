// Describes the imbalance that is left when the causes are gone: what lasts, and noise.
#include <algorithm>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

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

// Where the `rest` differ by degrees, a set that lasts is only their top if it is still among the
// heaviest, or if others come close to its lower ranks. Such a one is put back.
bool put_back_if_grade(Replay& replay, const Cause& rest, const Cause& set) {
  const Finding& of = set.finding;
  if (of.kind != Kind::kOverloaded || of.period != 0 || of.shape == Shape::kDrift ||
      set.peers != rest.peers || of.touched_steps < kNearlyAlways * replay.counted_steps() ||
      of.ranks == rest.finding.ranks || of.ranks.size() == replay.sample.ranks() ||
      (of.column && rest.finding.column && of.column != rest.finding.column))
    return false;
  replay.put_back(set);
  const std::vector<double> excess = Levels(replay).excess_ns();
  const double others_ns = std::ranges::max(pick(excess, all_but(of.ranks, excess.size())));
  const std::vector<double> own = pick(excess, of.ranks);
  const size_t heaviest =
      std::ranges::count_if(of.ranks, [&](uint32_t rank) { return rest.finding.names(rank); });
  const double lower_ns =
      5 * own.size() >= set.peers->ranks.size() ? std::ranges::min(own) : median(own);
  if (5 * heaviest >= own.size() || lower_ns - others_ns <= (1 - kNearlyAlways) * median(own))
    return true;
  replay.take_again(set);
  return false;
}

bool changes_each_step(const Replay& replay, const Peers& peers) {
  const std::vector<double> slowest = replay.by_plane([&](size_t plane) {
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

void add_remainder(Replay& replay, std::vector<Cause>& causes) {
  double left_ns = replay.uneven_ns();
  // Among many ranks the slowest is always some deviations over the mean.
  const double large_ns = kLargeLoss * replay.series.recorded_ns;
  const double least_ns = kLeastExcess * replay.series.recorded_ns;
  if (left_ns < least_ns) return;
  Cause lasting = lasting_differences(replay);
  const Peers* peers = lasting.peers;
  if (lasting.finding.lost_ns >= least_ns &&
      habit_of(replay, *lasting.peers, lasting.finding.column).lasts) {
    left_ns -= lasting.finding.lost_ns;
    const auto is_grade = [&](const Cause& of) { return put_back_if_grade(replay, lasting, of); };
    while (std::erase_if(causes, is_grade) > 0) lasting = lasting_differences(replay);
    // What is left of an overloaded rank is the same overload.
    const std::vector<uint32_t> heaviest = lasting.finding.ranks;
    std::erase_if(lasting.finding.ranks, [&](uint32_t rank) {
      return std::ranges::any_of(causes, [&](const Cause& cause) {
        const Finding& of = cause.finding;
        return of.names(rank) &&
               (of.ranks == heaviest || (2 * of.touched_steps >= replay.counted_steps() &&
                                         of.ranks.size() < cause.sharers));
      });
    });
    if (!lasting.finding.ranks.empty()) causes.push_back(std::move(lasting));
  } else if (std::optional<Cause> spell = spell_of_differences(replay, *peers);
             spell && spell->finding.lost_ns >= least_ns) {
    left_ns -= spell->finding.lost_ns;
    causes.push_back(std::move(*spell));
  }
  if (left_ns < large_ns) return;
  const bool is_noise = std::ranges::count(causes, Kind::kStalls, &Cause::kind) == 0 &&
                        changes_each_step(replay, *peers);
  causes.push_back(new_cause(replay,
                             {.kind = is_noise ? Kind::kNoise : Kind::kLingering,
                              .excess_ns = left_ns / replay.counted_steps(),
                              .work_ns = replay.series.work.mean_ns / replay.series.saved_steps,
                              .lost_ns = left_ns},
                             peers));
}

// Only the exact series of a region that no other cause touches can tell. In ticks not even that.
void place_remainder(const Replay& replay, std::span<const Cause> others, Finding& finding) {
  std::vector<double> uneven_ns(replay.sample.columns());
  for (const size_t of : work_columns(replay.trace))
    uneven_ns[of] = replay.series.regions[of].imbalance_ns();
  const double most_ns = std::ranges::max(uneven_ns);
  for (const Cause& cause : others) {
    for (const size_t of :
         columns_in(replay.trace, replay.series.in_ticks() ? Where() : cause.finding.column))
      uneven_ns[of] = 0;
    for (const size_t of : cause.finding.other_columns) uneven_ns[of] = 0;
  }
  if (std::ranges::max(uneven_ns) > kNearlyAlways * most_ns)
    name_region(replay.trace, uneven_ns, finding);
  finding.other_columns.clear();
}

}  // namespace laggard::analysis
