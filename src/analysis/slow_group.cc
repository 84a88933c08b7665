// Finds a group that keeps the other groups waiting.
#include <algorithm>

#include "analysis/causes.h"
#include "analysis/pattern.h"
#include "analysis/statistics.h"

namespace laggard::analysis {
namespace {

// A few servers are meant to be idle much of the time. Those that wait must be this share of all.
constexpr double kLeastShareWaiting = 0.15;
// Groups that work in different phases take turns: neither waits for being quicker.
constexpr double kLeastShareOfPhase = 0.02;

// Either group is ahead in some steps by chance. Scattered steps must have this share of a step.
constexpr double kLeastBurst = 0.3;
constexpr size_t kPlanesForColumn = 16;

double typical_ns(const Replay& replay, size_t plane, Where where, const Peers& peers) {
  return middle(replay.read(plane, where, peers.few));
}

double slack_ns(const Replay& replay, size_t plane, const Peers& peers) {
  double ns = 0;
  for (const size_t column : replay.phases.slack) ns += typical_ns(replay, plane, column, peers);
  return ns;
}

// How much longer this group takes than the next.
double lead_over_next(const Replay& replay, const Peers& slow,
                      const std::function<double(const Peers&)>& level) {
  double next = 0;
  for (const Peers& peers : replay.groups)
    next = &peers == &slow ? next : std::max(next, level(peers));
  const bool take_turns = replay.phase_count() > 1 && next < kLeastShareOfPhase * level(slow);
  return take_turns ? 0 : std::max(level(slow) - next, 0.0);
}

double phase_ns(const Replay& replay, size_t plane, size_t phase, const Peers& peers) {
  return middle(gather(replay.sums(plane, phase), peers.few));
}

std::vector<double> leads_by_phase(const Replay& replay, size_t plane, const Peers& slow) {
  std::vector<double> leads;
  for (size_t phase = 0; phase < replay.phase_count(); ++phase)
    leads.push_back(lead_over_next(
        replay, slow, [&](const Peers& of) { return phase_ns(replay, plane, phase, of); }));
  return leads;
}

// As far as its total work, its phases and the others' waits all agree.
double lead_ns(const Replay& replay, size_t plane, const Peers& slow) {
  double lead = std::min(
      lead_over_next(replay, slow,
                     [&](const Peers& of) { return typical_ns(replay, plane, std::nullopt, of); }),
      mean(leads_by_phase(replay, plane, slow)) * replay.phase_count());
  for (const Peers& peers : replay.groups) {
    if (&peers != &slow && !replay.phases.slack.empty())
      lead = std::min(lead, slack_ns(replay, plane, peers));
  }
  return lead;
}

// Where the group's time rose when it fell behind, or else where it lies in the phases that it
// leads.
std::optional<size_t> column_of(const Replay& replay, const Peers& slow, const When& when) {
  const std::vector<uint32_t> behind = thinned<uint32_t>(when.members, kPlanesForColumn);
  std::vector<uint32_t> level =
      thinned<uint32_t>(all_but(when.members, replay.planes()), kPlanesForColumn);
  if (when.shape == When::Shape::kDrift) level = {0};
  std::vector<double> by_column(replay.sample.columns());
  for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
    for (const size_t column : replay.phases.columns[phase]) {
      for (const size_t plane : behind) {
        const double share = level.empty() ? leads_by_phase(replay, plane, slow)[phase] /
                                                 std::max(phase_ns(replay, plane, phase, slow), 1.0)
                                           : 1;
        by_column[column] += share * typical_ns(replay, plane, column, slow) / behind.size();
      }
      for (const size_t plane : level)
        by_column[column] -= typical_ns(replay, plane, column, slow) / level.size();
    }
  }
  return main_column(by_column);
}

}  // namespace

std::optional<Cause> take_slow_group(Replay& replay) {
  size_t all_ranks = 0;
  for (const Peers& peers : replay.groups) all_ranks += peers.ranks.size();
  const Peers* slow = nullptr;
  std::vector<double> lead;
  double most_ns = kLeastExcess * replay.series.recorded_ns;
  for (const Peers& peers : replay.groups) {
    const size_t waiting = all_ranks - peers.ranks.size();
    if (waiting < kLeastShareWaiting * all_ranks || (waiting < 2 && all_ranks > 2)) continue;
    std::vector<double> own =
        replay.by_plane([&](size_t plane) { return lead_ns(replay, plane, peers); });
    const double ns = replay.over_run([&](size_t plane) { return own[plane]; });
    if (ns > most_ns) std::tie(most_ns, slow, lead) = std::tuple(ns, &peers, std::move(own));
  }
  const std::optional<When> when = find_when(lead, replay.weights(), replay.steps());
  if (!when || (when->shape == When::Shape::kScattered &&
                when->level < kLeastBurst * replay.series.recorded_ns / replay.series.saved_steps))
    return std::nullopt;

  Cause cause = {{.kind = Finding::Kind::kSlowGroup, .ranks = slow->ranks, .group = slow->name},
                 {{slow->ranks, {}}},
                 all_ranks};
  Finding& finding = cause.finding;
  replay.date(*when, cause.removals[0], finding);
  const std::vector<double> levels =
      replay.by_plane([&](size_t plane) { return typical_ns(replay, plane, std::nullopt, *slow); });
  finding.excess_ns = when->level;
  finding.work_ns = finding.usual_ns =
      std::max(middle(pick(levels, when->members)) - when->level, 0.0);
  finding.column = column_of(replay, *slow, *when);
  cause.excess_ns = most_ns;
  // Each phase gives up its part of the lead.
  std::vector<std::vector<float>> factors(replay.planes());
  for_each_plane(replay.planes(), [&](size_t plane) {
    const std::vector<double> leads = leads_by_phase(replay, plane, *slow);
    const double scale = lead[plane] / std::max(mean(leads) * leads.size(), 1.0);
    for (size_t phase = 0; phase < leads.size(); ++phase)
      factors[plane].push_back(1 - scale * leads[phase] /
                                       std::max(phase_ns(replay, plane, phase, *slow), 1.0));
  });
  replay.take_away(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    for (float& ns : values) ns *= factors[plane][replay.phases.phase_of(column)];
  });
  return cause;
}

}  // namespace laggard::analysis
