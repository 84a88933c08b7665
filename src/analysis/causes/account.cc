#include "analysis/causes/account.h"

#include <algorithm>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

constexpr std::array kFigures = {
    &Account::work_ns,           &Account::imbalance_ns, &Account::turns_ns,
    &Account::communication_ns,  &Account::held_ns,      &Account::untimed_ns,
    &Account::finished_ns,       &Account::doubtful_ns,  &Account::unlisted_ns,
    &Account::harmless_ns,       &Account::hidden_ns,    &Account::hung_ns,
    &Account::uneven_ns,         &Account::dead_ns,      &Account::undecided_ns,
    &Account::stopped_at_work_ns};

// By how much the rank that recorded least of a step was longer outside any region than the mean.
double untimed_lead_ns(const Replay& replay, size_t plane) {
  if (!replay.has_untimed_code()) return 0;
  const std::vector<size_t> columns = mapped(indexes(replay.sample.columns()), std::identity());
  const std::vector<float> sums =
      replay.recorded.totals(plane, columns, flattened(mapped(replay.groups, &Peers::ranks)));
  return mean(sums) - std::ranges::min(sums);
}

// No call can have been quicker than its shortest, so this much was transfer at the least.
double least_transfer_ns(const query::Trace& trace, const Series& series) {
  double ns = 0;
  for (const size_t index : blocks_of(trace, series)) {
    const query::Block& block = trace.block(index);
    const double selected =
        static_cast<double>(block.steps().within(series.steps).count) / block.steps().count;
    for (size_t region = 0; region < block.calls.size(); ++region) {
      if (!is_wait(trace, block.columns[region])) continue;
      ns += selected * block.calls[region].fewest * block.calls[region].shortest_ns;
    }
  }
  return ns;
}

// The mean rank's own, which the replay plays as if they were work.
double slow_transfers_ns(const Replay& replay) {
  const std::vector<size_t> waits =
      filtered(replay.phases.pace_columns(), [&](size_t of) { return is_wait(replay.trace, of); });
  return waits.empty() ? 0 : mean(replay.sample.over_run(waits, ranks_of(replay.groups)));
}

}  // namespace

// The waiting that the phases explain, or that neither a wait's quickest rank nor untimed code had.
double least_turns_ns(const Replay& replay, size_t plane) {
  const std::vector<uint32_t> ranks = all_but({}, replay.sample.ranks());
  const Moment& moment = replay.moment(plane);
  const double waited_ns = (moment.recorded_ns - moment.work.max_ns) / moment.steps.count;
  double most_transfer_ns = least_slack_ns(replay.recorded, plane, replay.groups, replay.phases);
  for (const size_t column : replay.phases.pace_columns())
    most_transfer_ns +=
        is_wait(replay.trace, column) ? largest(replay.sample.line(plane, column)) : 0;
  const double between_phases_ns =
      replay.paced_ns(plane) - largest(replay.read(plane, std::nullopt, ranks));
  const double unexplained_ns = waited_ns - most_transfer_ns - untimed_lead_ns(replay, plane);
  return std::clamp(std::max(between_phases_ns, unexplained_ns), 0.0, std::max(waited_ns, 0.0));
}

Account& Account::operator+=(const Account& other) {
  for (double Account::*part : kFigures) this->*part += other.*part;
  return *this;
}

Account& Account::operator*=(double factor) {
  for (double Account::*part : kFigures) this->*part *= factor;
  return *this;
}

Account take_account(const query::Trace& trace, const Series& series, size_t ranks) {
  // The series' means are over the ranks that still ran, and the account's over all.
  const auto over_all = [&](const auto& figure) {
    return sum_of(series.moments, [&](const Moment& of) {
      return figure(of) * (static_cast<double>(of.running_ranks) / ranks);
    });
  };
  // The ranks' sums may pass the clock a little, and then the last parts give way.
  double left_ns = series.wall_ns;
  const auto take = [&](double ns) {
    ns = std::clamp(ns, 0.0, left_ns);
    left_ns -= ns;
    return ns;
  };
  const double work_ns = over_all([](const Moment& of) { return of.work.mean_ns; });
  double undecided_ns = 0;
  for (const size_t column : trace.columns_of_kind(RegionKind::kWait)) {
    if (!trace.regions()[column].is_undecided()) continue;
    for (const size_t i : indexes(series.moments.size()))
      undecided_ns += series.load_of(i, column).mean_ns * series.moments[i].running_ranks / ranks;
  }
  const double waited_ns =
      over_all([](const Moment& of) { return of.recorded_ns; }) - work_ns - undecided_ns;
  Account account = {.work_ns = take(work_ns), .undecided_ns = take(undecided_ns)};
  account.finished_ns = take(sum_of(series.moments, [&](const Moment& of) {
    return of.wall_ns * (1 - static_cast<double>(of.running_ranks) / ranks);
  }));
  account.imbalance_ns = take(over_all([](const Moment& of) { return of.work.imbalance_ns(); }));
  account.communication_ns = take(waited_ns - account.imbalance_ns);
  // Without a clock, a run passes the mean rank's sum only because some rank's is longer.
  (series.source == WallSource::kClock ? account.untimed_ns : account.finished_ns) += left_ns;
  account.doubtful_ns = std::max(account.communication_ns - least_transfer_ns(trace, series), 0.0);
  for (const Moment& moment : series.moments)
    account.unlisted_ns += moment.steps.count > 1 ? moment.recorded_ns - moment.work.max_ns : 0;
  account.unlisted_ns = std::clamp(account.unlisted_ns, 0.0, account.communication_ns);
  return account;
}

Account take_account(const Replay& replay) {
  Account account = take_account(replay.trace, replay.series, replay.rank_count());
  // Delays that overlap cost less than their sum, and those of several phases more.
  const double beyond_ns = replay.play_ns() - replay.series.work.mean_ns - account.imbalance_ns;
  const double overlap_ns =
      replay.has_barriers() ? 0 : std::clamp(-beyond_ns, 0.0, account.imbalance_ns);
  account.imbalance_ns -= overlap_ns;
  account.communication_ns += overlap_ns;
  account.doubtful_ns += overlap_ns;
  const Saving all = replay.saving_of_all();
  account.uneven_ns = std::min(all.ns, replay.waited_ns());
  // Only what even work is sure to save was a cost for certain.
  if (all.least_ns < kNotablyLess * account.imbalance_ns)
    account.harmless_ns = account.imbalance_ns - all.least_ns;
  const auto turns_ns = [&](size_t plane) { return least_turns_ns(replay, plane); };
  account.turns_ns = std::clamp(
      replay.has_barriers() ? replay.over_run(turns_ns) : beyond_ns - slow_transfers_ns(replay),
      0.0, account.doubtful_ns);
  account.communication_ns -= account.turns_ns;
  account.doubtful_ns -= account.turns_ns;
  // A tick that holds the filling or the draining of a pipeline shows it as imbalance. So does a
  // heavy stage, which works while the others fill and drain.
  if (const std::optional<Pipeline> pipeline = replay.model().pipeline()) {
    const double share = (pipeline->stages - 1.0) / pipeline->batches;
    book({.turns_ns = std::max(share * replay.series.work.mean_ns - account.turns_ns, 0.0)},
         account);
    // What passes the slowest rank's share is waiting for a link or for another pipeline.
    const double other_ns = std::max(account.turns_ns - share * replay.series.work.max_ns, 0.0);
    account.turns_ns -= other_ns;
    account.communication_ns += other_ns;
    account.doubtful_ns += other_ns;
  }
  // Teams that never wait for the slowest are done earlier, and the clock goes on without them.
  if (replay.may_end_apart() && !replay.series.in_ticks()) {
    const double ahead_ns = std::clamp(beyond_ns - account.turns_ns - account.communication_ns, 0.0,
                                       account.untimed_ns);
    account.untimed_ns -= ahead_ns;
    account.finished_ns += ahead_ns;
  }
  const double hiding_ns = sum_of(replay.phases.slack, [&](size_t of) {
    return is_wait(replay.trace, of) ? 0 : replay.series.regions[of].mean_ns;
  });
  account.hidden_ns = std::clamp(all.most_ns - account.imbalance_ns - account.turns_ns, 0.0,
                                 std::min(hiding_ns, account.work_ns));
  return account;
}

void book(const Cause& cause, Account& account) {
  const double ns = std::min(cause.turns_ns, account.imbalance_ns);
  account.imbalance_ns -= ns;
  account.turns_ns += ns;
  account.harmless_ns = std::min(account.harmless_ns, account.imbalance_ns);

  const double turns_ns = std::min(cause.held_as_turns_ns, account.turns_ns);
  const double rest_ns = std::min(cause.held_ns - turns_ns, account.communication_ns);
  account.turns_ns -= turns_ns;
  account.communication_ns -= rest_ns;
  account.doubtful_ns = std::max(account.doubtful_ns - rest_ns, 0.0);
  const double stopped_ns = std::min(cause.held_as_imbalance_ns, account.imbalance_ns);
  account.imbalance_ns -= stopped_ns;
  const double at_work_ns = std::min(cause.held_as_work_ns, account.work_ns);
  account.work_ns -= at_work_ns;
  account.stopped_at_work_ns += at_work_ns;
  account.held_ns += turns_ns + rest_ns + stopped_ns + at_work_ns;
}

}  // namespace laggard::analysis
