#include "analysis/diff/comparison.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "analysis/diff/noise.h"
#include "analysis/patterns/statistics.h"
#include "query/earlier_samples.h"
#include "query/rank_sums.h"

namespace laggard::analysis {
namespace {

// A region's change of under this share is not worth a doubt.
constexpr double kSureChange = 0.2;
// Labels whose strides are nearer than this ratio are a time, and no count of summed steps.
constexpr double kLeastSumRatio = 1.2;
// With more or fewer steps, a step is still the same thing if its work is within this ratio.
constexpr double kLikeWork = 1.1;

// The one measure of a run without clock or waits that is the same at every width of window.
double busiest_rank_ns(const ComparedRun& run, StepRange steps) {
  query::Selection work = run.selection;
  work.steps = steps;
  work.columns = run.trace.columns_of_kind(RegionKind::kWork);
  return std::ranges::max(query::sum_by_rank(run.trace, work));
}

// Whether the ranks' waits make up for much of their uneven work. No wait is missing then, and
// the sums differ because teams that never meet ended apart.
bool has_teams(const ComparedRun& run, StepRange steps) {
  constexpr double kLeastMadeUp = 0.1;
  const auto range_ns = [&](RegionKind kind) {
    query::Selection own = run.selection;
    own.steps = steps;
    own.columns = run.trace.columns_of_kind(kind);
    const auto [least_ns, most_ns] = std::ranges::minmax(query::sum_by_rank(run.trace, own));
    return most_ns - least_ns;
  };
  return range_ns(RegionKind::kWait) > kLeastMadeUp * range_ns(RegionKind::kWork);
}

// A range of steps takes whole windows. Each run gets the steps that the other's windows add too.
RunProfile profile_of(const ComparedRun& run, const ComparedRun& other) {
  query::Selection selection = run.selection;
  StepRange& steps = selection.steps;
  for (StepRange last = {}; run.selection.steps == other.selection.steps && last != steps;) {
    last = steps;
    for (const query::Trace* trace : {&run.trace, &other.trace}) {
      if (last.first < trace->steps())
        steps = merged<uint64_t>({steps, trace->whole_windows(last)})[0];
    }
  }
  return {run.trace, selection, run.name};
}

// Whether a step of one run is the sum of more of the program's than one of the other is. Their
// labels then rise that many times as fast, and their work is far nearer to that ratio than to
// none.
bool sum_steps_differently(const RunProfile& a, const RunProfile& b) {
  const auto [less, more] = std::minmax(a.label_stride, b.label_stride);
  if (less <= 0 || more < kLeastSumRatio * less) return false;
  const double ratio = std::log(1.0 * b.label_stride / a.label_stride);
  const double work_ratio =
      std::log((b.work.mean_ns + 1) / b.saved_steps / (a.work.mean_ns + 1) * a.saved_steps);
  return 2 * std::abs(work_ratio - ratio) < std::abs(work_ratio);
}

// Whether both totals are the time of the same job. That of a range of times or of ticks is only
// the range's length, and widened windows may add other steps to a range in each run.
bool totals_are_alike(const RunProfile& a, const RunProfile& b) {
  if (a.cut_short || b.cut_short) return false;
  const bool same_steps = !sum_steps_differently(a, b);
  if (a.reaches_end && b.reaches_end) {
    // Or from one time on, unless the windows that it cuts begin far enough apart to matter.
    return (a.covered.first == b.covered.first && (same_steps || a.covered.first == 0)) ||
           (a.selected.first != b.selected.first &&
            std::abs(a.covered_ns.first - b.covered_ns.first) <
                kLeastChange * std::min(a.covered_ns.count, b.covered_ns.count));
  }
  return a.counts_steps && b.counts_steps && same_steps && a.covered == b.covered;
}

// Where a library guesses the steps, a change to the program can cut the same job differently.
bool steps_are_alike(const RunProfile& a, const RunProfile& b) {
  if (!a.counts_steps || !b.counts_steps || sum_steps_differently(a, b)) return false;
  if (a.steps() == b.steps()) return true;
  const auto alike = [](double x, double y) { return x <= y * kLikeWork && y <= x * kLikeWork; };
  const double a_ns = a.work.mean_ns / static_cast<double>(a.saved_steps);
  const double b_ns = b.work.mean_ns / static_cast<double>(b.saved_steps);
  // How far a run got is then all that tells its speed.
  return alike(a_ns, b_ns) || alike(a_ns * a.ranks, b_ns * b.ranks) || !totals_are_alike(a, b);
}

// The average of the steps that the other run got to, if that was cut short before this one's end.
// Otherwise a set-up, or any other phase, would weigh more in one of them.
std::optional<double> shared_step_ns(const RunProfile& run, const RunProfile& other,
                                     WallSource source) {
  if (!run.outlasts(other)) return std::nullopt;
  double ns = 0, steps = 0;
  for (const RunProfile::Row& row : run.rows) {
    if (row.steps.first >= other.covered.end()) break;
    ns += row.time_ns(source);
    steps += static_cast<double>(row.steps.count);
  }
  return steps > 0 ? std::optional(ns / steps) : std::nullopt;
}

auto named(std::vector<RegionChange>& regions, const std::string& name) {
  return std::ranges::find(regions, name, [](const RegionChange& of) { return of.region.name; });
}

std::vector<RegionChange> match_regions(const std::array<RunProfile, 2>& runs) {
  std::vector<RegionChange> regions;
  for (size_t side = 0; side < runs.size(); ++side) {
    const auto steps = static_cast<double>(runs[side].saved_steps);
    for (const auto& [region, load] : runs[side].regions) {
      auto found = named(regions, region.name);
      if (found == regions.end()) found = regions.insert(found, {region});
      found->total_ns[side] = runs[side].total_ns(load);
      const auto a_step = [&](const Load& of) {
        return Load{of.max_ns / steps, of.mean_ns / steps};
      };
      found->step_loads[side] = a_step(load.among_running);
      found->workers_loads[side] = a_step(load.among_workers);
    }
  }
  return regions;
}

// Samples name the functions inside a region in one run, and may name others or none in the next.
// Such regions are counted with the nearest one around them that both runs have, if that explains
// its change.
void fold_lone_regions(std::vector<RegionChange>& regions, const query::Trace& a,
                       const query::Trace& b) {
  std::map<std::string, std::vector<RegionChange>> inside;
  for (const RegionChange& lone : regions) {
    const query::Trace& own = lone.step_loads[0] ? a : b;
    const query::Trace& other = lone.step_loads[0] ? b : a;
    if (lone.step_loads[0] && lone.step_loads[1]) continue;
    std::optional<size_t> outer = own.column_of(lone.region.name);
    do outer = own.parent_of(outer.value_or(0));
    while (outer && !other.column_of(own.regions()[*outer].name));
    if (outer && own.regions()[*outer].kind == lone.region.kind)
      inside[own.regions()[*outer].name].push_back(lone);
  }
  for (const auto& [name, parts] : inside) {
    if (named(regions, name) == regions.end()) continue;
    RegionChange whole = *named(regions, name);
    for (const RegionChange& part : parts) {
      const size_t side = part.step_loads[0] ? 0 : 1;
      whole.total_ns[side] += part.total_ns[side];
      whole.step_loads[side] = whole.step_loads[side].value_or(Load{}) +=
          part.step_loads[side].value_or(Load{});
      whole.workers_loads[side] += part.workers_loads[side];
      whole.included.push_back(part.region.name);
    }
    if (std::abs(whole.change_ns()) >= std::abs(named(regions, name)->change_ns())) continue;
    for (const RegionChange& part : parts) regions.erase(named(regions, part.region.name));
    *named(regions, name) = std::move(whole);
  }
}

// A region that grew may only have taken over the time of names that are gone, and the reverse.
void mark_doubtful(std::vector<RegionChange>& regions) {
  for (RegionChange& change : regions) {
    const size_t side = change.change_ns() > 0 ? 0 : 1;
    const double lone_ns = sum(mapped(regions, [&](const RegionChange& of) {
      return !of.step_loads[1 - side] && of.region.kind == change.region.kind ? of.total_ns[side]
                                                                              : 0;
    }));
    change.doubtful = change.step_loads[0] && change.step_loads[1] &&
                      2 * lone_ns > std::abs(change.change_ns()) &&
                      std::abs(change.change_ns()) > kSureChange * change.total_ns[0];
    if (change.doubtful) change.error_ns = std::min(lone_ns, change.total_ns[1 - side]);
  }
}

// Zero unless samples gave the region its time in that run.
double sampling_error_ns(const query::Trace& trace, const RegionChange& change) {
  const std::optional<size_t> column = trace.column_of(change.region.name);
  return column ? static_cast<double>(trace.regions()[*column].sampling_error_ns) : 0;
}

// A function took no less than nothing, and no more than all regions together.
double error_of_difference_ns(const RegionChange& change, std::array<double, 2> errors_ns,
                              const std::array<RunProfile, 2>& runs) {
  const auto less_ns = [&](size_t side) {
    return std::min(errors_ns[side], change.total_ns[side]);
  };
  const auto more_ns = [&](size_t side) {
    const double room_ns = runs[side].total_ns(runs[side].all_regions) - change.total_ns[side];
    return std::min(errors_ns[side], std::max(room_ns, 0.0));
  };
  return std::max(less_ns(0) + more_ns(1), more_ns(0) + less_ns(1));
}

void sort_by_change(std::vector<RegionChange>& regions, const std::array<RunProfile, 2>& runs) {
  // Work that was only dealt out differently has the same mean, but its slowest process shows it.
  const bool knows_slowest = !runs[0].coarse && !runs[1].coarse;
  std::ranges::stable_sort(regions, std::greater{}, [&](const RegionChange& of) {
    const auto slowest_ns = [&](size_t side) {
      return of.step_loads[side].value_or(Load{}).max_ns * static_cast<double>(runs[side].steps());
    };
    const bool counts = knows_slowest && of.region.kind == RegionKind::kWork;
    return std::max(std::abs(of.change_ns()), counts ? std::abs(slowest_ns(1) - slowest_ns(0)) : 0);
  });
}

}  // namespace

std::string_view TimeChange::verdict() const {
  if (std::abs(change_ns()) <= noise_ns) return unseen_ns > noise_ns ? "unknown" : "same";
  if (std::abs(change_ns()) <= noise_ns + doubt_ns) return "unknown";
  return change_ns() < 0 ? "faster" : "slower";
}

Comparison::Comparison(const ComparedRun& a, const ComparedRun& b)
    : runs{profile_of(a, b), profile_of(b, a)},
      by_wall_clock(runs[0].has_wall_clock && runs[1].has_wall_clock),
      by_totals(totals_are_alike(runs[0], runs[1])),
      regions(match_regions(runs)) {
  fold_lone_regions(regions, a.trace, b.trace);
  mark_doubtful(regions);
  for (RegionChange& change : regions) {
    const std::array errors_ns = {sampling_error_ns(a.trace, change),
                                  sampling_error_ns(b.trace, change)};
    const double error_ns = errors_ns[0] + errors_ns[1];
    change.doubtful |= error_ns > 0 && std::abs(change.change_ns()) <= error_ns;
    change.error_ns += error_of_difference_ns(change, errors_ns, runs);
    const bool is_folded =
        runs[0].folded.contains(change.region.name) || runs[1].folded.contains(change.region.name);
    change.doubtful |= is_folded;
    if (is_folded || error_ns >= static_cast<double>(query::kUnstatedErrorNs))
      change.error_ns = INFINITY;
  }
  sort_by_change(regions, runs);
  by_busiest = std::ranges::any_of(runs, [&](const RunProfile& run) {
    return run.coarse && run.source(by_wall_clock) == WallSource::kSupposed;
  });
  // A tail lacks the time outside all regions, so it cannot be held against a finish.
  const auto after_ns = [&](const RunProfile& of) {
    return of.hung_ns + (ends_at_finishes() ? of.to_finish_ns.value_or(0) : of.to_last_tail_ns);
  };
  if (by_wall_clock && std::max(after_ns(runs[0]), after_ns(runs[1])) >= kWayOutNs)
    after_steps.ns = {after_ns(runs[0]), after_ns(runs[1])};
  TimeChange each_step;
  for (size_t side = 0; side < runs.size(); ++side) {
    const RunProfile& run = runs[side];
    double ns = 0;
    for (const RunProfile::Row& row : run.rows) ns += row.time_ns(run.source(by_wall_clock));
    if (by_busiest) {
      const double seen_ns = std::exchange(ns, busiest_rank_ns(side == 0 ? a : b, run.selected));
      is_blind |= run.has_waits && seen_ns > kLikeWork * ns;
    } else if (run.source(by_wall_clock) == WallSource::kSums && run.unreadable.empty() &&
               run.work.among_running.max_ns > kLikeWork * ns) {
      // A run is no shorter than one rank's work. If the sums say so, they lack most of the waits.
      const double busiest_ns = busiest_rank_ns(side == 0 ? a : b, run.selected);
      if (busiest_ns > kLikeWork * ns && !has_teams(side == 0 ? a : b, run.selected)) {
        ns = busiest_ns;
        lacks_waits = true;
      }
    }
    each_step.ns[side] = by_wall_clock
                             ? (ns + run.timed_gap_ns) / (run.saved_steps + run.timed_gap_steps)
                             : ns / run.saved_steps;
    total.ns[side] = each_step.ns[side] * run.steps() + after_steps.ns[side];
    total.doubt_ns += std::max(run.unlisted_tail_ns, run.untimed_end_ns);
    if (!by_busiest) {
      each_step.ns[side] = shared_step_ns(run, runs[1 - side], run.source(by_wall_clock))
                               .value_or(each_step.ns[side]);
    }
    if (!by_wall_clock) {
      total.ns[side] += after_steps.ns[side] = run.all_regions.tail_ns;
      const double doubt_ns = by_busiest ? 0 : sum_of(run.rows, &RunProfile::Row::doubt_ns);
      total.doubt_ns += run.with_gaps(doubt_ns);
      each_step.doubt_ns += doubt_ns / run.saved_steps;
    }
    // A hang is in no region's sum, but the ranks were in regions.
    const double hung_ns = std::min(run.hung_ns, after_steps.ns[side]);
    outside.ns[side] = std::round(total.ns[side] - hung_ns - run.total_ns(run.all_regions));
  }
  const double noise = noise_share(runs, by_wall_clock);
  total.unseen_ns = std::abs(runs[0].untimed_end_ns - runs[1].untimed_end_ns);
  total.noise_ns = noise * total.ns[0];
  each_step.noise_ns = noise * each_step.ns[0];
  if (steps_are_alike(runs[0], runs[1])) step = each_step;
}

bool Comparison::exact() const {
  return !by_busiest && !lacks_waits && total.doubt_ns == 0 &&
         std::ranges::none_of(runs, [&](const RunProfile& run) {
           return run.gap_steps > 0 || run.decoded || run.lacks_tails || run.may_end_untimed ||
                  (!run.lists_all_tails && !ends_at_finishes());
         });
}

}  // namespace laggard::analysis
