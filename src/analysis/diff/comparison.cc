#include "analysis/diff/comparison.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "analysis/patterns/statistics.h"
#include "query/rank_sums.h"

namespace laggard::analysis {
namespace {

// Smaller differences than this share are never a change. Wall time also holds start-up and
// whatever else the machine did, which no run shows the variation of.
constexpr double kLeastChange = 0.005;
constexpr double kLeastWallChange = 0.02;
// Larger ones always are, however unlike the runs' parts are.
constexpr double kSureChange = 0.2;
// The allowance stays below that, since ticks round both totals up.
constexpr double kMostNoise = 0.18;
constexpr double kStandardErrors = 3;
// Neighbouring steps are alike, so noise is also judged from this many long parts of each run.
constexpr size_t kParts = 16;
// Parts alternate if neighbours differ so many times as much as those that are two apart.
constexpr double kLeastRhythm = 3;
// A spike stands above the steps within so many of it.
constexpr size_t kSpikeReach = 3;
// Labels whose strides are nearer than this ratio are a time, and no count of summed steps.
constexpr double kLeastSumRatio = 1.2;
// With more or fewer steps, a step is still the same thing if its work is within this ratio.
constexpr double kLikeWork = 1.1;

double time_of(const RunProfile::Row& row, WallSource source) {
  return wall_ns(source, row.clock_ns, row.all_regions.among_running.mean_ns,
                 row.work.among_running.max_ns);
}

// Ticks lengthen as a run goes on. This is the work in each of `parts` equal spans of its time.
std::vector<double> work_of_spans(const RunProfile& run, WallSource source, size_t parts) {
  const auto length_ns = [&](const RunProfile::Row& of) { return time_of(of, source) + 1; };
  const double span_ns = sum_of(run.rows, length_ns) / parts;
  std::vector<double> work_ns(parts, 1);
  double from = 0;
  for (const RunProfile::Row& row : run.rows) {
    const double to = from + length_ns(row) / span_ns;
    for (auto part = static_cast<size_t>(from); part < parts && part < to; ++part) {
      const double inside = std::min(to, part + 1.0) - std::max(from, 1.0 * part);
      work_ns[part] += row.work.mean_ns * inside * span_ns / length_ns(row);
    }
    from = to;
  }
  return work_ns;
}

// The middle steps' mean in each of `parts` equal numbers of rows, which a program's own rare long
// steps do not move.
std::vector<double> times_of_parts(const RunProfile& run, WallSource source, size_t parts) {
  if (!run.counts_steps) return work_of_spans(run, source, parts);
  std::vector<std::vector<double>> steps_ns(parts);
  for (size_t i = 0; i < run.rows.size(); ++i) {
    const RunProfile::Row& row = run.rows[i];
    steps_ns[i * parts / run.rows.size()].push_back(time_of(row, source) /
                                                    static_cast<double>(row.steps.count));
  }
  return mapped(steps_ns, [](const std::vector<double>& part) { return middle(part) + 1; });
}

// The standard error of B's total over A's, if each part varies alone and in proportion to its
// length. Ratios remove the phases that both runs have, and their differences remove a trend.
double standard_error(const std::vector<double>& a_ns, const std::vector<double>& b_ns) {
  // The median difference of two normal draws is about their standard deviation.
  const auto deviation = [&](size_t apart) {
    return median(mapped(indexes(std::min(apart, a_ns.size()), a_ns.size()), [&](size_t i) {
      return std::abs(std::log(b_ns[i] / a_ns[i] * a_ns[i - apart] / b_ns[i - apart]));
    }));
  };
  // A change in every second part is a rhythm, and no chance.
  const bool alternates = a_ns.size() >= kParts && kLeastRhythm * deviation(2) < deviation(1);
  return deviation(alternates ? 2 : 1) * std::sqrt(dot(a_ns, a_ns)) / sum(a_ns);
}

// Of rare long steps, which no median sees, as shares of A's total.
struct Spikes {
  double standard_error = 0;
  double change = 0;  // By how much their sums differ.
};

// They are chance only as far as both runs have them, and in different steps.
Spikes spikes_of(const std::array<RunProfile, 2>& runs, bool by_wall_clock) {
  const auto& [a, b] = runs;
  if (!a.counts_steps || !b.counts_steps) return {};
  std::array<std::vector<double>, 2> spikes;
  double total_ns = 1;
  for (size_t side = 0; side < runs.size(); ++side) {
    const std::vector<double> ns = mapped(runs[side].rows, [&](const RunProfile::Row& row) {
      return time_of(row, runs[side].source(by_wall_clock)) / row.steps.count;
    });
    if (side == 0)
      total_ns += dot(ns, mapped(a.rows, [](const auto& of) { return of.steps.count; }));
    spikes[side] = despiked(ns, kSpikeReach);
    for (size_t i = 0; i < ns.size(); ++i) spikes[side][i] = std::max(ns[i] - spikes[side][i], 0.0);
  }
  std::array<double, 2> squares = {};
  for (size_t side = 0; side < runs.size(); ++side) {
    const std::vector<RunProfile::Row>& others = runs[1 - side].rows;
    for (size_t i = 0; i < spikes[side].size(); ++i) {
      const auto same = std::ranges::lower_bound(others, runs[side].rows[i].steps.first, {},
                                                 [](const auto& of) { return of.steps.first; });
      // A widened window holds enough steps for the medians to see.
      if (runs[side].rows[i].steps.count > 1 ||
          (same != others.end() && same->steps != runs[side].rows[i].steps))
        continue;
      const double theirs_ns = same == others.end() ? 0 : spikes[1 - side][same - others.begin()];
      if (spikes[side][i] > 2 * theirs_ns)
        squares[side] += std::pow(spikes[side][i] - theirs_ns, 2);
    }
  }
  return {std::sqrt(2 * std::ranges::min(squares)) / total_ns,
          std::abs(sum(spikes[1]) - sum(spikes[0])) / total_ns};
}

// The share by which two such runs may differ by chance. Single steps count where a few long ones
// are much of the run.
double noise_share(const std::array<RunProfile, 2>& runs, bool by_wall_clock) {
  const auto& [a, b] = runs;
  const size_t rows = std::min(a.rows.size(), b.rows.size());
  double error = 0;
  const bool in_step = a.counts_steps && b.counts_steps && a.rows.size() == b.rows.size();
  for (const size_t parts : {kParts, in_step ? rows : kParts}) {
    const auto times = [&](const RunProfile& of) {
      return times_of_parts(of, of.source(by_wall_clock), std::min(parts, rows));
    };
    error = std::max(error, standard_error(times(a), times(b)));
  }
  const double least = by_wall_clock ? kLeastWallChange : kLeastChange;
  const auto allowance = [&](double of) {
    return std::clamp(kStandardErrors * of, least, kMostNoise);
  };
  // Spikes excuse no change in the other steps.
  const Spikes spikes = spikes_of(runs, by_wall_clock);
  return std::min(allowance(std::hypot(error, spikes.standard_error)),
                  allowance(error) + spikes.change);
}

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
    ns += time_of(row, source);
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
  }
}

// Zero unless samples gave the region its time in that run.
double sampling_error_ns(const query::Trace& trace, const RegionChange& change) {
  const std::optional<size_t> column = trace.column_of(change.region.name);
  return column ? static_cast<double>(trace.regions()[*column].sampling_error_ns) : 0;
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
    const double error_ns = sampling_error_ns(a.trace, change) + sampling_error_ns(b.trace, change);
    change.doubtful |= error_ns > 0 && std::abs(change.change_ns()) <= error_ns;
    for (const RunProfile& run : runs) change.doubtful |= run.folded.contains(change.region.name);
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
    for (const RunProfile::Row& row : run.rows) ns += time_of(row, run.source(by_wall_clock));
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
