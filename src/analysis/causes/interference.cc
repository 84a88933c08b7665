// Turns the scheduler's counts into causes: ranks that lost their cores, or were stopped.
#include <algorithm>
#include <map>

#include "analysis/causes/account.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/pattern.h"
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
  const Interference* of = nullptr;
  Range<size_t> moments;
  double share = 0;  // Of their wall time.
};

std::vector<Interval> intervals_of(const query::Trace& trace, const Series& series,
                                   Finding::Kind kind) {
  std::vector<Interval> intervals;
  if (!trace.has_clock()) return intervals;  // Then the processes only played the values.
  const Range<size_t> blocks = trace.blocks(series.steps);
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    for (const Interference& interval : trace.block(block).interference) {
      if (is_the_tracers(trace.block(block), interval.off_core_ns + interval.stopped_ns)) continue;
      const size_t first = series.moment_from(interval.steps.first);
      size_t end = first;
      double wall_ns = 0;
      uint64_t steps = 0;
      for (; end < series.moments.size() && series.moments[end].steps.overlaps(interval.steps);
           ++end) {
        wall_ns += length_ns(series.moments[end]);
        steps += series.moments[end].steps.count;
      }
      // The selection may hold only a part of it.
      wall_ns *=
          std::max(static_cast<double>(interval.steps.count) / std::max<uint64_t>(steps, 1), 1.0);
      const double share = std::min(
          (kind == Finding::Kind::kStopped ? interval.stopped_ns : interval.off_core_ns) / wall_ns,
          1.0);
      if (wall_ns > 0 && share >= kLeastShareOfStep)
        intervals.push_back({&interval, {first, end - first}, share});
    }
  }
  return intervals;
}

// Half of what was lost was lost at this share or more.
double usual_share(std::vector<double> shares) {
  std::ranges::sort(shares);
  std::vector<double> running(shares.size());
  std::partial_sum(shares.begin(), shares.end(), running.begin());
  return shares[std::ranges::lower_bound(running, running.back() / 2) - running.begin()];
}

// A busy machine adds scraps before and after one long spell, which would blur when that was.
void keep_main_spell(std::span<const double> shares, When& when) {
  RankStructure spell = best_range(evidence_for(shares, when.level, 0));
  const auto lost = [&](std::span<const uint32_t> moments) {
    return mean(pick(shares, moments)) * moments.size();
  };
  if (2 * lost(spell.members) < lost(when.members)) return;
  when.shape = When::Shape::kSpell;
  when.members = std::move(spell.members);
}

class Search {
 public:
  // `known` are causes whose steps are left alone.
  Search(Replay& replay, Finding::Kind kind, std::span<const Cause> known)
      : replay_(replay),
        kind_(kind),
        moments_(replay.series.moments),
        intervals_(intervals_of(replay.trace, replay.series, kind)),
        spent_(replay.sample.ranks(), true) {
    std::erase_if(intervals_, [&](const Interval& interval) {
      const StepRange steps = interval.of->steps;
      return std::ranges::any_of(known, [&](const Cause& of) {
        return 2 * of.finding.steps.within(steps).count > steps.count;
      });
    });
    for (const Peers& peers : replay.groups) {
      for (const uint32_t rank : peers.ranks) spent_[rank] = false;
    }
  }

  std::optional<Cause> take_next() {
    if (intervals_.empty()) return std::nullopt;
    const std::vector<double> in_all = lost_by_rank(std::vector(moments_.size(), true));
    const uint32_t worst = std::ranges::max_element(in_all) - in_all.begin();
    if (in_all[worst] < kLeastSaving * replay_.series.recorded_ns) return std::nullopt;

    std::vector<double> shares(moments_.size());

    for (const Interval& interval : intervals_) {
      const auto has_worst = [&](RankRange ranks) { return ranks.contains(worst); };
      if (std::ranges::none_of(interval.of->ranks, has_worst)) continue;
      std::fill_n(&shares[interval.moments.first], interval.moments.count, interval.share);
    }
    std::vector<double> walls;
    std::vector<uint64_t> steps;
    for (const Moment& moment : moments_) {
      walls.push_back(length_ns(moment));
      steps.push_back(moment.steps.first);
    }
    std::optional<When> when = find_when(shares, usual_share(shares),
                                         steps.size() < kFewestPlanes ? 0 : jitter(shares), steps);
    if (!when) return std::nullopt;
    if (when->shape == When::Shape::kScattered) keep_main_spell(shares, *when);
    std::vector<bool> hit(moments_.size());
    for (const size_t moment : when->members) hit[moment] = true;
    const std::vector<double> then = lost_by_rank(hit);

    Finding finding = {.kind = kind_, .shape = when->shape, .period = when->period};
    for (uint32_t rank = 0; rank < then.size(); ++rank) {
      if (2 * then[rank] < then[worst]) continue;
      finding.ranks.push_back(rank);
      spent_[rank] = true;
    }
    finding.steps.first = steps[when->members.front()];
    finding.steps.count = moments_[when->members.back()].steps.end() - finding.steps.first;
    for (const size_t moment : when->members) {
      finding.touched_steps += moments_[moment].steps.count;
      finding.work_ns += walls[moment];
    }
    finding.work_ns /= finding.touched_steps;
    finding.excess_ns = then[worst] / finding.touched_steps;
    return take_away(std::move(finding), worst, hit, shares);
  }

 private:
  std::vector<double> lost_by_rank(const std::vector<bool>& counted) const {
    std::vector<double> lost(spent_.size());
    for (const Interval& interval : intervals_) {
      double ns = 0;
      for (size_t i = interval.moments.first; i < interval.moments.end(); ++i)
        ns += counted[i] ? interval.share * length_ns(moments_[i]) : 0;
      for (const uint32_t rank : rank_list(interval.of->ranks)) lost[rank] += spent_[rank] ? 0 : ns;
    }
    return lost;
  }

  // A rank that yields its core while it waits loses no work. So its work counts as lost only as
  // far as it grew beside that of the ranks that were spared.
  double most_share_of_work(uint32_t rank, const std::vector<bool>& hit) const {
    std::vector<uint32_t> spared;
    for (const Peers& peers : replay_.groups)
      std::ranges::copy_if(peers.few, std::back_inserter(spared),
                           [&](uint32_t of) { return !spent_[of]; });
    std::array<double, 2> own_ns{};
    std::array<double, 2> spared_ns{};
    for (size_t plane = 0; plane < replay_.planes(); ++plane) {
      const size_t then = hit[replay_.sample.moment_of(plane)] ? 1 : 0;
      own_ns[then] += replay_.read(plane, std::nullopt, {&rank, 1})[0];
      spared_ns[then] += mean(replay_.read(plane, std::nullopt, spared));
    }
    if (spared_ns[0] <= kLeastShareOfStep * spared_ns[1] || own_ns[1] * spared_ns[0] == 0) return 1;
    return std::clamp(kDoubtOfGrowth * (1 - own_ns[0] * spared_ns[1] / (own_ns[1] * spared_ns[0])),
                      0.0, 1.0);
  }

  Cause take_away(Finding finding, uint32_t worst, const std::vector<bool>& hit,
                  std::span<const double> shares) {
    const Sample& sample = replay_.sample;
    Removal removal = {finding.ranks, {}};
    double own_steps = 0;
    for (uint32_t plane = 0; plane < sample.planes(); ++plane) {
      if (!hit[sample.moment_of(plane)]) continue;
      removal.planes.push_back(plane);
      own_steps += replay_.moment(plane).steps.count;
    }
    if (removal.planes.empty()) finding.lost_ns = finding.excess_ns * finding.touched_steps;
    const double most_of_work = most_share_of_work(worst, hit);
    std::vector<double> by_column(sample.columns());
    double held_ns = 0;
    double as_turns_ns = 0;
    for (const size_t plane : removal.planes) {
      const double share = shares[sample.moment_of(plane)];
      const double weight = removal.weights.emplace_back(replay_.moment(plane).steps.count *
                                                         finding.touched_steps / own_steps);
      for (size_t column = 0; column < sample.columns(); ++column)
        by_column[column] += share * sample.line(plane, column)[worst];
      // Time lost inside a wait is in no phase. It held the others up as far as all were waiting.
      double waited_ns = 0;
      for (const size_t column : replay_.phases.slack)
        waited_ns += sample.line(plane, column)[worst];
      const double ns = std::clamp(replay_.unpaced_ns(plane), 0.0, share * waited_ns);
      held_ns += weight * ns;
      as_turns_ns += weight * std::min(ns, least_turns_ns(replay_, plane));
    }
    finding.lost_ns += held_ns;
    finding.column = main_column(by_column);
    replay_.take_away(removal, [&](size_t plane, size_t, std::span<float> values) {
      for (float& ns : values)
        ns *= static_cast<float>(1 - std::min(shares[sample.moment_of(plane)], most_of_work));
    });
    if (kind_ == Finding::Kind::kStopped) set_standstill_aside(removal, finding);
    return {.finding = std::move(finding),
            .removals = {std::move(removal)},
            .held_ns = held_ns,
            .held_as_turns_ns = as_turns_ns};
  }

  // Ticks in which all waited for a stopped rank say nothing about the program, and would put a
  // hole in every lasting cause. What was taken from them is settled at once.
  void set_standstill_aside(Removal& removal, Finding& finding) {
    std::vector<uint32_t> idle;
    for (size_t place = 0; place < removal.planes.size(); ++place) {
      const Moment& moment = replay_.moment(removal.planes[place]);
      if (!moment.by_clock || replay_.paced_ns(removal.planes[place]) >
                                  kLeastShareOfStep * moment.wall_ns / moment.steps.count)
        continue;
      idle.push_back(removal.planes[place]);
      const std::span<float> taken(&removal.ns[removal.offset(place, 0)], removal.offset(1, 0));
      for (size_t k = 0; k < removal.columns.size(); ++k)
        finding.lost_ns += removal.weights[place] *
                           largest(taken.subspan(removal.offset(0, k), removal.ranks.size()));
      std::ranges::fill(taken, 0.0F);
    }
    const std::vector<uint32_t> others = all_but(idle, replay_.planes());
    for (size_t i = 0; i < idle.size() && !others.empty(); ++i)
      replay_.set_aside(idle[i], others[others.size() - 1 - i % others.size()]);
  }

  Replay& replay_;
  Finding::Kind kind_;
  std::span<const Moment> moments_;
  std::vector<Interval> intervals_;
  std::vector<bool> spent_;  // By rank: already in a cause, or not selected.
};

}  // namespace

std::vector<Cause> take_interference(Replay& replay) {
  std::vector<Cause> causes;
  for (const Finding::Kind kind : {Finding::Kind::kStopped, Finding::Kind::kCoreTaken}) {
    Search search(replay, kind, causes);
    for (size_t sets = 0; sets < kMostCauses; ++sets) {
      std::optional<Cause> cause = search.take_next();
      if (!cause) break;
      causes.push_back(std::move(*cause));
    }
  }
  return causes;
}

}  // namespace laggard::analysis
