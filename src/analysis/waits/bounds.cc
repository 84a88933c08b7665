#include "analysis/waits/bounds.h"

#include <algorithm>

#include "analysis/sample/passed_delays.h"
#include "analysis/sample/replay.h"
#include "analysis/sample/ticks.h"
#include "analysis/waits/stays.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Ticks do not show whom ranks wait for, so they may meet as rarely as with this pull.
constexpr float kLoosePull = 0.05F;
// Decoding moves a saving by this share, and ticks, which cut the steps anywhere, by the second.
constexpr double kDoubtOfSteps = 0.03;
constexpr double kDoubtOfTicks = 0.1;
// No trace shows a pipeline's batches, nor how its work divides into forward and backward.
constexpr double kDoubtOfSchedule = 0.12;
// However badly a model fits, the ranks with most work are still waited for.
constexpr double kMostDoubt = 0.4;
// A model that misses the waits lacks something that may set the pace once a fix is made, so only
// this share of its saving is sure.
constexpr double kShareOfMisfit = 0.5;
// Hidden delays may mask a cause or belong to it. Beneath far larger ones, its saving is off by
// this share.
constexpr double kDoubtBeneathHidden = 0.35;
// Widened windows smear work and waits differently, so only this share of a misfit is the model's.
constexpr double kMisfitOfModel = 0.4;
// A slow transfer hides up to so many times the part of it that shows.
constexpr double kMostBeneath = 2;
// The recorded waiting follows the played if it changes by this share as much, and no more than the
// inverse.
constexpr double kLeastResponse = 0.75;
// It does not if it changes by less than this. Errors of decoding lower the share too.
constexpr double kNoResponse = 0.5;

// Whether one rank works through the whole run, and has more work than the rest. That sets the
// pace, and the others' full ticks only show where its delays have got to. Barriers between the
// ticks would keep those full, and so let no fix of that rank save anything.
bool is_paced_by_totals(const Replay& replay) {
  if (!replay.series.in_ticks() || !replay.sample.whole() || replay.groups.size() > 1) return false;
  const std::vector<uint32_t>& ranks = replay.groups[0].ranks;
  const std::vector<double> totals = replay.sample.over_run(replay.phases.pace_columns(), ranks);
  const double mean_ns = mean(totals);
  const double most_ns = std::ranges::max(totals);
  if (most_ns <= (1 - kLeastSaving) * replay.series.wall_ns ||
      most_ns - mean_ns <= kLeastExcess * replay.series.wall_ns)
    return false;
  const auto level = [&](size_t, size_t, std::span<float> ns) {
    for (size_t i = 0; i < ranks.size(); ++i)
      ns[ranks[i]] *= static_cast<float>(mean_ns / (totals[i] + 1));
  };
  const double saved_ns = replay.play_ns() - replay.play_ns(level);
  return 2 * saved_ns < most_ns - mean_ns;
}

// With barriers, the phases cannot take longer than the steps did. If they do, and the waits do not
// tell why, the pull makes up for it.
float fitted_pull(const Replay& replay, std::span<const double> slack_ns) {
  const Series& series = replay.series;
  const double transfer_ns = replay.over_run(
      [&](size_t plane) { return std::clamp(replay.unpaced_ns(plane), 0.0, slack_ns[plane]); });
  const auto time_ns = [&](float pull) {
    return replay.play_ns(replay.model().pulled(pull), replay.weights()) + transfer_ns;
  };
  if (series.source == WallSource::kSupposed || replay.waits_set_pace() ||
      replay.play_ns() + transfer_ns <= (1 + kLeastSaving) * series.wall_ns)
    return 1;
  // It may be anything from one down to next to none, so it is sought by ratios.
  float pull = 1;
  for (int halving = 0; halving < 8; ++halving) {
    const float factor = std::exp2(-std::ldexp(5.0F, -halving));
    if (time_ns(pull * factor) > series.wall_ns) pull *= factor;
  }
  return pull;
}

// Ticks of ranks that finish apart hold more work than the mean rank had time for.
bool ticks_end_apart(const Replay& replay) {
  return replay.play_ns() > (1 + kLeastExcess) * replay.series.recorded_ns;
}

std::vector<WaitModel> models_of_ticks(const Replay& replay) {
  const WaitModel& barriers = replay.model();
  if (barriers.pipeline()) return {barriers};
  if (is_paced_by_totals(replay) || find_passed_delays(replay))
    return {barriers.pulled(0), barriers.pulled(kLoosePull)};
  return {barriers, barriers.pulled(ticks_end_apart(replay) ? 0 : kLoosePull)};
}

// The mean rank's waiting in each plane, as the model plays it.
std::vector<double> played_waits_ns(const Replay& replay, const WaitModel& model) {
  const size_t ranks = replay.sample.ranks();
  const bool alone = model.has_barriers();
  std::vector<float> clocks(ranks);
  return mapped(indexes(replay.planes()), [&](size_t plane) {
    const std::span<const float> work = replay.all_sums(plane);
    if (alone) return model.play_alone(plane, work, ranks) - replay.load(plane, {}).mean_ns;
    const double before_ns = mean(clocks);
    const double ns = model.play(plane, work, clocks);
    return ns + mean(clocks) - before_ns - sum(work) / ranks;
  });
}

// By how much the recorded waiting changes from one step to the next for each nanosecond that the
// played one does: the least and the most that the steps allow. It is one if the model knows who
// sets the pace.
std::array<double, 2> response(const Replay& replay, const WaitModel& model) {
  const std::vector<double> played_ns = played_waits_ns(replay, model);
  const auto recorded_ns = [&](size_t plane) {
    const Moment& moment = replay.moment(plane);
    return (moment.recorded_ns - moment.work.mean_ns) / moment.steps.count;
  };
  const auto change_ns = [&](size_t plane) { return played_ns[plane] - played_ns[plane - 1]; };
  const double usual_ns = median(
      mapped(indexes(1, replay.planes()), [&](size_t of) { return std::abs(change_ns(of)); }));
  std::vector<double> ratios;
  for (const size_t plane : indexes(1, replay.planes())) {
    if (std::abs(change_ns(plane)) > usual_ns / 2)
      ratios.push_back((recorded_ns(plane) - recorded_ns(plane - 1)) / change_ns(plane));
  }
  if (ratios.size() < kFewestPlanes) return {0, INFINITY};
  const double doubt = 1 / std::sqrt(ratios.size());
  return {quantile(ratios, 0.5 - doubt), quantile(ratios, 0.5 + doubt)};
}

// A transfer holds the run up only as far as all ranks wait for it, the busiest too.
double most_transfers_ns(const Replay& replay) {
  const std::vector<uint32_t> ranks = ranks_of(replay.groups);
  // A delay passes on by one neighbour in each wait, so it may need this long to reach all ranks.
  const auto passing = static_cast<size_t>(
      ranks.size() / 2.0 / waits_a_tick(replay.trace, replay.moment(replay.planes() / 2)));
  const size_t span =
      replay.sample.whole()
          ? std::max(2 * reach_of_steps(replay.series, replay.weights()) + 3, passing)
          : replay.planes();
  const std::vector<size_t> work =
      filtered(replay.phases.pace_columns(), [&](size_t of) { return !is_wait(replay.trace, of); });
  const auto shares = query::parallel_map((replay.planes() - 1) / span + 1, [&](size_t i) {
    const auto own = indexes(i * span, std::min((i + 1) * span, replay.planes()));
    const double ns = sum_of(own, [&](size_t of) {
      return replay.moment(of).recorded_ns / replay.moment(of).steps.count + 1;
    });
    return std::max(1 - largest(replay.recorded.totals(i * span, work, ranks, span)) / ns, 0.0) *
           own.size() / replay.planes();
  });
  return sum(shares) * replay.series.recorded_ns;
}

// `left_ns` is the time that the model does not play.
void allow_for_hidden_transfers(const Replay& replay, double left_ns, Bounds& bounds) {
  // Waiting that is hidden in work, or not recorded, has no exact sum to hold the model against.
  const auto is_work = [&](size_t of) { return !is_wait(replay.trace, of); };
  if (replay.series.source == WallSource::kSupposed ||
      std::ranges::any_of(replay.phases.slack, is_work))
    return;
  if (replay.series.in_ticks() || left_ns < kLeastSaving * replay.series.recorded_ns) return;
  const auto [least, most] = response(replay, bounds.models[0]);
  if (most < kNoResponse) {
    bounds.safe_share = std::max(least, 0.0);
    bounds.unsafe_ns = kMostBeneath * left_ns;
    bounds.follows_work = false;
  } else if (least < kLeastResponse || most > 1 / kLeastResponse) {
    bounds.safe_share = 0;
    bounds.unsafe_ns = bounds.unplayed_ns;
  }
}

}  // namespace

Saving Bounds::widened(const Saving& played) const {
  const double own_doubt =
      std::max(doubt, kDoubtBeneathHidden * hidden_ns / (hidden_ns + played.ns + 1));
  const double least_ns = (1 - own_doubt) * played.least_ns * (misses_waits ? kShareOfMisfit : 1);
  const double most_ns = played.most_ns / (1 - own_doubt);
  return {played.ns,
          std::min(std::max(safe_share * least_ns, least_ns - unsafe_ns),
                   std::max(least_ns / 2, least_ns - misplaced_ns)),
          most_ns + std::min(most_ns, misplaced_ns) / 2};
}

Bounds find_bounds(const Replay& replay, const Waits& waits) {
  const Series& series = replay.series;
  const std::vector<double> slack_ns = replay.by_plane([&](size_t plane) {
    return least_slack_ns(replay.recorded, plane, replay.groups, replay.phases);
  });
  Bounds bounds = {series.in_ticks() ? models_of_ticks(replay) : waits.models};
  if (const float pull =
          !series.in_ticks() && !waits.are_reproduced && replay.model().has_barriers()
              ? fitted_pull(replay, slack_ns)
              : 1;
      pull < 1)
    bounds.models = {replay.model().pulled(pull), replay.model().pulled(pull / 2)};

  if (auto staying = with_stays(replay, bounds.models[0], waits))
    bounds.models.push_back(std::move(*staying));

  const WaitModel& model = bounds.models[0];
  const std::vector<uint32_t> ranks = ranks_of(replay.groups);
  const double played_ns = replay.play_ns(model, replay.weights());
  bounds.reproduces_waits = waits.are_reproduced;
  bounds.misses_waits = waits.are_missed;
  bounds.has_barriers = model.has_barriers();
  bounds.horizon =
      series.in_ticks()
          ? 1
          : replay.planes() / std::max(model.count_meetings(replay.planes(), ranks), 1.0);
  const bool apart = !bounds.has_barriers && (!model.met.empty() || model.pull == 0);
  // Ranks that end a part of the run early do their waiting in the next.
  bounds.waited_ns = std::max(series.wall_ns, apart ? played_ns : 0);
  for (const size_t column : replay.phases.pace_columns()) {
    if (!is_wait(replay.trace, column))
      bounds.waited_ns = std::max(bounds.waited_ns - series.regions[column].mean_ns, 0.0);
  }
  const double steady_ns =
      series.in_ticks() ? 0 : quantile(slack_ns, kRestQuantile) * replay.counted_steps();
  // Where ranks end apart, the last may be held up by transfers that the mean rank does not have.
  const std::vector<size_t> columns = mapped(indexes(replay.sample.columns()), std::identity());
  const double longest_ns =
      apart ? (1 - kLeastSaving) * std::ranges::max(replay.recorded.over_run(columns, ranks)) : 0;
  const double left_ns = std::max(series.recorded_ns, longest_ns) - played_ns;
  bounds.unplayed_ns = std::max(left_ns - steady_ns, 0.0);
  if (series.in_ticks() || replay.is_summed()) bounds.hidden_ns = std::max(left_ns, 0.0);
  const auto over_run = [&](double ns) {
    return ns * replay.counted_steps() * (replay.is_summed() ? kMisfitOfModel : 1);
  };
  const double off_ns = series.in_ticks() ? bounds.unplayed_ns / 2 : over_run(waits.misfit_ns);
  const double least_doubt = model.pipeline()    ? kDoubtOfSchedule
                             : series.in_ticks() ? kDoubtOfTicks
                                                 : kDoubtOfSteps;
  bounds.doubt = std::min(least_doubt + off_ns / (bounds.waited_ns + 1), kMostDoubt);
  bounds.misplaced_ns = series.in_ticks() ? off_ns : over_run(waits.misplaced_ns);
  allow_for_hidden_transfers(replay, left_ns, bounds);
  // If more is played than was recorded, some ranks end later, and transfers may be why.
  if (series.in_ticks()) {
    bounds.transfers_ns = ticks_end_apart(replay)
                              ? bounds.waited_ns
                              : std::max(most_transfers_ns(replay) - left_ns, 0.0);
  }

  return bounds;
}

}  // namespace laggard::analysis
