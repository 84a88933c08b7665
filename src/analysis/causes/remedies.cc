#include "analysis/causes/remedies.h"

#include <map>
#include <set>
#include <utility>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The simplest remedy is advised that has this share of the best one's saving. It is high, since a
// real partitioner shrinks the heavy ranks' patches, and the load then leaves them sooner.
constexpr double kGoodEnough = 0.95;
// A real partitioner changes the patches, and so how soon the load leaves them. It saves between
// these shares of what is played.
constexpr double kLeastOfPlayed = 3.0 / 5;
constexpr double kMostOfPlayed = 7.0 / 6;
// An interval is extrapolated to so many times the program's own.
constexpr uint64_t kFurthest = 4;

// What dealing the work out by the weights of each plane's source saves, where `uneven_ns` is all.
double saving_ns(const Replay& replay, std::span<const size_t> sources,
                 std::span<const double> weights, double uneven_ns, Weights kind) {
  const double before_ns = replay.play_ns(replay.model(), weights);
  const double after_ns =
      replay.play_ns(replay.model(), weights,
                     replay.of_work([&](size_t plane, size_t phase, std::span<float> sums) {
                       std::vector<float> load(sums.size());
                       for (size_t other = 0; other < replay.phase_count(); ++other) {
                         if (other == phase || kind == Weights::kOneForEachRank)
                           std::ranges::transform(load, replay.work_of(sources[plane], other),
                                                  load.begin(), std::plus{});
                       }
                       deal(replay, plane, load, sums, sums);
                     }));
  const double seen_ns = before_ns - replay.even_ns(weights);
  return seen_ns > 0 ? std::min((before_ns - after_ns) / seen_ns, 1.0) * uneven_ns : 0;
}

// Deals each plane out by the last one in which the same regions ran. Some run only now and then.
double quickest_saving_ns(const Replay& replay, double uneven_ns) {
  std::vector<size_t> sources(replay.planes());
  std::vector<double> weights(replay.planes());
  std::map<std::vector<size_t>, size_t> last;
  for (size_t plane = 0; plane < replay.planes(); ++plane) {
    const auto ran = [&](size_t column) { return replay.load(plane, column).max_ns > 0; };
    const auto [found, is_first] = last.emplace(filtered(replay.phases.pace_columns(), ran), plane);
    sources[plane] = std::exchange(found->second, plane);
    weights[plane] = is_first ? 0 : replay.weights()[plane];
  }
  return saving_ns(replay, sources, weights, uneven_ns, Weights::kOneForEachPhase);
}

// Deals the work out anew every `steps`, as the load then lies. The second plane of each interval
// gives the weights, since the first may hold a regrid. Its own come from the first, so that no
// noise explains itself.
double saving_ns(const Replay& replay, uint64_t first_step, uint64_t steps, double uneven_ns,
                 Weights kind) {
  std::vector<size_t> sources(replay.planes());
  std::vector<double> weights(replay.planes());
  const auto interval_of = [&](size_t plane) {
    return (replay.steps()[plane] + steps - first_step % steps) / steps;
  };
  for (size_t first = 0, end = 0; first < replay.planes(); first = end) {
    while (end < replay.planes() && interval_of(end) == interval_of(first)) ++end;
    for (size_t plane = first; plane < end; ++plane) {
      sources[plane] = plane == first + 1 ? first : std::min(first + 1, end - 1);
      weights[plane] = end - first > 1 ? replay.weights()[plane] : 0;
    }
  }
  return saving_ns(replay, sources, weights, uneven_ns, kind);
}

// What a program saves that measures each rank's work in every step at such distances, whatever
// runs or stalls there, and deals it out by that.
double saving_from_first_ns(const Replay& replay, uint64_t steps, double uneven_ns) {
  const auto sources = mapped(replay.steps(), [&](uint64_t step) -> size_t {
    return std::ranges::lower_bound(replay.steps(), step - (step - replay.steps()[0]) % steps) -
           replay.steps().begin();
  });
  return saving_ns(replay, sources, replay.weights(), uneven_ns, Weights::kOneForEachRank);
}

// 5, 10, 20, 50 and so on, or such multiples of the regrids' period.
std::vector<Interval> play_intervals(const Replay& replay, const Regrids& regrids,
                                     double uneven_ns) {
  const Series& series = replay.series;
  const uint64_t unit = std::max<uint64_t>(regrids.period, 1);
  const uint64_t first_step =
      series.moments[regrids.moments.empty() ? 0 : regrids.moments[0]].steps.first;
  const uint64_t window = replay.trace.windows(series.moments.back().steps).front().steps.count;
  const uint64_t briefest = unit > 1            ? 1
                            : series.in_ticks() ? 2 * replay.blurred_reach() + 1
                                                : kStallSteps;
  std::vector<uint64_t> tried;
  for (uint64_t power = unit; 2 * power <= series.steps.count; power *= 10) {
    for (const uint64_t steps : {power, 2 * power, 5 * power}) {
      if (steps > std::max(window, briefest) && 2 * steps <= series.steps.count)
        tried.push_back(steps);
    }
  }
  return query::parallel_map(tried.size(), [&](size_t i) {
    return Interval{tried[i],
                    saving_ns(replay, first_step, tried[i], uneven_ns, Weights::kOneForEachRank)};
  });
}

// The mean imbalance rises with the interval, while the cost of each rebalance is spread over it.
std::vector<Interval> extrapolate_intervals(const Series& series, const Regrids& regrids) {
  const auto loss_ns = [&](double steps) {
    return series.saved_steps *
           (regrids.growth_ns * (steps - 1) / 2 + regrids.cost_ns.value_or(0) / steps);
  };
  const uint64_t now = regrids.period;
  std::set<uint64_t> tried = {now / kFurthest, now / 2, now, 2 * now, kFurthest * now};
  if (regrids.cost_ns)
    tried.insert(std::clamp<uint64_t>(
        std::llround(std::sqrt(2 * *regrids.cost_ns / regrids.growth_ns)), 1, kFurthest * now));
  tried.erase(0);
  return mapped(tried, [&](uint64_t of) { return Interval{of, loss_ns(now) - loss_ns(of)}; });
}

}  // namespace

Remedies price_remedies(const Replay& replay, const Regrids& regrids,
                        std::span<const Cause> causes) {
  const Saving all = replay.saving_of_all();
  Remedies remedies = {replay.series.steps, replay.series.saved_steps,
                       std::min(replay.uneven_ns(), replay.waited_ns())};
  const double least_ns = kLeastSaving * replay.series.recorded_ns;
  remedies.unsavable_ns = remedies.uneven_ns;
  if (remedies.uneven_ns < least_ns) return remedies;
  const Levels levels(replay);
  const auto any = [&](const auto& is) { return std::ranges::any_of(causes, is, &Cause::finding); };
  const bool moves =
      any([](const Finding& of) { return !of.path.empty() || of.kind == Finding::Kind::kDrift; });
  const Saving weights = levels.saving(Weights::kOneForEachRank);
  remedies.weights = weights;
  // A rank that gives up cells does not stall any less. In ticks, uneven work may be stalls.
  const auto may_stall = [&](const Finding& of) {
    return of.kind == Finding::Kind::kStalls ||
           (replay.series.in_ticks() && of.kind >= Finding::Kind::kLingering);
  };
  if (any(may_stall))
    remedies.weights = remedies.weights.holding(levels.saving(Weights::kOneForEachRank, true));
  // Nor need it do less of a chore that its peers do not have, such as writing the output.
  const auto is_chore = [](const Finding& of) {
    return of.kind == Finding::Kind::kPeriodicWork && of.claim &&
           of.claim->peers_ns < kLargeLoss * of.claim->ns;
  };
  if (any(is_chore))
    remedies.weights = levels.saving(Weights::kOneForEachRank, true).holding(remedies.weights);
  // Only single steps show every phase.
  if (replay.series.in_ticks() || replay.is_summed()) {
    const double share = share_left_by_phases(replay);
    if (2 * share < 1) remedies.weights = remedies.weights.holding({share * weights.ns});
  }
  // Ticks do not show whether the ranks with most work in all are waited for at once, or only at
  // the end.
  if (replay.series.in_ticks())
    remedies.weights.most_ns = std::max(
        remedies.weights.most_ns, std::min(levels.saving_at_the_end_ns(), replay.waited_ns()));
  // So few steps do not show what changes.
  remedies.unsavable_ns = 0;
  if (replay.planes() <= 2 * kStallSteps) return remedies;
  // A fall that costs nothing, or that leaves the same ranks heavy, is the load's own.
  const bool rebalances =
      regrids.growth_ns > 0 &&
      (regrids.column ||
       (replay.has_barriers() && any(&Finding::path_moves) &&
        regrids.cost_ns > kLargeLoss * replay.series.recorded_ns / replay.series.saved_steps));
  if (rebalances) remedies.rebalances = regrids;
  // Ranks that ran ahead wait there for delays that would have reached them anyway.
  if (rebalances && regrids.column && !replay.series.in_ticks()) {
    remedies.rebalances.cost_ns = replay.over_run([&](size_t plane) {
      const double ns = replay.load(plane, regrids.column).max_ns;
      return ns > 0 ? ns + least_slack_ns(replay.recorded, plane, replay.groups, replay.phases) : 0;
    }) / regrids.moments.size();
  }
  remedies.intervals = rebalances ? extrapolate_intervals(replay.series, remedies.rebalances)
                                  : play_intervals(replay, regrids, remedies.uneven_ns);
  double most_ns = 0;
  for (const Interval& interval : remedies.intervals)
    most_ns = std::max(most_ns, interval.saved_ns);
  double savable_ns =
      std::max({weights.ns, rebalances ? 0 : most_ns,
                regrids.growth_ns * (regrids.period - 1.0) / 2 * replay.series.saved_steps});
  savable_ns = std::max({savable_ns, levels.saving(Weights::kOneForEachPhase).ns,
                         saving_ns(replay, 0, 2, remedies.uneven_ns, Weights::kOneForEachPhase),
                         quickest_saving_ns(replay, remedies.uneven_ns)});
  remedies.unsavable_ns = std::max(
      std::min(all.least_ns, remedies.uneven_ns) - std::max(savable_ns, weights.most_ns), 0.0);
  // A window does not show how quickly load changes, nor loose ranks what each change cost. Of
  // theirs, only what was found to be noise is that quick.
  // What a slow link hides is not lost until that is mended.
  if (replay.is_summed() || replay.waits_set_pace()) remedies.unsavable_ns = 0;
  // Nor does a region that runs now and then show how its load moves in between.
  const auto moves_unseen = [&](const Finding& of) {
    return !of.path.empty() && replay.planes_with(of.column).size() < kNearlyAll * replay.planes();
  };
  if (!replay.has_barriers() || any(moves_unseen)) {
    const double noise_ns = sum_of(causes, [](const Cause& of) {
      return of.kind() == Finding::Kind::kNoise ? of.finding.lost_ns : 0;
    });
    remedies.unsavable_ns = std::min(remedies.unsavable_ns, noise_ns);
  }
  // Noise that lingers gives rebalancing a little, of a loss that it mostly cannot touch.
  const double left_ns = remedies.uneven_ns - weights.ns;
  const double needed_ns = moves
                               ? std::max(least_ns, left_ns / 4)
                               : std::max(kLargeLoss * replay.series.recorded_ns, left_ns * 2 / 3);
  const bool pays = rebalances ? 2 * most_ns >= least_ns : most_ns - weights.ns >= needed_ns;
  if (moves || pays) remedies.spot = levels.saving(Weights::kOneForEachRank, true);
  if (!pays) return remedies;
  for (const Interval& interval : remedies.intervals) {
    if (interval.saved_ns >= (remedies.rebalances.cost_ns ? 1 : kGoodEnough) * most_ns)
      remedies.advice = interval;
  }
  const double ns = remedies.advice.value().saved_ns;
  // A step whose work is unlike that of the next ones gives weights that do harm.
  const double unlucky_ns =
      rebalances ? ns : saving_from_first_ns(replay, remedies.advice->steps, remedies.uneven_ns);
  if (unlucky_ns < 0) {
    remedies.advice.reset();
    return remedies;
  }
  // In ticks, any rhythm of the program's own seems to gain from it.
  // And widened windows make a brief load last, and hide what changes inside them.
  const bool is_blurred =
      replay.is_summed() && !rebalances && (!moves || 2 * replay.hidden_ns() > ns);
  const bool doubted = (replay.series.in_ticks() && !moves && !rebalances) || is_blurred ||
                       any([&](const Finding& of) { return may_be_rhythm(replay, of); });
  // It is no surer than the saving of even work.
  const bool is_played = !replay.series.in_ticks() && !rebalances;
  const double sure_ns = is_played ? all.least_ns * std::min(ns / all.ns, 1.0) : ns;
  const double lucky_ns =
      std::max({kMostOfPlayed * ns, unlucky_ns, is_played ? all.moved_to(ns).most_ns : 0});
  remedies.advised = {
      std::min(ns, unlucky_ns / kLeastOfPlayed),
      doubted || sure_ns < kLeastFoot * ns ? 0
                                           : std::min({kLeastOfPlayed * ns, unlucky_ns, sure_ns}),
      std::clamp(replay.waited_ns(), ns, std::max(lucky_ns, doubted ? all.most_ns : 0))};
  return remedies;
}

}  // namespace laggard::analysis
