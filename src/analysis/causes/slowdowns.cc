// Finds times at which all ranks were slower. No rank stands out then, so the yardstick is the rest
// of the run.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

// Only steps that are as a rule within this share of each other have a usual length.
constexpr double kRegular = 0.25;
constexpr size_t kLeastPlanes = 8;
// A long step takes this many times the usual, and this share of its excess is common to all ranks.
constexpr double kLongStep = 2;
constexpr double kCommonShare = 0.2;
// Less will do if it is so many times their own usual time.
constexpr double kFarLonger = 4;
constexpr double kCommonShareIfFar = 0.07;
constexpr double kLargeGroup = 0.3;  // As a share of the largest.
// More long steps than this are part of what the program does, as output is.
constexpr size_t kMostLongSteps = 2;
// A slowdown adds this share of a step, and this many deviations.
constexpr double kLeastSlowdown = 0.08;
constexpr double kLeastDeviations = 5;
// A run that is slower for more than this share at its start has become quicker, which is no loss.
constexpr double kLongestStart = 0.25;
// All ranks are slower if those at this quantile are.
constexpr double kMostRanks = 0.35;
constexpr double kRestQuantile = 0.1;
// A region is part of what some ticks do if it runs in this share of them.
constexpr double kLeastShareRunning = 0.1;
constexpr size_t kReachOfSpikes = 2;

double step_ns(const Replay& replay, size_t plane) {
  return replay.moment(plane).recorded_ns / replay.moment(plane).steps.count;
}

// What most ranks of the slowest group work at least.
double level_ns(const Replay& replay, size_t plane) {
  double ns = 0;
  for (const Peers& peers : replay.groups)
    ns = std::max<double>(ns, quantile(replay.read(plane, std::nullopt, peers.few), kMostRanks));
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
  const double longer_ns = step_ns(replay, plane) - step_ns(replay, usual);
  size_t most_ranks = 0;
  for (const Peers& peers : replay.groups) most_ranks = std::max(most_ranks, peers.ranks.size());
  return std::ranges::all_of(replay.groups, [&](const Peers& peers) {
    const auto common_ns = [&](size_t of) {
      return replay.yardstick_ns(of, std::nullopt, peers) + common_wait_ns(replay, of);
    };
    const double share =
        common_ns(plane) > kFarLonger * common_ns(usual) ? kCommonShareIfFar : kCommonShare;
    return peers.ranks.size() < kLargeGroup * most_ranks ||
           common_ns(plane) - common_ns(usual) >= share * longer_ns;
  });
}

bool is_known(std::span<const Cause> known, uint32_t plane) {
  return std::ranges::any_of(known, [&](const Cause& cause) {
    return std::ranges::binary_search(cause.removals[0].planes, plane);
  });
}

// Where all ranks took longer in the planes `slow` than in the planes `usual`.
std::optional<size_t> risen_column(const Replay& replay, std::span<const size_t> columns,
                                   std::span<const uint32_t> slow,
                                   std::span<const uint32_t> usual) {
  std::vector<double> rise(replay.sample.columns());
  const auto level = [&](size_t column, std::span<const uint32_t> planes) {
    std::vector<double> levels;
    for (const size_t plane : thinned(planes, kLeastPlanes * 2)) {
      double& ns = levels.emplace_back();
      for (const Peers& peers : replay.groups)
        ns = std::max(ns, middle(replay.read(plane, column, peers.few)));
    }
    return middle(levels);
  };
  for (const size_t column : columns) rise[column] = level(column, slow) - level(column, usual);
  return main_column(rise);
}

// Ticks without the region are another part of the program, such as its start, and no yardstick.
bool runs_in(const Replay& replay, size_t column, std::span<const uint32_t> planes) {
  const auto count = std::ranges::count_if(planes, [&](uint32_t plane) {
    return replay.series.load_of(replay.sample.moment_of(plane), column).max_ns > 0;
  });
  return count > kLeastShareRunning * planes.size();
}

std::optional<Finding> find_slowdown(const Replay& replay, const std::vector<double>& series,
                                     std::span<const size_t> columns) {
  std::vector<double> raised = despiked(series, kReachOfSpikes);
  const double noise = jitter(series);
  const double lowest =
      std::min(quantile(raised, kRestQuantile), std::ranges::min(raised) + 2 * noise);
  for (double& ns : raised) ns -= lowest;
  const std::optional<When> when = find_when(raised, replay.weights(), replay.steps());
  if (!when || (when->shape != Shape::kSpell && when->shape != Shape::kDrift)) return std::nullopt;
  const std::vector<uint32_t>& slow = when->members;
  if (when->shape == Shape::kSpell && slow.front() == 0 &&
      slow.size() > kLongestStart * raised.size())
    return std::nullopt;

  std::vector<uint32_t> usual = all_but(slow, raised.size());
  // A few quick steps are a set-up, and no yardstick.
  if (when->shape == Shape::kSpell && usual.size() < kRestQuantile * raised.size())
    return std::nullopt;
  if (usual.size() < kLeastPlanes / 2) usual = all_but({}, kLeastPlanes / 2);
  const double rest_ns = middle(pick(raised, usual));
  Finding finding = {.kind = Finding::Kind::kSlowdown, .excess_ns = when->level - rest_ns};
  std::vector<double> steps;
  steps.reserve(usual.size());
  for (const size_t plane : usual) steps.push_back(step_ns(replay, plane));
  finding.work_ns = middle(steps);
  if (finding.excess_ns < std::max(kLeastSlowdown * finding.work_ns, kLeastDeviations * noise))
    return std::nullopt;
  replay.date(*when, finding);
  for (const size_t plane : slow)
    finding.lost_ns += replay.weights()[plane] * (raised[plane] - rest_ns);
  finding.column = risen_column(replay, columns, std::span(slow).subspan(slow.size() / 2), usual);
  if (replay.moment(slow.front()).by_clock) {
    if (finding.column && !runs_in(replay, *finding.column, usual)) return std::nullopt;
    // A tick cannot grow. What is lost is the share of the usual work that was not done.
    finding.lost_ns /= std::max(1 - (lowest + rest_ns) / finding.work_ns, kLeastSlowdown);
    finding.lost_ns = std::min(finding.lost_ns, finding.work_ns * finding.touched_steps);
  }
  if (finding.lost_ns < kLeastExcess * replay.series.recorded_ns) return std::nullopt;
  return finding;
}

}  // namespace

std::vector<Finding> take_long_steps(Replay& replay, std::span<const Cause> known) {
  const std::vector<double> steps =
      replay.by_plane([&](size_t plane) { return step_ns(replay, plane); });
  if (steps.size() < kLeastPlanes) return {};
  std::vector<double> changes;
  for (size_t i = 1; i < steps.size(); ++i) changes.push_back(std::abs(steps[i] - steps[i - 1]));
  if (median(changes) > kRegular * median(steps)) return {};
  const std::vector<double> usual = despiked(steps, kReachOfSpikes);
  std::vector<std::pair<uint32_t, uint32_t>> found;  // Each with a usual plane nearby.
  for (uint32_t plane = 0; plane < steps.size(); ++plane) {
    if (steps[plane] < kLongStep * usual[plane] || is_known(known, plane)) continue;
    const auto from = steps.begin() + (plane - std::min<size_t>(plane, 2 * kReachOfSpikes));
    const uint32_t other = std::find(from, steps.end(), usual[plane]) - steps.begin();
    if (!is_long_for_all(replay, plane, other)) continue;
    found.emplace_back(plane, other);
    if (found.size() > kMostLongSteps ||
        replay.weights()[plane] > kMostLongSteps * replay.moment(plane).steps.count)
      return {};
  }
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
    finding.column =
        risen_column(replay, waited ? replay.phases.slack : replay.phases.pace_columns(),
                     {&plane, 1}, {&other, 1});
    replay.set_aside(plane, other);
    findings.push_back(std::move(finding));
  }
  return findings;
}

// A region that runs now and then may bring waiting that no rank's work accounts for.
std::optional<Finding> find_turns(const Replay& replay, const Regrids& regrids) {
  std::optional<Finding> best;
  for (const size_t column : replay.phases.pace_columns()) {
    std::vector<uint32_t> runs = replay.all_planes();
    const auto load = [&](size_t plane) {
      return replay.series.load_of(replay.sample.moment_of(plane), column);
    };
    std::erase_if(runs, [&](uint32_t plane) {
      return load(plane).max_ns == 0 || replay.moment(plane).by_clock;
    });
    if (runs.empty() || 2 * runs.size() > replay.planes() || is_wait(replay.trace, column) ||
        column == regrids.column)
      continue;
    std::vector<double> usual;
    for (const size_t plane : all_but(runs, replay.planes()))
      usual.push_back(replay.unpaced_ns(plane));
    const double usual_ns = median(usual);
    Finding finding = {.kind = Finding::Kind::kTurns, .column = column};
    double common_ns = 0;
    for (const size_t plane : runs) {
      const double ns = replay.weights()[plane] * (replay.unpaced_ns(plane) - usual_ns);
      finding.lost_ns += ns;
      finding.work_ns += replay.weights()[plane] * load(plane).mean_ns;
      common_ns += replay.weights()[plane] * (common_wait_ns(replay, plane) - usual_ns);
    }
    // What every rank waits in one place may be communication, unless it is just the others' turns.
    const double turns_ns = finding.work_ns * (replay.rank_count() - 1);
    const bool proven = (replay.horizon() == 1 && 2 * common_ns < finding.lost_ns &&
                         finding.lost_ns > finding.work_ns / 2) ||
                        std::abs(finding.lost_ns - turns_ns) < kLargeLoss * turns_ns;
    if (!proven || finding.lost_ns <
                       std::max(kLeastExcess * replay.series.recorded_ns, best ? best->lost_ns : 0))
      continue;
    replay.date({Shape::kScattered, runs}, finding);
    finding.excess_ns = finding.lost_ns / finding.touched_steps;
    finding.work_ns /= finding.touched_steps;
    best = finding;
  }
  return best;
}

std::vector<Finding> find_slowdowns(const Replay& replay, std::span<const Cause> known) {
  std::vector<Finding> findings;
  if (replay.planes() < kLeastPlanes) return findings;
  const auto look_at = [&](double (*figure)(const Replay&, size_t),
                           std::span<const size_t> columns) {
    std::vector<double> series =
        replay.by_plane([&](size_t plane) { return figure(replay, plane); });
    const double usual_ns = quantile(series, kRestQuantile);
    for (uint32_t plane = 0; plane < series.size(); ++plane) {
      if (is_known(known, plane)) series[plane] = usual_ns;
    }
    if (auto found = find_slowdown(replay, series, columns)) findings.push_back(std::move(*found));
  };
  const auto by_clock = [&](bool is) {
    return std::ranges::all_of(replay.series.moments,
                               [&](const Moment& of) { return of.by_clock == is; });
  };
  // More work in a tick is no slowdown, and steps cannot be compared with ticks.
  if (by_clock(false)) look_at(level_ns, replay.phases.pace_columns());
  if (by_clock(false) || by_clock(true)) look_at(common_wait_ns, replay.phases.slack);
  return findings;
}

}  // namespace laggard::analysis
