// Turns the slow transfers that were told from the waiting around them into causes.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/fit/course.h"

namespace laggard::analysis {

Causes find_slow_transfers(const Replay& replay) {
  Causes found;
  const std::vector<uint32_t> all = all_but({}, replay.sample.ranks());
  const double step_ns = replay.series.step_ns();
  for (const size_t wait : replay.phases.slack) {
    if (replay.phases.phase_of(wait) == replay.phase_count()) continue;
    const std::vector<double> totals_ns = replay.sample.over_run({&wait, 1}, all);
    const double usual_ns = typical(totals_ns);
    const auto ranks = filtered(all, [&](uint32_t of) { return 2 * totals_ns[of] > usual_ns; });
    if (ranks.empty()) continue;
    const std::vector<double> common = replay.by_plane(
        [&](size_t plane) { return median(replay.read(plane, wait, ranks)) / step_ns; });
    // Transfers that are slow now on one rank and now on another are stalls.
    if (2 * dot(common, replay.weights()) * step_ns < usual_ns) continue;
    const auto course_of = [&](const std::vector<double>& series) {
      const auto noise = white_noise(series.size(), std::max(jitter(series), kLeastSaving / 2));
      return fit_course(replay, series, noise, true).when;
    };
    When when = course_of(common);
    // Widened windows keep no single step of a wait, so a rhythm in it is that of the work.
    if (replay.is_summed() && when.shape == Shape::kPeriodic && when.period <= kMostCauses) {
      when = course_of(mapped(indexes(common.size()), [&](size_t i) {
        const size_t first = std::min<size_t>(i, common.size() - when.period);
        return mean(std::span(common).subspan(first, when.period));
      }));
    }
    const auto peers = std::ranges::find_if(
        replay.groups, [&](const Peers& of) { return std::ranges::includes(of.ranks, ranks); });
    if (when.members.empty() || peers == replay.groups.end()) continue;
    Cause& cause = found.emplace_back(
        new_cause(replay, {.ranks = ranks, .column = wait}, &*peers, {ranks, {}, {wait}}, when));
    cause.finding.excess_ns = when.level * step_ns;
    cause.finding.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
    cause.excess_ns = cause.finding.excess_ns * cause.finding.touched_steps;
    replay.measure(cause.removals[0],
                   [](size_t, size_t, std::span<float> ns) { std::ranges::fill(ns, 0.0F); });
  }
  return found;
}

}  // namespace laggard::analysis
