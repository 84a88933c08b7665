#include "analysis/diff/run_profile.h"

#include <cmath>
#include <map>
#include <optional>

#include "analysis/causes/hang.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/workers.h"
#include "model/error.h"
#include "model/text.h"
#include "query/figures.h"
#include "query/means.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// What one block adds. It is empty if the block cannot be read.
struct Piece {
  std::vector<RunProfile::Row> rows;
  std::vector<RunProfile::Sums> regions;
  std::string complaint;
};

int64_t label_stride_of(const query::Trace& trace, Range<size_t> blocks) {
  std::vector<double> strides;
  for (const size_t block : indexes(blocks.first, blocks.end())) {
    const std::span times(trace.block(block).times);
    if (times.size() < 2) continue;
    const size_t middle = times.size() / 2 - 1;
    strides.push_back((1.0 * times.back().label - times[middle].label) /
                      (times.back().step - times[middle].step));
  }
  return std::llround(std::clamp<double>(median(strides), 0, INT32_MAX));
}

// Where ranks leave inside a window, its sum over the mean number that ran is its length only if
// its steps are alike. If ranks wait for each other, those that stay longest have its true length.
void measure_by_last_ranks(const query::Trace& trace, std::optional<size_t> group,
                           RunProfile::Row& row) {
  double& ns = row.all_regions.among_running.mean_ns;
  const double last_ns = query::last_ranks_in(trace, row.steps, group).mean_ns;
  row.doubt_ns = std::abs(last_ns - ns) + 1;
  if (group || trace.groups().size() == 1) ns = last_ns;
}

// The lists of the longest tails must do for a group, and for a trace that lacks its last finish.
void add_tails(const query::Trace& trace, const std::vector<RankRange>& peers, RunProfile& run,
               std::span<RunProfile::Sums> by_column) {
  const bool is_all = run.ranks == trace.ranks();
  const Endings& endings = trace.endings();
  std::map<uint32_t, double> of_rank_ns;
  double unlisted_ns = 0;
  for (const Tail& tail : endings.tails) {
    double listed_ns = 0, own_ns = 0;
    uint32_t own_ranks = 0;
    for (const auto [rank, ns] : tail.longest) {
      listed_ns += static_cast<double>(ns);
      of_rank_ns[rank] += static_cast<double>(ns);
      if (overlap(peers, {{rank, 1}}).empty()) continue;
      own_ns += static_cast<double>(ns);
      ++own_ranks;
    }
    const auto sum_ns = static_cast<double>(tail.sum_ns);
    run.lists_all_tails &= sum_ns - listed_ns < kWayOutNs;
    if (own_ranks == 0)
      unlisted_ns += std::min<double>(sum_ns - listed_ns,
                                      tail.longest.empty() ? tail.sum_ns : tail.longest.back().ns);
    const double mean_ns = (is_all ? sum_ns : own_ns) / run.ranks;
    run.all_regions.tail_ns += mean_ns;
    run.work.tail_ns += tail.wait ? 0 : mean_ns;
    if (const std::optional<size_t> column = trace.column_of(tail.region)) {
      by_column[*column].tail_ns += mean_ns;
    } else if (mean_ns > 0) {
      run.regions.emplace_back(
          Region{tail.region, tail.wait ? RegionKind::kWait : RegionKind::kWork},
          RunProfile::Sums{.tail_ns = mean_ns});
    }
  }
  if (!is_all && unlisted_ns >= kWayOutNs) run.unlisted_tail_ns = unlisted_ns;
  run.lacks_tails =
      (!is_all && !run.lists_all_tails) || !overlap(endings.lost_tails, peers).empty();
  if (run.covered_ns.count == 0) return;  // There is no clock, or the steps end in a gap.
  const auto steps_end_ns = static_cast<double>(run.covered_ns.end());
  if (is_all && endings.last_finish_ns > 0)
    run.to_finish_ns = std::max(static_cast<double>(endings.last_finish_ns) - steps_end_ns, 0.0);
  double end_ns = steps_end_ns;
  auto all_end_ns = static_cast<double>(trace.elapsed_ns());
  for (const auto& [rank, ns] : of_rank_ns) {
    const auto last_step = trace.when({0, trace.end_of({{rank, 1}})}).value_or(Range<int64_t>{});
    const double own_ns = static_cast<double>(last_step.end()) + ns;
    all_end_ns = std::max(all_end_ns, own_ns);
    if (!overlap(peers, {{rank, 1}}).empty()) end_ns = std::max(end_ns, own_ns);
  }
  run.to_last_tail_ns = end_ns - steps_end_ns;
  // The trace does not say whose finish was the last, nor when the others were.
  const auto finish_ns = static_cast<double>(endings.last_finish_ns);
  run.may_end_untimed = !is_all && finish_ns - end_ns >= kWayOutNs;
  if (!is_all && finish_ns - all_end_ns >= kWayOutNs) run.untimed_end_ns = finish_ns - end_ns;
}

// As the report counts it.
double hang_after_steps_ns(const query::Trace& trace, const RunProfile& run,
                           std::optional<size_t> group) {
  const Series series = read_series(
      trace, run.selected, [](size_t, const Summary&) {}, run.unreadable);
  const std::optional<Explanation> hang = explain_hang_after_steps(trace, series, group);
  return hang ? hang->part.wall_ns : 0;
}

Piece read_piece(const query::Trace& trace, size_t index, StepRange selected,
                 std::optional<size_t> group) try {
  const query::Block& block = trace.block(index);
  const query::Figures figures(trace, index, group);
  Piece piece;
  piece.regions.resize(block.columns.size());
  const bool by_step = figures.summary().steps.planes() > 0;
  const Tallies& tallies = figures.finest();
  auto time = block.times.begin();
  for (size_t index = 0; index < tallies.planes(); ++index) {
    RunProfile::Row row = {by_step ? StepRange{time->step, 1} : block.shape.windows[index]};
    for (uint64_t i = 0; i < row.steps.count; ++i) row.clock_ns += (time++)->wall_ns;
    if (!selected.overlaps(row.steps)) continue;
    const double running = query::ranks_by_steps(trace, row.steps, group, tallies, index);
    // A rank that has finished counts as idle. One that died has no time that could be compared.
    const double dead = sum_of(trace.departures(), [&](const Departure& of) -> double {
      if (!of.broke_off() || of.step > row.steps.first) return 0;
      return count_of(group ? overlap(of.ranks, trace.groups()[*group].ranks) : of.ranks);
    });
    const auto sums_of = [&](const Tally& of) {
      return RunProfile::Sums{Load::of(of, std::max(figures.ranks() - dead, running)).mean_ns,
                              Load::of(of, running)};
    };
    for (size_t region = 0; region < tallies.regions(); ++region) {
      const RunProfile::Sums load = sums_of(tallies.at(index, region));
      piece.regions[region] += load;
      row.all_regions += load;
    }
    row.work = sums_of(tallies.total_work(index));
    if (row.steps.count > 1 &&
        trace.mean_running(row.steps, group) < trace.running_ranks(row.steps.first, group))
      measure_by_last_ranks(trace, group, row);
    piece.rows.push_back(row);
  }
  return piece;
} catch (const format::Unanswered&) {
  throw;
} catch (const Error& error) {
  return {{}, {}, error.what()};
}

// Only decoded values show which groups work where.
void leave_out_other_groups(const query::Trace& trace, StepRange steps,
                            std::span<const Unreadable> unreadable,
                            std::span<RunProfile::Sums> by_column) {
  Series series = read_series(
      trace, steps, [](size_t, const Summary&) {}, unreadable);
  const Sample sample(trace, series, {});
  if (sample.planes() == 0) return;
  const std::vector<Peers> groups = find_peers(trace, series, sample, std::nullopt);
  for (const size_t column : work_columns(trace))
    by_column[column].among_workers =
        workers_in(trace, series, sample, groups, column).narrowed(by_column[column].among_running);
}

}  // namespace

RunProfile::RunProfile(const query::Trace& trace, const query::Selection& selection,
                       std::string name)
    : name(std::move(name)),
      ranks(count_of(selection.peers(trace))),
      selected(selection.steps_of_peers(trace).within({0, trace.steps()})),
      has_wall_clock(wall_source(trace, false) == WallSource::kClock) {
  const std::optional<size_t> only = trace.groups().size() > 1 ? selection.group : std::nullopt;
  if (only) group = trace.groups()[*only].name;
  decoded = only && !query::lists_hold_every_rank(trace);
  const std::vector<RankRange> peers = selection.peers(trace);
  const uint64_t end = only ? trace.end_of(peers) : trace.steps();
  const bool group_finished =
      end < trace.steps() && std::ranges::none_of(trace.departures(), [&](const Departure& of) {
        return of.broke_off() && !overlap(of.ranks, peers).empty();
      });
  reaches_end = selected.end() == end;
  cut_short =
      trace.state() != "finished" && !group_finished && selection.steps.count > selected.count;
  const Range<size_t> blocks = trace.blocks(selected);
  std::vector<RunProfile::Sums> by_column(trace.regions().size());
  std::vector<double> off_cores_ns(trace.ranks());
  query::parallel_in_order(
      blocks.count, [&](size_t i) { return read_piece(trace, blocks.first + i, selected, only); },
      [&](size_t i, const Piece& piece) {
        const query::Block& block = trace.block(blocks.first + i);
        if (!piece.complaint.empty()) return unreadable.push_back({block.steps(), piece.complaint});
        counts_steps &= block.cut() == query::Cut::kSteps;
        for (const Interference& spell : block.interference) {
          if (!selected.overlaps(spell.steps)) continue;
          for (const uint32_t rank : rank_list(overlap(spell.ranks, peers)))
            off_cores_ns[rank] += static_cast<double>(spell.off_core_ns + spell.stopped_ns);
        }
        for (size_t region = 0; region < piece.regions.size(); ++region)
          by_column[block.columns[region]] += piece.regions[region];
        rows.insert(rows.end(), piece.rows.begin(), piece.rows.end());
      });
  if (rows.empty() && !unreadable.empty())
    throw Error("{}: {}", printable(this->name), unreadable[0].complaint);
  if (rows.empty()) throw Error("{} has no saved step to compare", printable(this->name));

  label_stride = label_stride_of(trace, blocks);
  off_core_ns = sum(off_cores_ns) / ranks;
  most_off_core_ns = std::ranges::max(off_cores_ns);

  covered.first = std::min(selected.first, rows.front().steps.first);
  covered.count = std::max(selected.end(), rows.back().steps.end()) - covered.first;
  uint64_t next = covered.first;
  const auto time_gap_until = [&](uint64_t end) {
    const auto when = end > next ? trace.when({next, end - next}) : std::nullopt;
    timed_gap_steps += when ? end - next : 0;
    timed_gap_ns += when ? static_cast<double>(when->count) : 0;
  };
  for (const Row& row : rows) {
    time_gap_until(row.steps.first);
    next = row.steps.end();
    saved_steps += row.steps.count;
    coarse |= row.steps.count > 1;
    work += row.work;
    all_regions += row.all_regions;
  }
  time_gap_until(covered.end());
  covered_ns = trace.when(covered).value_or(Range<int64_t>{});
  gap_steps = covered.count - saved_steps;
  gaps = describe_gaps(trace, selected, unreadable);
  if (std::string folding = describe_folding(trace, selected); !folding.empty())
    gaps.push_back(std::move(folding));
  for (const size_t column : trace.columns_of_kind(RegionKind::kWait))
    has_waits |= by_column[column].among_running.max_ns > 0;
  has_undecided = std::ranges::any_of(trace.regions(), &Region::is_undecided);
  if (!only && trace.groups().size() > 1)
    leave_out_other_groups(trace, selected, unreadable, by_column);
  if (reaches_end && !cut_short && selection.steps.count > selected.count)
    add_tails(trace, peers, *this, by_column);
  if (cut_short && has_wall_clock) hung_ns = hang_after_steps_ns(trace, *this, only);
  if (selection.columns.size() < by_column.size()) regions.clear();  // Those of tails alone.
  for (const size_t column : selection.columns) {
    if (by_column[column].among_running.max_ns > 0 || by_column[column].tail_ns > 0)
      regions.emplace_back(trace.regions()[column], by_column[column]);
    if (trace.may_have_folded(column, selected)) folded.insert(trace.regions()[column].name);
  }
}

}  // namespace laggard::analysis
