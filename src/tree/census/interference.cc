#include "tree/census/interference.h"

#include <algorithm>
#include <cstdlib>

#include "format/process_facts.h"
#include "tree/census/loss_dater.h"

namespace laggard::tree {
namespace {

// At about 15 bytes each, these two keep the list small beside even a small block.
constexpr size_t kMostIntervals = 16;
constexpr size_t kMostRangesOfAnInterval = 64;
// Dating a loss in ticks reads every value around it. Only a tile's worst few get that.
constexpr size_t kMostDatedInTicks = 64;
// Intervals are alike if their times are within this factor, and their ends within a step or an
// eighth of their length.
constexpr double kLikeTimes = 1.5;
constexpr uint64_t kLengthPerLooseStep = 8;
// One rank's intervals run on across a shorter pause, since the counts are only samples.
constexpr uint64_t kPauseSteps = 2;
// Unless the time lost in a step changes by more than this factor. With a larger one, a spell takes
// in the scraps before it, and seems to begin too early.
constexpr double kLikeRates = 2;

double lost_ns(const Interference& interval) {
  return static_cast<double>(interval.off_core_ns + interval.stopped_ns);
}

bool within_factor(double a, double b, double factor) { return a <= factor * b && b <= factor * a; }

bool same_cause(const Interference& a, const Interference& b) {
  return (a.stopped_ns > a.off_core_ns) == (b.stopped_ns > b.off_core_ns);
}

bool are_alike(const Interference& a, const Interference& b) {
  const uint64_t slack = std::max<uint64_t>(1, a.steps.count / kLengthPerLooseStep);
  const auto near = [&](uint64_t x, uint64_t y) {
    return std::max(x, y) - std::min(x, y) <= slack;
  };
  return a.steps.overlaps(b.steps) && near(a.steps.first, b.steps.first) &&
         near(a.steps.end(), b.steps.end()) && same_cause(a, b) &&
         within_factor(lost_ns(a), lost_ns(b), kLikeTimes);
}

bool runs_on(const Interference& earlier, const Interference& later) {
  const auto rate = [](const Interference& interval) {
    return lost_ns(interval) / static_cast<double>(interval.steps.count);
  };
  return later.steps.first < earlier.steps.end() + kPauseSteps && same_cause(earlier, later) &&
         within_factor(rate(earlier), rate(later), kLikeRates);
}

// Returns false, and changes nothing, if that would name a rank twice or too many ranges.
bool absorb(Interference& into, const Interference& alike) {
  const int64_t own = count_of(into.ranks), added = count_of(alike.ranks);
  std::vector<RankRange> ranks = into.ranks;
  ranks.insert(ranks.end(), alike.ranks.begin(), alike.ranks.end());
  ranks = merged(std::move(ranks));
  if (ranks.size() > kMostRangesOfAnInterval || count_of(ranks) != own + added) return false;
  into.ranks = std::move(ranks);
  const auto mean = [&](int64_t ns, int64_t added_ns) {
    return static_cast<int64_t>((__int128{ns} * own + __int128{added_ns} * added) / (own + added));
  };
  into.off_core_ns = mean(into.off_core_ns, alike.off_core_ns);
  into.stopped_ns = mean(into.stopped_ns, alike.stopped_ns);
  return true;
}

// Steps count from the block's first. One rank's loss holds up all, so the longest loss is the
// worst, however few ranks share it.
void keep_worst(std::vector<Interference> intervals, wire::Census& census) {
  std::ranges::stable_sort(intervals, std::greater{}, lost_ns);
  std::vector<Interference> kept;
  for (Interference& interval : intervals) {
    const auto takes_it = [&](Interference& into) {
      return are_alike(into, interval) && absorb(into, interval);
    };
    if (std::ranges::any_of(kept, takes_it)) continue;
    if (kept.size() < kMostIntervals) {
      kept.push_back(std::move(interval));
    } else {
      census.set_more_interference(true);
    }
  }
  census.clear_interference();
  for (const Interference& interval : kept)
    *census.add_interference() = format::to_message(interval, 0);
}

int64_t to_ns(uint64_t us) {
  return static_cast<int64_t>(std::min<uint64_t>(us, kMaxStepNs / 1000)) * 1000;
}

int64_t least_dated_ns(const TileView& tile, bool by_clock) {
  std::vector<int64_t> losses_ns;
  for (const HeardProcess& process : tile.processes) {
    for (const wire::Observation::Interval& seen : process.observed().intervals())
      losses_ns.push_back(to_ns(seen.off_core_us()));
  }
  if (!by_clock || losses_ns.size() <= kMostDatedInTicks) return 0;
  std::ranges::nth_element(losses_ns, losses_ns.end() - kMostDatedInTicks);
  return *(losses_ns.end() - kMostDatedInTicks);
}

void add_intervals(const TileView& tile, uint32_t place, std::span<const double> peers_ns,
                   int64_t dated_from_ns, std::vector<Interference>& intervals) {
  const size_t others = intervals.size();
  const uint32_t rank = tile.ranks.first + place;
  const StepRange block = tile.steps;
  for (const wire::Observation::Interval& seen : tile.processes[place].observed().intervals()) {
    StepRange steps{seen.first_step(), seen.steps()};
    if (seen.stopped_us() == 0 && to_ns(seen.off_core_us()) >= dated_from_ns)
      steps = date_loss(tile, peers_ns, place, steps, to_ns(seen.off_core_us()));
    const StepRange inside = steps.within(block);
    if (inside.count == 0) continue;
    const auto part = [&](uint64_t us) {
      return static_cast<int64_t>(__int128{to_ns(us)} * inside.count / steps.count);
    };
    Interference interval = {{{rank, 1}},
                             {inside.first - block.first, inside.count},
                             part(seen.off_core_us()),
                             part(seen.stopped_us())};
    if (intervals.size() == others || !runs_on(intervals.back(), interval)) {
      intervals.push_back(std::move(interval));
      continue;
    }
    Interference& earlier = intervals.back();
    earlier.steps.count = interval.steps.end() - earlier.steps.first;
    earlier.off_core_ns += interval.off_core_ns;
    earlier.stopped_ns += interval.stopped_ns;
  }
}

}  // namespace

void list_interference(const TileView& tile, bool by_clock, wire::Census& census) {
  const std::vector<double> peers_ns = by_clock ? peers_work_ns(tile) : std::vector<double>();
  const int64_t dated_from_ns = least_dated_ns(tile, by_clock);
  std::vector<Interference> intervals;
  for (uint32_t i = 0; i < tile.ranks.count; ++i) {
    const HeardProcess& process = tile.processes[i];
    add_intervals(tile, i, peers_ns, dated_from_ns, intervals);
    const bool ran = process.state == wire::Rows::RUNNING || process.recorded > tile.steps.first;
    if (ran && process.observed().threads() == 0) {
      census.set_scheduler_unread(true);
    }
  }
  keep_worst(std::move(intervals), census);
}

void join_interference(wire::Census& into, const wire::Census& higher, uint32_t ranks) {
  std::vector<Interference> intervals;
  for (const auto* list : {&into.interference(), &higher.interference()}) {
    for (const format::Interference& interval : *list) {
      intervals.push_back(format::from_message(interval, 0, ranks));
    }
  }
  keep_worst(std::move(intervals), into);
  if (higher.more_interference()) into.set_more_interference(true);
  if (higher.scheduler_unread()) into.set_scheduler_unread(true);
}

}  // namespace laggard::tree
