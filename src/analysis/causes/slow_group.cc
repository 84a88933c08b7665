// Finds a group that keeps the other groups waiting.
#include <algorithm>
#include <map>

#include "analysis/causes/causes.h"
#include "analysis/fit/course.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// A few servers are meant to be idle much of the time. Those that wait must be this share of all.
constexpr double kLeastShareWaiting = 0.15;
// Either group is ahead in some steps by chance. Scattered steps must have this share of a step.
constexpr double kLeastBurst = 0.3;

// One group beside the others.
class Race {
 public:
  Race(const Replay& replay, const Peers& slow) : replay_(replay), slow_(slow) {
    for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
      const auto in_run = [&](const Peers& of) {
        return replay.over_run([&](size_t plane) { return phase_ns(plane, phase, of); });
      };
      side_by_side_.push_back(next_ns(in_run) >= kLeastShareOfRegion * in_run(slow));
    }
  }

  double typical_ns(size_t plane, Where where, const Peers& peers) const {
    return middle(replay_.read(plane, where, peers.few));
  }

  // What its quicker ranks take beyond those of the next. A few slow ranks add nothing to this, and
  // noise takes as much from it as it adds.
  double common_lead_ns(size_t plane) const {
    const auto quicker = [&](const Peers& of) {
      return quantile(replay_.read(plane, std::nullopt, of.few), kYardstickQuantile);
    };
    return quicker(slow_) - next_ns(quicker);
  }

  // Whether the next has less work over the whole run, but is far from idle.
  bool keeps_a_worker_waiting() const {
    const double ahead_ns = replay_.over_run([&](size_t plane) { return common_lead_ns(plane); });
    const double work_ns =
        replay_.over_run([&](size_t plane) { return typical_ns(plane, std::nullopt, slow_); });
    return ahead_ns > 0 && 2 * ahead_ns < work_ns;
  }

  // How much longer it takes than the next, as far as its total work, its phases and the others'
  // waits all agree.
  double lead_ns(size_t plane) const {
    const auto total = [&](const Peers& of) { return typical_ns(plane, std::nullopt, of); };
    double lead = std::min(std::max(total(slow_) - next_ns(total), 0.0), leads_of_phases_ns(plane));
    for (const Peers& peers : replay_.groups) {
      if (&peers == &slow_ || replay_.phases.slack.empty()) continue;
      double waited_ns = 0;
      for (const size_t column : replay_.phases.slack)
        waited_ns += mean(replay_.read(plane, column, peers.few));
      lead = std::min(lead, waited_ns);
    }
    return lead;
  }

  // The share of its time in a phase that makes up that lead.
  double share_to_lose(size_t plane, size_t phase) const {
    return lead_ns(plane) / std::max(leads_of_phases_ns(plane), 1.0) * phase_lead_ns(plane, phase) /
           std::max(phase_ns(plane, phase, slow_), 1.0);
  }

  // Where its time rose when it fell behind, or else where it lies in the phases that it leads.
  std::optional<size_t> column(const When& when) const {
    const std::vector<uint32_t> behind = thinned<uint32_t>(when.members, kFewestPlanes);
    std::vector<uint32_t> level =
        thinned<uint32_t>(all_but(when.members, replay_.planes()), kFewestPlanes);
    if (when.shape == When::Shape::kDrift) level = {0};
    if (replay_.series.moments.back().by_clock) level.clear();  // A tick is full either way.
    std::vector<double> by_column(replay_.sample.columns());
    for (const size_t column : replay_.phases.pace_columns()) {
      for (const size_t plane : behind) {
        const double share =
            level.empty() ? share_to_lose(plane, replay_.phases.phase_of(column)) : 1;
        by_column[column] += share * typical_ns(plane, column, slow_) / behind.size();
      }
      for (const size_t plane : level)
        by_column[column] -= typical_ns(plane, column, slow_) / level.size();
    }
    return main_column(by_column);
  }

 private:
  double phase_ns(size_t plane, size_t phase, const Peers& peers) const {
    return middle(gather(replay_.sums(plane, phase), peers.few));
  }

  double next_ns(const std::function<double(const Peers&)>& level) const {
    double next = 0;
    for (const Peers& peers : replay_.groups)
      next = &peers == &slow_ ? next : std::max(next, level(peers));
    return next;
  }

  double phase_lead_ns(size_t plane, size_t phase) const {
    const auto level = [&](const Peers& of) { return phase_ns(plane, phase, of); };
    return side_by_side_[phase] ? std::max(level(slow_) - next_ns(level), 0.0) : 0;
  }

  double leads_of_phases_ns(size_t plane) const {
    double ns = 0;
    for (size_t phase = 0; phase < replay_.phase_count(); ++phase)
      ns += phase_lead_ns(plane, phase);
    return ns;
  }

  const Replay& replay_;
  const Peers& slow_;
  std::vector<bool> side_by_side_;  // By phase.
};

// Groups that run ahead of each other, as servers and their clients do, can be compared only in
// all.
std::optional<Cause> take_busiest_group(Replay& replay) {
  std::multimap<double, const Peers*, std::greater<>> by_work;
  for (const Peers& peers : replay.groups)
    by_work.emplace(replay.over_run([&](size_t plane) {
      return middle(replay.read(plane, std::nullopt, peers.few));
    }),
                    &peers);
  const auto [own_ns, slow] = *by_work.begin();
  const double next_ns = std::next(by_work.begin())->first;
  if (replay.rank_count() - slow->ranks.size() < kLeastShareWaiting * replay.rank_count() ||
      next_ns < kLeastBurst * own_ns)
    return std::nullopt;
  Cause cause = lasting_cause(replay, *slow, slow->ranks);
  cause.finding.kind = Finding::Kind::kSlowGroup;
  cause.finding.group = slow->name;
  cause.finding.work_ns = next_ns / replay.counted_steps();
  cause.excess_ns = own_ns - next_ns;
  cause.sharers = replay.rank_count();
  replay.take_away(cause.removals[0], [share = static_cast<float>(next_ns / own_ns)](
                                          size_t, size_t, std::span<float> values) {
    for (float& ns : values) ns *= share;
  });
  cause.finding.column = main_column(cause.by_column(replay.sample.columns()));
  return cause;
}

}  // namespace

std::optional<Cause> take_slow_group(Replay& replay) {
  if (replay.groups.size() > 1 && replay.horizon() >= 2) return take_busiest_group(replay);
  const size_t all_ranks = replay.rank_count();
  const Peers* slow = nullptr;
  double most_ns = kLeastSaving * replay.series.recorded_ns;
  for (const Peers& peers : replay.groups) {
    const size_t waiting = all_ranks - peers.ranks.size();
    if (waiting < kLeastShareWaiting * all_ranks) continue;
    const Race race(replay, peers);
    const double ns = replay.over_run([&](size_t plane) { return race.lead_ns(plane); });
    if (waiting == 1 && all_ranks > 2 && !race.keeps_a_worker_waiting()) continue;
    if (ns > most_ns) std::tie(most_ns, slow) = std::pair(ns, &peers);
  }
  if (slow == nullptr) return std::nullopt;
  const Race race(replay, *slow);
  const double step_ns = replay.series.recorded_ns / replay.series.saved_steps;
  const std::vector<double> leads =
      replay.by_plane([&](size_t plane) { return race.lead_ns(plane) / step_ns; });
  When when = fit_course(replay, leads, white_noise(replay.planes(), kLeastSaving / 2), true).when;
  if (when.level < (when.shape == When::Shape::kScattered ? kLeastBurst : kLeastExcess))
    return std::nullopt;
  const std::vector<double> common =
      replay.by_plane([&](size_t plane) { return race.common_lead_ns(plane) / step_ns; });
  if (2 * sum(pick(common, when.members)) < sum(pick(leads, when.members))) return std::nullopt;
  when.level *= step_ns;

  Cause cause = {{.kind = Finding::Kind::kSlowGroup, .ranks = slow->ranks, .group = slow->name},
                 {{slow->ranks, {}}},
                 slow,
                 all_ranks,
                 false,
                 most_ns,
                 when.level > kDeviationsApart * spread(common) * step_ns};
  Finding& finding = cause.finding;
  replay.date(when, cause.removals[0], finding);
  const std::vector<double> levels =
      replay.by_plane([&](size_t plane) { return race.typical_ns(plane, std::nullopt, *slow); });
  finding.column = race.column(when);
  finding.excess_ns = when.level;
  finding.work_ns = std::max(middle(pick(levels, when.members)) - when.level, 1.0);
  std::vector<std::vector<double>> shares;
  for (size_t phase = 0; phase < replay.phase_count(); ++phase)
    shares.push_back(
        replay.by_plane([&](size_t plane) { return race.share_to_lose(plane, phase); }));
  replay.take_away(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    for (float& ns : values)
      ns *= static_cast<float>(1 - shares[replay.phases.phase_of(column)][plane]);
  });
  return cause;
}

}  // namespace laggard::analysis
