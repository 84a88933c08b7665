// Finds times at which all ranks were slower. No rank stands out then, so the yardstick is the rest
// of the run.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/fit/course.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

// Only steps that are as a rule within this share of each other have a usual length.
constexpr double kRegular = 0.25;
// More long steps than this are part of what the program does, as output is.
constexpr size_t kMostLongSteps = 2;
// A run that is slower for more than this share at its start has become quicker, which is no loss.
constexpr double kLongestStart = 0.25;

double step_ns(const Replay& replay, size_t plane) {
  return replay.moment(plane).recorded_ns / replay.moment(plane).steps.count;
}

// What nearly all ranks of the slowest group work at least.
double level_ns(const Replay& replay, size_t plane) {
  double ns = 0;
  for (const Peers& peers : replay.groups)
    ns = std::max(ns, replay.yardstick_ns(plane, std::nullopt, peers));
  return ns;
}

// What every rank waits, with no slower rank to account for it.
double common_wait_ns(const Replay& replay, size_t plane) {
  // A group that is seen alone may be waiting for another.
  if (replay.rank_count() < replay.sample.ranks()) return 0;
  return std::clamp(replay.unpaced_ns(plane), 0.0,
                    least_slack_ns(replay.sample, plane, replay.groups, replay.phases));
}

// Whether even the quicker ranks of each large group had a part in what makes a step longer than a
// usual one.
bool is_long_for_all(const Replay& replay, size_t plane, size_t usual) {
  return std::ranges::all_of(replay.groups, [&](const Peers& peers) {
    const auto common_ns = [&](size_t of) {
      return replay.yardstick_ns(of, std::nullopt, peers) + common_wait_ns(replay, of);
    };
    return peers.ranks.size() < kLargeLoss * replay.rank_count() ||
           common_ns(plane) - common_ns(usual) >=
               kLargeLoss * (step_ns(replay, plane) - step_ns(replay, usual));
  });
}

bool is_known(std::span<const Cause> known, uint32_t plane) {
  return std::ranges::any_of(known, [&](const Cause& cause) {
    return std::ranges::binary_search(cause.removals[0].planes, plane);
  });
}

// Where all ranks took longer in the planes `slow` than in the planes `usual`.
std::optional<size_t> risen_column(const Replay& replay, bool in_waits,
                                   std::span<const uint32_t> slow,
                                   std::span<const uint32_t> usual) {
  std::vector<double> rise(replay.sample.columns());
  const auto level = [&](size_t column, std::span<const uint32_t> planes) {
    std::vector<double> levels;
    for (const size_t plane : thinned(planes, kFewestPlanes)) {
      double& ns = levels.emplace_back();
      for (const Peers& peers : replay.groups)
        ns = std::max(ns, middle(replay.read(plane, column, peers.few)));
    }
    return middle(levels);
  };
  for (const size_t column : in_waits ? replay.phases.slack : replay.phases.pace_columns())
    rise[column] = level(column, slow) - level(column, usual);
  return main_column(rise);
}

std::optional<Finding> find_slowdown(const Replay& replay, std::span<const Cause> known,
                                     bool in_waits) {
  const double mean_step_ns = replay.series.recorded_ns / replay.series.saved_steps;
  std::vector<double> raised = replay.by_plane([&](size_t plane) {
    return (in_waits ? common_wait_ns(replay, plane) : level_ns(replay, plane)) / mean_step_ns;
  });
  const double noise = jitter(raised);
  const double lowest = quantile(raised, kRestQuantile);
  for (uint32_t plane = 0; plane < raised.size(); ++plane)
    raised[plane] = is_known(known, plane) ? 0 : raised[plane] - lowest;
  raised = despiked(raised, kStallSteps);
  const When when = fit_course(replay, raised,
                               white_noise(raised.size(), std::max(noise, kLeastSaving / 2)), false)
                        .when;
  const std::vector<uint32_t>& slow = when.members;
  std::vector<uint32_t> usual = all_but(slow, raised.size());
  // A few quick steps are a set-up, and no yardstick.
  const bool is_spell = when.shape == Shape::kSpell &&
                        usual.size() >= kRestQuantile * raised.size() &&
                        (slow.front() > 0 || slow.size() <= kLongestStart * raised.size());
  if ((!is_spell && when.shape != Shape::kDrift) ||
      when.level < std::max(2 * kLeastExcess, kDeviationsApart * noise))
    return std::nullopt;
  if (usual.empty()) usual = {0};
  const double rest = middle(pick(raised, usual));
  Finding finding = {.kind = Finding::Kind::kSlowdown, .excess_ns = when.level * mean_step_ns};
  finding.work_ns =
      middle(pick(replay.by_plane([&](size_t plane) { return step_ns(replay, plane); }), usual));
  replay.date(when, finding);
  for (const size_t plane : slow)
    finding.lost_ns += replay.weights()[plane] * (raised[plane] - rest) * mean_step_ns;
  finding.column = risen_column(replay, in_waits, std::span(slow).subspan(slow.size() / 2), usual);
  if (replay.series.in_ticks()) {
    // A tick cannot grow. What is lost is the share of the usual work that was not done.
    finding.lost_ns = std::min(finding.lost_ns / std::max(1 - lowest - rest, kLargeLoss),
                               finding.work_ns * finding.touched_steps);
  }
  return finding.lost_ns < kLeastExcess * replay.series.recorded_ns ? std::nullopt
                                                                    : std::optional(finding);
}

// Long steps that are part of what the program does stay in the replay, since ranks may differ in
// them too. What all ranks pay there is one finding. Each has a usual plane beside it.
std::vector<Finding> recurring_cost(const Replay& replay,
                                    std::span<const std::pair<uint32_t, uint32_t>> steps) {
  Finding finding = {.kind = Finding::Kind::kSlowdown};
  std::vector<uint32_t> planes;
  std::vector<uint32_t> usual;
  double waited_ns = 0;
  for (const auto& [plane, other] : steps) {
    const double weight = replay.weights()[planes.emplace_back(plane)];
    waited_ns += weight * (common_wait_ns(replay, plane) -
                           common_wait_ns(replay, usual.emplace_back(other)));
    finding.lost_ns += weight * (level_ns(replay, plane) - level_ns(replay, other));
  }
  // Waiting that comes with more work may be ranks taking turns in it.
  const bool in_waits = finding.lost_ns < kLeastSaving * waited_ns;
  if (in_waits) finding.lost_ns = waited_ns;
  if (2 * finding.lost_ns < kLargeLoss * replay.series.recorded_ns) return {};
  replay.date(replay.pattern_of(planes), finding);
  finding.excess_ns = finding.lost_ns / finding.touched_steps;
  finding.work_ns = step_ns(replay, usual[usual.size() / 2]);
  finding.column = risen_column(replay, in_waits, planes, usual);
  return {finding};
}

}  // namespace

std::vector<Finding> take_long_steps(Replay& replay, std::span<const Cause> known) {
  const std::vector<double> steps =
      replay.by_plane([&](size_t plane) { return step_ns(replay, plane); });
  if (steps.size() <= 2 * kStallSteps + 1 || jitter(steps) > kRegular * median(steps)) return {};
  const std::vector<double> usual = despiked(steps, kStallSteps);
  std::vector<std::pair<uint32_t, uint32_t>> found;  // Each with a usual plane nearby.
  double count = 0;
  for (uint32_t plane = 0; plane < steps.size(); ++plane) {
    if (steps[plane] < 2 * usual[plane] || is_known(known, plane)) continue;
    const auto from = steps.begin() + (plane - std::min<size_t>(plane, 2 * kStallSteps));
    const uint32_t other = std::find(from, steps.end(), usual[plane]) - steps.begin();
    if (!is_long_for_all(replay, plane, other)) continue;
    found.emplace_back(plane, other);
    count += replay.weights()[plane] / replay.moment(plane).steps.count;
  }
  if (count > kMostLongSteps) return recurring_cost(replay, found);
  std::vector<Finding> findings;
  for (const auto& [plane, other] : found) {
    Finding finding = {.kind = Finding::Kind::kSlowdown,
                       .excess_ns = steps[plane] - usual[plane],
                       .work_ns = usual[plane]};
    replay.date({Shape::kSpell, {plane}}, finding);
    finding.lost_ns = finding.excess_ns * finding.touched_steps;
    if (finding.lost_ns < kLeastSaving * replay.series.recorded_ns) continue;
    const bool waited =
        2 * (common_wait_ns(replay, plane) - common_wait_ns(replay, other)) > finding.excess_ns;
    finding.column = risen_column(replay, waited, {&plane, 1}, {&other, 1});
    replay.set_aside(plane, other);
    findings.push_back(std::move(finding));
  }
  return findings;
}

std::vector<Finding> find_slowdowns(const Replay& replay, std::span<const Cause> known) {
  const Series& series = replay.series;
  std::vector<Finding> findings;
  // Steps cannot be compared with ticks, and more work in a tick is no slowdown.
  if (replay.planes() <= 2 * kStallSteps + 1 || series.moments[0].by_clock != series.in_ticks())
    return findings;
  for (const bool in_waits : {false, true}) {
    if (auto found =
            in_waits || !series.in_ticks() ? find_slowdown(replay, known, in_waits) : std::nullopt)
      findings.push_back(std::move(*found));
  }
  return findings;
}

// A region that runs now and then may bring waiting that no rank's work accounts for.
std::optional<Finding> find_turns(const Replay& replay, const Regrids& regrids) {
  for (const size_t column : replay.phases.pace_columns()) {
    const std::vector<uint32_t> runs = replay.planes_with(column);
    if (runs.empty() || 2 * runs.size() > replay.planes() || replay.series.in_ticks() ||
        column == regrids.column)
      continue;
    const double usual_ns = median(pick(replay.unpaced_ns(), all_but(runs, replay.planes())));
    Finding finding = {.kind = Finding::Kind::kTurns, .column = column};
    for (const size_t plane : runs)
      finding.lost_ns += replay.weights()[plane] * (replay.unpaced_ns(plane) - usual_ns);
    // Any other amount may be communication, or ranks that ran ahead and now meet again.
    const double own_ns = replay.series.regions[column].mean_ns;
    const double turns_ns = own_ns * (replay.rank_count() - 1);
    if (finding.lost_ns < kLeastExcess * replay.series.recorded_ns ||
        std::abs(finding.lost_ns - turns_ns) > kLargeLoss * turns_ns)
      continue;
    replay.date({Shape::kScattered, runs}, finding);
    finding.excess_ns = finding.lost_ns / finding.touched_steps;
    finding.work_ns = own_ns / finding.touched_steps;
    return finding;
  }
  return std::nullopt;
}

}  // namespace laggard::analysis
