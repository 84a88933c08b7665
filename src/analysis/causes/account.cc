#include "analysis/causes/account.h"

#include <algorithm>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// No call can have been quicker than its shortest, so this much was transfer at the least.
double least_transfer_ns(const query::Trace& trace, const Series& series) {
  double ns = 0;
  const Range<size_t> blocks = trace.blocks(series.steps);
  for (size_t index = blocks.first; index < blocks.end(); ++index) {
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

}  // namespace

// The waiting that the phases explain, or that no wait's quickest rank had.
double least_turns_ns(const Replay& replay, size_t plane) {
  const std::vector<uint32_t> ranks = all_but({}, replay.sample.ranks());
  const Moment& moment = replay.moment(plane);
  const double waited_ns = (moment.recorded_ns - moment.work.max_ns) / moment.steps.count;
  double most_transfer_ns = least_slack_ns(replay.sample, plane, replay.groups, replay.phases);
  for (const std::vector<size_t>& phase : replay.phases.columns) {
    for (const size_t column : phase) {
      if (is_wait(replay.trace, column))
        most_transfer_ns += largest(replay.sample.line(plane, column));
    }
  }
  const double between_phases_ns =
      replay.paced_ns(plane) - largest(replay.read(plane, std::nullopt, ranks));
  return std::clamp(std::max(between_phases_ns, waited_ns - most_transfer_ns), 0.0, waited_ns);
}

Account take_account(const Replay& replay) {
  const Series& series = replay.series;
  const double waited_ns = std::max(series.recorded_ns - series.work.max_ns, 0.0);
  const double transfer_ns = std::min(least_transfer_ns(replay.trace, series), waited_ns);
  const double turns_ns =
      std::min(replay.over_run([&](size_t plane) { return least_turns_ns(replay, plane); }),
               waited_ns - transfer_ns);
  return {.work_ns = series.work.mean_ns,
          .imbalance_ns = series.work.imbalance_ns(),
          .turns_ns = turns_ns,
          .communication_ns = waited_ns - turns_ns,
          .untimed_ns = std::max(series.wall_ns - series.recorded_ns, 0.0),
          .doubtful_ns = waited_ns - turns_ns - transfer_ns};
}

void book_held(const Cause& cause, Account& account) {
  const double turns_ns = std::min(cause.held_as_turns_ns, account.turns_ns);
  const double rest_ns = std::min(cause.held_ns - turns_ns, account.communication_ns);
  account.turns_ns -= turns_ns;
  account.communication_ns -= rest_ns;
  account.doubtful_ns = std::max(account.doubtful_ns - rest_ns, 0.0);
  account.held_ns += turns_ns + rest_ns;
}

}  // namespace laggard::analysis
