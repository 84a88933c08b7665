// Finds work that others stand idle for: that of ranks or of groups that run one after another, and
// that of single threads.
#include <algorithm>

#include "analysis/causes/account.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Among fewer ranks, some wait is as long as all their parts by chance.
constexpr uint32_t kFewInTurn = 8;

// A cause that is all of a region's time in these planes.
Cause whole_region(const Replay& replay, Kind kind, size_t column,
                   const std::optional<When>& when = {}) {
  Cause cause = new_cause(replay, {.kind = kind, .column = column}, &replay.groups[0],
                          {all_but({}, replay.sample.ranks()), {}, {column}}, when);
  replay.measure(cause.removals[0],
                 [](size_t, size_t, std::span<float> ns) { std::ranges::fill(ns, 0.0F); });
  return cause;
}

// The time of the moments in which a region runs, less what their other work usually takes.
double span_ns(const Series& series, std::span<const double> paced_ns, size_t column) {
  std::array<double, 2> walls_ns{};
  std::array<double, 2> others_ns{};
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const double own_ns = series.load_of(i, column).max_ns;
    walls_ns[own_ns > 0] += series.moments[i].recorded_ns;
    others_ns[own_ns > 0] += paced_ns[i] - own_ns;
  }
  // The odd tick without it is only a part of a step.
  const bool has_usual =
      others_ns[0] > 0 && (!series.in_ticks() || walls_ns[0] > kLargeLoss * walls_ns[1]);
  return walls_ns[1] - others_ns[1] * (has_usual ? walls_ns[0] / others_ns[0] : 1);
}

// At a lock the order changes, but in most steps each rank waits for one part more than another.
bool is_a_ladder(const Replay& replay, size_t wait, size_t column) {
  if (replay.series.in_ticks() || replay.is_summed()) return false;
  const auto planes = thinned<uint32_t>(replay.planes_with(column), kFewPlanes);
  const auto fits = [&](uint32_t plane) {
    std::vector<float> ns =
        gather(replay.recorded.line(plane, wait), all_but({}, replay.sample.ranks()));
    std::ranges::sort(ns);
    const double part_ns = replay.load(plane, column).mean_ns;
    return std::ranges::all_of(indexes(ns.size()), [&](size_t i) {
      return std::abs(ns[i] - ns[0] - i * part_ns) < kLargeLoss * (ns.size() - 1) * part_ns;
    });
  };
  return filtered(planes, fits).size() > kNearlyAlways * planes.size();
}

// Whether a wait shows the ranks' queue for a region, which no transfer can imitate.
bool shows_a_queue(const Replay& replay, size_t column) {
  const bool are_few = replay.sample.ranks() < kFewInTurn;
  return std::ranges::any_of(replay.phases.slack, [&](size_t wait) {
    if (is_a_ladder(replay, wait, column)) return true;
    const double ns = growth_by_rank_ns(replay.recorded, wait);
    // Among few ranks any wait may grow, but hardly by just what each takes in the region.
    return are_few ? std::abs(ns / replay.series.regions[column].mean_ns - 1) < kLargeLoss : ns > 0;
  });
}

// Waiting in every step could be for anything, unless the steps hold nothing else, or it rises and
// falls with the region's share of the work. All times grow together when a mesh does.
bool is_waited_for(const Replay& replay, size_t column) {
  const Series& series = replay.series;
  if (replay.sample.ranks() < kFewInTurn) return false;
  if (series.regions[column].mean_ns >= kNearlyWhole * series.work.mean_ns) return true;
  const auto own = mapped(indexes(series.moments.size()), [&](size_t i) {
    return series.load_of(i, column).mean_ns / (series.moments[i].work.mean_ns + 1);
  });
  const auto waits = mapped(series.moments, [](const Moment& of) {
    return (of.recorded_ns - of.work.max_ns) / (of.work.mean_ns + 1);
  });
  return !series.in_ticks() && !replay.is_summed() && correlation(own, waits) > 0.5;
}

// Each rank's part in the region's first step, or nothing unless all wait for those of the others.
// Ticks cut the region's runs anywhere, so all of them count. The last wait may end in the next.
std::vector<float> parts_in(const Replay& replay, size_t column, std::span<const uint32_t> planes) {
  if (!replay.series.in_ticks()) planes = planes.first(1);
  const std::vector<uint32_t> ranks = all_but({}, replay.sample.ranks());
  std::vector<float> own(ranks.size());
  std::vector<float> waits(ranks.size());
  const auto add = [](std::vector<float>& sums, std::span<const float> more) {
    std::ranges::transform(sums, more, sums.begin(), std::plus{});
  };
  for (size_t i = 0; i < planes.size(); ++i) {
    const bool ends = i + 1 == planes.size() || planes[i + 1] > planes[i] + 1;
    add(own, replay.sample.line(planes[i], column));
    add(waits, replay.recorded.totals(planes[i], replay.phases.slack, ranks, ends ? 2 : 1));
  }
  return 2 * std::ranges::min(waits) > sum(own) - largest(own) ? own : std::vector<float>();
}

// Among many regions of about one size, some fit any transfer by chance.
bool has_lookalikes(const Series& series, std::span<const size_t> columns, size_t column) {
  const auto is_alike = [&, own_ns = series.regions[column].mean_ns](size_t of) {
    const auto [less_ns, more_ns] = std::minmax(own_ns, series.regions[of].mean_ns);
    return less_ns > kNearlyAlways * more_ns;
  };
  return filtered(columns, is_alike).size() > kMostCauses;
}

}  // namespace

// The time that such a region fills is that of all ranks there, added up. Any other amount may be
// communication, or ranks that ran ahead and now meet again.
Causes find_turns(const Replay& replay) {
  if (replay.model().pipeline()) return {};  // Its filling and draining explain the waiting.
  Causes causes;
  const Series& series = replay.series;
  const uint32_t ranks = replay.sample.ranks();
  // A wait that has slow transfers sets the pace only with those, and not with its whole time.
  const std::vector<size_t> columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
    return std::ranges::count(replay.phases.slack, of) == 0;
  });
  const auto paced_ns = mapped(indexes(series.moments.size()), [&](size_t i) {
    return sum_of(columns, [&](size_t of) { return series.load_of(i, of).max_ns; });
  });
  for (const size_t column : columns) {
    if (is_wait(replay.trace, column)) continue;
    const double own_ns = series.regions[column].mean_ns;
    if ((1 - kLargeLoss) * own_ns * ranks > series.recorded_ns) continue;  // No span is so long.
    const std::vector<uint32_t> planes = replay.planes_with(column);
    const double all_ns = own_ns * ranks;
    const double misfit_ns = std::abs(span_ns(series, paced_ns, column) - all_ns);
    if (ranks == 1 || planes.empty() || all_ns < kLeastExcess * series.recorded_ns ||
        misfit_ns > kLargeLoss * (all_ns - own_ns))
      continue;
    const bool queues = shows_a_queue(replay, column);
    if (!queues && 4 * planes.size() > 3 * replay.planes() &&
        (has_lookalikes(series, columns, column) || !is_waited_for(replay, column)))
      continue;
    const std::vector<float> parts = parts_in(replay, column, planes);
    if (sum(parts) == 0) continue;
    // The parts of a few heavy ranks add up to the span more easily by chance.
    const bool is_even = 3 * quantile(parts, kRestQuantile) > largest(parts);
    const double longest_ns = largest(parts) / sum(parts) * all_ns;
    if (!is_even && (longest_ns > kNearlyAlways * all_ns || misfit_ns > kLeastExcess * all_ns))
      continue;
    const When when = {Shape::kScattered, planes};

    // Steps show the heavy ranks as they would be if all ran at once, so the next search may too.
    causes.push_back(is_even || series.in_ticks()
                         ? whole_region(replay, Kind::kTurns, column, when)
                         : new_cause(replay, {.kind = Kind::kTurns, .column = column},
                                     replay.groups.data(), {}, when));
    Cause& cause = causes.back();
    cause.finding.is_doubtful = !queues;
    // Pricing adds what the replay shows of it.
    cause.finding.lost_ns =
        all_ns - longest_ns - (replay.play_ns() - replay.play_ns(replay.shifted(cause, -1)));
    // Evening out what runs in turn saves nothing.
    cause.turns_ns = series.in_ticks() ? all_ns - own_ns : series.regions[column].imbalance_ns();
    // That waiting is explained now, and is no slowdown besides.
    for (const size_t plane : planes) {
      const Load load = replay.load(plane, column);
      cause.unpaced_ns[plane] = std::max(load.mean_ns * ranks - load.max_ns, 0.0);
    }
  }
  return causes;
}

// They do so if the waiting for that is the shorter one's work.
Causes find_turns_of_groups(const Replay& replay) {
  if (replay.groups.size() != 2 || replay.horizon() >= 2) return {};
  const double shorter_ns = std::ranges::min(mapped(replay.groups, [&](const Peers& peers) {
    return replay.over_run([&](size_t of) { return middle(replay.read(of, {}, peers.few)); });
  }));
  const double turns_ns = replay.over_run([&](size_t of) { return least_turns_ns(replay, of); });
  if (std::abs(turns_ns - shorter_ns) >= kLargeLoss * shorter_ns) return {};
  return {new_cause(replay,
                    {.kind = Kind::kTurns,
                     .group = replay.groups[0].name,
                     .next_group = replay.groups[1].name,
                     .lost_ns = shorter_ns},
                    &replay.groups[0])};
}

Causes find_idle_threads(const Replay& replay) {
  Causes causes;
  for (const size_t column : replay.phases.pace_columns()) {
    if (replay.trace.regions()[column].nature != Nature::kIdleThreads) continue;
    Cause& cause = causes.emplace_back(whole_region(replay, Kind::kIdleThreads, column));
    const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
    Finding& finding = cause.finding;
    finding.ranks = ranks_over(by_rank, 0.5);
    finding.column = replay.trace.parent_of(column).value_or(column);
    cause.excess_ns = mean(pick(by_rank, finding.ranks));
    finding.excess_ns = cause.excess_ns / finding.touched_steps;
  }
  return causes;
}

}  // namespace laggard::analysis
