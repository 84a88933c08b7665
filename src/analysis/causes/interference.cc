// Turns the scheduler's counts into causes: ranks that lost their cores, or were stopped.
#include <algorithm>

#include "analysis/causes/account.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Any busy machine takes a little from every process.
constexpr double kLeastShareOfStep = 0.15;
// Ranks differ from one time to another anyway, so the growth of their work is trusted only so far.
constexpr double kDoubtOfGrowth = 1.5;

// A rank that runs behind the others may have a longer step than the clock's.
double length_ns(const Moment& moment) { return std::max(moment.wall_ns, moment.work.max_ns); }

// An Interference, over a series' moments.
struct Interval {
  std::vector<uint32_t> ranks;
  Range<size_t> moments;
  double share = 0;  // Of their wall time.
};

// The steps of `known` causes are left alone.
std::vector<Interval> intervals_of(const Replay& replay, Kind kind, std::span<const Cause> known) {
  const Series& series = replay.series;
  std::vector<Interval> intervals;
  for (const size_t block : blocks_of(replay.trace, series)) {
    for (const Interference& of : replay.trace.block(block).interference) {
      const auto holds_it = [&](const Cause& cause) {
        return 2 * cause.finding.steps.within(of.steps).count > of.steps.count;
      };
      Range<size_t> moments = {series.moment_from(of.steps.first), 0};
      double wall_ns = 0;
      double steps = 0;
      for (; moments.end() < series.moments.size() &&
             series.moments[moments.end()].steps.overlaps(of.steps);
           ++moments.count) {
        wall_ns += length_ns(series.moments[moments.end()]);
        steps += series.moments[moments.end()].steps.count;
      }
      if (wall_ns == 0 || std::ranges::any_of(known, holds_it) ||
          is_the_tracers(replay.trace.block(block), of.off_core_ns + of.stopped_ns))
        continue;
      // The selection may hold only a part of it.
      const double share = (kind == Kind::kStopped ? of.stopped_ns : of.off_core_ns) / wall_ns *
                           std::min(steps / of.steps.count, 1.0);
      if (share >= kLeastShareOfStep)
        intervals.push_back({rank_list(of.ranks), moments, std::min(share, 1.0)});
    }
  }
  return intervals;
}

// The moments in which a rank lost much of its time, if any.
std::optional<When> when_hit(const Series& series, const std::vector<double>& shares) {
  const auto steps = mapped(series.moments, [](const Moment& of) { return of.steps.first; });
  std::optional<When> when =
      find_when(shares, typical(shares), steps.size() < kFewestPlanes ? 0 : jitter(shares), steps);
  if (!when || when->shape != Shape::kScattered) return when;
  // A busy machine adds scraps before and after one long spell, which would blur when that was.
  const std::vector<uint32_t> spell = best_range(evidence_for(shares, when->level, 0)).members;
  return 2 * sum(pick(shares, spell)) < sum(pick(shares, when->members))
             ? when
             : When{Shape::kSpell, spell};
}

// A rank that yields its core while it waits loses no work. So its work counts as lost only as far
// as it grew beside that of the ranks that were spared.
double most_share_of_work(const Replay& replay, uint32_t rank, std::span<const uint32_t> spared,
                          std::span<const uint32_t> planes) {
  std::array<double, 2> own_ns{};
  std::array<double, 2> spared_ns{};
  for (uint32_t plane = 0; plane < replay.planes(); ++plane) {
    const bool hit = std::ranges::binary_search(planes, plane);
    own_ns[hit] += replay.read(plane, std::nullopt, {&rank, 1})[0];
    spared_ns[hit] += mean(replay.read(plane, std::nullopt, spared));
  }
  if (spared_ns[0] <= kLeastShareOfStep * spared_ns[1] || own_ns[1] * spared_ns[0] == 0) return 1;
  return std::clamp(kDoubtOfGrowth * (1 - own_ns[0] * spared_ns[1] / (own_ns[1] * spared_ns[0])),
                    0.0, 1.0);
}

// Ticks in which all waited for a stopped rank say nothing about the program, and would put a hole
// in every lasting cause. So would such a step, whose values are only good to a share of the stop.
// What was taken from them is settled at once.
void set_standstill_aside(Replay replay, Cause& cause) {
  replay.take(cause);
  Removal& removal = cause.removals[0];
  Finding& finding = cause.finding;
  std::vector<uint32_t> idle;
  for (size_t place = 0; place < removal.planes.size(); ++place) {
    const Moment& moment = replay.moment(removal.planes[place]);
    if (replay.paced_ns(removal.planes[place]) >
        kLeastShareOfStep * moment.wall_ns / moment.steps.count)
      continue;
    idle.push_back(removal.planes[place]);
    for (size_t k = 0; k < removal.columns.size(); ++k) {
      const std::span taken(&removal.ns[removal.offset(place, k)], removal.ranks.size());
      finding.lost_ns += removal.weights[place] * largest(taken);
      std::ranges::fill(taken, 0.0F);
    }
  }
  const std::vector<uint32_t> others = all_but(idle, replay.planes());
  for (size_t i = 0; i < idle.size() && !others.empty(); ++i)
    cause.stand_ins[idle[i]] = others[others.size() - 1 - i % others.size()];
}

// A stop in a work region looks like that rank's work, and so like imbalance unless all had it. One
// that hits several ranks finds each wherever it happens to be.
void place_stop(const Replay& replay, Cause& cause) {
  Finding& finding = cause.finding;
  const auto ranks = thinned<uint32_t>(finding.ranks, kFewRanks);
  const std::vector<uint32_t>& planes = cause.removals[0].planes;
  const auto time_in = [&](size_t column, uint32_t rank) {
    return sum_of(planes, [&](size_t of) { return replay.recorded.line(of, column)[rank]; });
  };
  const auto is_elsewhere = [&](uint32_t rank) {
    return finding.column != std::ranges::max(indexes(replay.sample.columns()), {},
                                              [&](size_t of) { return time_in(of, rank); });
  };
  const double lost_ns = finding.excess_ns * finding.touched_steps;
  double ns = (1 - 1.0 * finding.ranks.size() / replay.rank_count()) * (lost_ns - cause.held_ns);
  if (ranks.size() > 1 && finding.column && std::ranges::any_of(ranks, is_elsewhere)) {
    finding.column.reset();
    const auto uneven_ns =
        mapped(planes, [&](size_t of) { return replay.load(of, {}).imbalance_ns(); });
    ns = finding.over_mean() * dot(uneven_ns, cause.removals[0].weights);
  }
  cause.held_as_imbalance_ns = std::max(ns, 0.0);
}

// The mean rank's time in work regions beyond that for which it could run at all.
double stopped_at_work_ns(const Replay& replay, std::span<const double> shares,
                          const Cause& cause) {
  const Removal& removal = cause.removals[0];
  const auto ranks = thinned<uint32_t>(cause.finding.ranks, kFewRanks);
  const std::vector<size_t> columns = work_columns(replay.trace);
  const auto beyond_ns = [&](size_t plane) {
    const Moment& moment = replay.moment(plane);
    const double running_ns =
        (1 - shares[replay.sample.moment_of(plane)]) * length_ns(moment) / moment.steps.count;
    return mean(mapped(replay.recorded.totals(plane, columns, ranks),
                       [&](double ns) { return std::max(ns - running_ns, 0.0); }));
  };
  return dot(removal.weights, mapped(removal.planes, beyond_ns)) * cause.finding.ranks.size() /
         replay.rank_count();
}

// All of the cause's ranks lose the `shares` of each moment that the `worst` rank lost.
void measure(const Replay& replay, uint32_t worst, std::span<const double> shares,
             std::span<const uint32_t> spared, Cause& cause) {
  const Sample& sample = replay.recorded;
  Finding& finding = cause.finding;
  Removal& removal = cause.removals[0];
  const auto steps =
      mapped(removal.planes, [&](size_t of) { return replay.moment(of).steps.count; });
  removal.weights = mapped(
      steps, [&, all = sum(steps)](double own) { return own * finding.touched_steps / all; });
  std::vector<double> by_column(sample.columns());
  const auto outside_ns = [&](size_t plane) {
    const double ns =
        sum_over(sample.columns(), [&](size_t of) { return sample.line(plane, of)[worst]; });
    return replay.moment(plane).wall_ns / replay.moment(plane).steps.count - ns;
  };
  const bool is_between_regions = finding.kind == Kind::kStopped &&
                                  dot(removal.weights, mapped(removal.planes, outside_ns)) >
                                      kNearlyAlways * finding.excess_ns * finding.touched_steps &&
                                  replay.has_untimed_code();
  for (size_t place = 0; const size_t plane : removal.planes) {
    const auto lost_ns = [&](size_t column) {
      return shares[sample.moment_of(plane)] * sample.line(plane, column)[worst];
    };
    for (size_t column = 0; column < sample.columns(); ++column)
      by_column[column] += lost_ns(column);
    // Time lost inside a wait is in no phase. It held the others up as far as all were waiting. A
    // rank that is stopped after its part of a step's last wait holds them up in the next step.
    double left_ns = sum(mapped(replay.phases.slack, lost_ns));
    if (is_between_regions) left_ns += std::max(outside_ns(plane), 0.0);
    const bool carries = finding.kind == Kind::kStopped && sample.whole() &&
                         !replay.moment(plane).by_clock && plane + 1 < replay.planes();
    for (const size_t held : indexes(plane, plane + (carries ? 2 : 1))) {
      const double ns = std::clamp(replay.unpaced_ns(held) - cause.unpaced_ns[held], 0.0, left_ns);
      cause.unpaced_ns[held] += ns;
      left_ns -= ns;
      cause.held_ns += removal.weights[place] * ns;
      cause.held_as_turns_ns += removal.weights[place] * std::min(ns, least_turns_ns(replay, held));
    }
    ++place;
  }
  const double lost_ns = finding.excess_ns * finding.touched_steps;
  finding.lost_ns = steps.empty() ? lost_ns : cause.held_ns;
  // That is the mean rank's waiting, of which those that were in no region have none.
  if (const double others = 1 - 1.0 * finding.ranks.size() / replay.rank_count();
      is_between_regions)
    finding.lost_ns = others > 0 ? std::min(cause.held_ns / others, lost_ns) : lost_ns;
  finding.column = is_between_regions ? std::nullopt : main_column(by_column);
  const double most = most_share_of_work(replay, worst, spared, removal.planes);
  replay.measure(removal, [&](size_t plane, size_t, std::span<float> values) {
    for (float& ns : values)
      ns *= static_cast<float>(1 - std::min(shares[sample.moment_of(plane)], most));
  });
  if (finding.kind != Kind::kStopped) return;
  cause.held_as_work_ns = stopped_at_work_ns(replay, shares, cause);
  place_stop(replay, cause);
  set_standstill_aside(replay, cause);
}

// Takes the rank that lost most out of the `rest`, with those that lost alike at its times.
bool take_worst(const Replay& replay, Kind kind, std::span<const Interval> intervals,
                std::vector<uint32_t>& rest, std::vector<Cause>& causes) {
  const std::vector<Moment>& moments = replay.series.moments;
  const auto lost_by_rank = [&](const std::vector<double>& walls_ns) {
    std::vector<double> lost(replay.sample.ranks());
    for (const Interval& of : intervals) {
      const double ns =
          of.share * sum(std::span(walls_ns).subspan(of.moments.first, of.moments.count));
      for (const uint32_t rank : of.ranks)
        lost[rank] += std::ranges::binary_search(rest, rank) ? ns : 0;
    }
    return lost;
  };
  const std::vector<double> in_all = lost_by_rank(mapped(moments, length_ns));
  const uint32_t worst = std::ranges::max_element(in_all) - in_all.begin();
  if (in_all[worst] < kLeastSaving * replay.series.recorded_ns) return false;
  std::vector<double> shares(moments.size());
  for (const Interval& of : intervals) {
    if (std::ranges::count(of.ranks, worst) > 0)
      std::fill_n(&shares[of.moments.first], of.moments.count, of.share);
  }
  const std::optional<When> when = when_hit(replay.series, shares);
  if (!when) return false;

  Finding finding = {.kind = kind, .shape = when->shape, .period = when->period};
  std::vector<double> walls_ns(moments.size());
  for (const size_t moment : when->members) {
    walls_ns[moment] = length_ns(moments[moment]);
    finding.touch(moments[moment].steps);
  }
  const std::vector<double> then = lost_by_rank(walls_ns);
  finding.ranks = ranks_over(then, then[worst] / 2 / std::ranges::max(then));
  finding.work_ns = sum(walls_ns) / finding.touched_steps;
  finding.excess_ns = then[worst] / finding.touched_steps;
  std::erase_if(rest, [&](uint32_t rank) { return finding.names(rank); });
  const auto is_hit = [&](uint32_t plane) { return walls_ns[replay.sample.moment_of(plane)] > 0; };
  causes.push_back({finding, {{finding.ranks, filtered(replay.all_planes(), is_hit)}}});
  measure(replay, worst, shares, thinned<uint32_t>(rest, kFewRanks), causes.back());
  return true;
}

}  // namespace

Causes find_interference(const Replay& replay) {
  if (!replay.trace.has_clock()) return {};  // Then the processes only played the values.
  Candidates found(replay);
  for (const Kind kind : {Kind::kStopped, Kind::kCoreTaken}) {
    const std::vector<Interval> intervals = intervals_of(replay, kind, found.all);
    std::vector<uint32_t> rest = ranks_of(replay.groups);
    for (size_t sets = 0;
         sets < kMostCauses && take_worst(found.rest(), kind, intervals, rest, found.all);)
      ++sets;
  }
  return std::move(found.all);
}

}  // namespace laggard::analysis
