// Finds a group that keeps the other groups waiting.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/fit/course.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A few servers are meant to be idle much of the time. Those that wait must be this share of all.
constexpr double kLeastShareWaiting = 0.15;
// Either group is ahead in some steps by chance. Scattered steps must have this share of a step.
constexpr double kLeastBurst = 0.3;

// Groups whose meetings are not known are compared over at least so many planes.
constexpr size_t kLeastLap = 8;

// What a typical rank of one group takes in a step, beside one of the busiest other group.
struct Race {
  double own_ns = 0;
  double next_ns = 0;
  double lead_ns = 0;          // As far as its total work, its phases and the others' waits agree.
  std::vector<double> shares;  // By phase: the part of its time there that makes up that lead.
};

// What a typical rank of each group takes in some columns, in a mean one of some planes.
class Standing {
 public:
  Standing(const Replay& replay, const Sample& values, std::span<const size_t> columns,
           std::span<const uint32_t> planes)
      : ns_(mapped(replay.groups, [&](const Peers& peers) {
          return mean(mapped(
              planes, [&](size_t of) { return middle(values.totals(of, columns, peers.few)); }));
        })) {
    std::ranges::partial_sort_copy(ns_, most_ns_, std::greater{});
  }

  double own_ns(size_t group) const { return ns_[group]; }
  double next_ns(size_t group) const { return most_ns_[ns_[group] == most_ns_[0] ? 1 : 0]; }

 private:
  std::vector<double> ns_;
  std::array<double, 2> most_ns_{};
};

// Each group's.
std::vector<Race> races_in(const Replay& replay, std::span<const uint32_t> planes) {
  const Standing all(replay, replay.sample, replay.phases.pace_columns(), planes);
  const Standing waits(replay, replay.seen(), replay.phases.slack, planes);
  std::vector<Standing> phases;
  phases.reserve(replay.phase_count());
  for (const std::vector<size_t>& columns : replay.phases.columns)
    phases.emplace_back(replay, replay.sample, columns, planes);
  return mapped(indexes(replay.groups.size()), [&](size_t group) {
    Race race = {all.own_ns(group), all.next_ns(group), 0, {}};
    double leads_ns = 1;
    for (const Standing& phase : phases) {
      const double lead_ns = std::max(phase.own_ns(group) - phase.next_ns(group), 0.0);
      leads_ns += lead_ns;
      race.shares.push_back(lead_ns / std::max(phase.own_ns(group), 1.0));
    }
    race.lead_ns = std::clamp(race.own_ns - race.next_ns, 0.0, leads_ns);
    if (replay.series.has_waits) race.lead_ns = std::min(race.lead_ns, waits.next_ns(group));
    for (double& share : race.shares) share *= race.lead_ns / leads_ns;
    return race;
  });
}

// Groups can be compared only from one meeting to the next, and over steps in which every large
// region has run. Those that seldom meet, as servers and their clients, only over the whole run.
size_t planes_of_race(const Replay& replay) {
  double planes = replay.horizon();
  for (const size_t column : replay.phases.pace_columns()) {
    const double period =
        1.0 * replay.planes() / std::max<size_t>(replay.planes_with(column).size(), 1);
    if (period <= kMostCauses + 1 && !replay.series.in_ticks()) planes = std::max(planes, period);
  }
  const bool are_known = replay.horizon() < 2 || !replay.model().met.empty();
  return are_known && kMostCauses * planes <= replay.planes() ? std::llround(planes)
                                                              : replay.planes();
}

// By how much its time rose in each column when it fell behind. Empty if that cannot be told.
std::vector<double> rises_of(const Replay& replay, const Peers& slow, const When& when) {
  std::vector<uint32_t> level = all_but(when.members, replay.planes());
  if (when.shape == Shape::kDrift) level = {0};
  if (level.empty() || replay.series.in_ticks()) return {};  // A tick is full either way.
  std::vector<double> rises(replay.sample.columns());
  for (const size_t column : replay.phases.pace_columns())
    rises[column] = middle(replay.read(median(when.members), column, slow.few)) -
                    middle(replay.read(median(level), column, slow.few));
  return rises;
}

}  // namespace

Causes find_slow_group(const Replay& replay) {
  if (replay.groups.size() == 1) return {};
  const std::vector<uint32_t> planes = replay.all_planes();
  const std::vector<Race> whole = races_in(replay, planes);
  const size_t least_span = planes_of_race(replay);
  // A group that is behind over the whole run need not have been so all along.
  const size_t span = least_span == planes.size() && !replay.series.in_ticks()
                          ? std::min(std::max(least_span / kFewestPlanes, kLeastLap), least_span)
                          : least_span;
  const auto laps = query::parallel_map((planes.size() - 1) / span + 1, [&](size_t lap) {
    return races_in(replay,
                    std::span(planes).subspan(std::min(lap * span, planes.size() - span), span));
  });
  const double step_ns = replay.series.step_ns();
  const Peers* slow = nullptr;
  std::vector<Race> races;
  std::vector<double> leads;
  for (const Peers& peers : replay.groups) {
    const size_t waiting = replay.rank_count() - peers.ranks.size();
    if (waiting < kLeastShareWaiting * replay.rank_count()) continue;
    // A lone rank counts as waiting only if it has work of its own.
    const size_t group = &peers - replay.groups.data();
    std::vector own(planes.size(), whole[group]);
    if ((least_span == planes.size() || (waiting == 1 && peers.ranks.size() > 1)) &&
        (own[0].next_ns < kLeastBurst * own[0].own_ns || own[0].lead_ns == 0))
      continue;
    const std::vector<RankRange> ranges = query::ranges_of(peers.ranks);
    std::vector<double> own_leads = replay.by_plane([&](size_t plane) {
      // Groups that have finished do not wait.
      if (replay.trace.running_among(ranges, replay.steps()[plane]) >=
          replay.moment(plane).running_ranks)
        return 0.0;
      own[plane] = laps[plane / span][group];
      return own[plane].lead_ns / step_ns;
    });
    if (sum(own_leads) > sum(leads))
      std::tie(slow, races, leads) = std::tuple(&peers, own, own_leads);
  }
  if (slow == nullptr) return {};
  const When when =
      fit_course(replay, leads, white_noise(planes.size(), kLeastSaving / 2), true).when;
  if (when.level < (when.shape == Shape::kScattered ? kLeastBurst : kLeastExcess)) return {};

  // In ticks, each group is ahead whenever the other waits for its own ranks.
  if (when.shape == Shape::kScattered && replay.series.in_ticks()) return {};

  Cause cause =
      new_cause(replay, {Kind::kSlowGroup, slow->ranks, slow->name}, slow, {slow->ranks}, when);
  Finding& finding = cause.finding;
  cause.sharers = replay.rank_count();
  finding.excess_ns = when.level * step_ns;
  finding.work_ns = std::max(races[when.members[when.members.size() / 2]].next_ns, 1.0);
  cause.excess_ns = finding.excess_ns * finding.touched_steps;
  cause.sure = when.level > kDeviationsApart * jitter(leads);
  const std::vector<double> rises = rises_of(replay, *slow, when);
  replay.measure(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    const auto share = static_cast<float>(races[plane].shares[replay.phases.phase_of(column)]);
    for (float& ns : values) ns -= share * ns;
  });
  // In ticks the rises are unknown, and a group's largest region need not be what rose.
  if (!rises.empty() || when.shape == Shape::kAlways)
    finding.column = main_column(rises.empty() ? cause.by_column(replay.sample.columns()) : rises);
  return {cause};
}

}  // namespace laggard::analysis
