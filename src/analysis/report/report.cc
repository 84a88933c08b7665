#include "analysis/report/report.h"

#include <algorithm>
#include <future>

#include "analysis/patterns/statistics.h"
#include "analysis/series/parts.h"

namespace laggard::analysis {
namespace {

// Reading a region's list takes as long as searching so many values for stalls.
constexpr double kValuesLikeList = 100;

std::vector<size_t> costliest_columns(const query::Trace& trace, std::span<const Load> loads) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < loads.size(); ++column) {
    if (!is_wait(trace, column) && loads[column].max_ns > 0) columns.push_back(column);
  }
  std::ranges::stable_sort(columns, std::greater{},
                           [&](size_t of) { return loads[of].imbalance_ns(); });
  return columns;
}

// Groups that have no work in a region are left out of its mean.
void note_groups(const Sample& sample, const std::vector<Peers>& groups, Report& report) {
  const std::vector<size_t> work = work_columns(report.trace);
  std::vector<std::vector<double>> means_ns(sample.columns(), std::vector<double>(groups.size()));
  std::vector<float> totals(sample.ranks());
  for (const Peers& peers : groups) report.groups.push_back({peers.name, peers.ranks, {}});
  for (size_t plane = 0; plane < sample.planes(); ++plane) {
    const double steps = sample.weight(plane);
    sample.add_up(plane, work, totals);
    for (size_t i = 0; i < groups.size(); ++i) {
      const std::vector<float> own = gather(totals, groups[i].ranks);
      report.groups[i].work += {steps * largest(own), steps * mean(own)};
      for (size_t column = 0; column < sample.columns(); ++column)
        means_ns[column][i] += steps * mean(gather(sample.line(plane, column), groups[i].few));
    }
  }
  for (size_t column = 0; column < sample.columns(); ++column) {
    size_t& working = report.working_ranks[column] = 0;
    for (size_t i = 0; i < groups.size(); ++i) {
      if (means_ns[column][i] >= kLeastShareOfRegion * std::ranges::max(means_ns[column]))
        working += groups[i].ranks.size();
    }
    Load& load = report.loads[column];
    load.mean_ns = std::min(load.mean_ns * report.rank_count / working, load.max_ns);
  }
}

// Without a clock, a run lasts as long as its longest rank. A slight lead is an error of decoding.
void measure_longest_rank(const Sample& sample, Series& series) {
  if (series.source == WallSource::kClock || !sample.whole()) return;
  std::vector<std::vector<double>> sums(sample.columns(), std::vector<double>(sample.ranks()));
  for_each_plane(sample.columns(), [&](size_t column) {
    for (size_t plane = 0; plane < sample.planes(); ++plane) {
      const double steps = sample.weight(plane);
      std::ranges::transform(sums[column], sample.line(plane, column), sums[column].begin(),
                             [&](double sum_ns, float ns) { return sum_ns + steps * ns; });
    }
  });
  for (size_t column = 1; column < sums.size(); ++column)
    std::ranges::transform(sums[0], sums[column], sums[0].begin(), std::plus{});
  const double ratio = std::ranges::max(sums[0]) / series.wall_ns;
  if (ratio <= 1 + kLeastSaving) return;
  series.longest_over_mean = ratio;
  series.add_up();
}

void add_part(Explanation found, Report& report) {
  const auto longest = std::ranges::max_element(report.parts, {}, &Part::wall_ns);
  if (longest == report.parts.end() || found.part.wall_ns > longest->wall_ns)
    report.remedies = found.remedies;
  report.parts.push_back(found.part);
  report.account += found.account;
  report.unexplained_ns += found.unexplained_ns;
  for (const size_t column : found.hiding_columns) {
    if (std::ranges::count(report.hiding_columns, column) == 0)
      report.hiding_columns.push_back(column);
  }
  // What is large for a short part may be nothing to the run.
  std::erase_if(found.findings, [&](const Finding& of) {
    return !of.masked && 2 * found.part.wall_ns < report.series.wall_ns &&
           of.lost_ns < std::clamp(report.trace.has_clock() ? kLeastSpellNs : 0,
                                   kLeastSaving * report.series.wall_ns,
                                   kLargeLoss * report.series.wall_ns);
  });
  merge_by_cost(report.findings, found.findings);
}

void decode_and_explain(Report& report, const Effort& effort) {
  const query::Trace& trace = report.trace;
  Series& series = report.series;
  Sample sample(trace, series, effort);
  if (report.group) narrow_to(trace, trace.groups()[*report.group], sample, series);
  report.decoded_moments = sample.planes();
  report.loads = series.regions;
  report.working_ranks.assign(series.regions.size(), report.rank_count);
  if (series.work.max_ns == 0) {
    report.account = take_account(trace, series);
    return;
  }
  measure_longest_rank(sample, series);
  const std::vector<Peers> groups = find_peers(trace, series, sample, report.group);
  stand_in_for_finished(trace, series, groups, sample);
  if (groups.size() > 1) note_groups(sample, groups, report);
  const std::vector<Range<size_t>> parts = find_parts(trace, series);
  if (parts.size() == 1) return add_part(explain(trace, series, sample, groups), report);
  for (const Range<size_t> moments : parts) {
    const Series own = series.slice(moments);
    Sample values(sample, series, moments);
    add_part(explain(trace, own, values, find_peers(trace, own, values, report.group)), report);
  }
}

}  // namespace

Report::Report(const query::Trace& trace, const query::Selection& selection, const Effort& effort)
    : trace(trace), group(selection.group), grid(selection.grid) {
  for (const uint32_t rank : rank_list(selection.peers(trace))) {
    ++rank_count;
    cores += trace.threads_of(rank);
  }
  StragglerSearch search(trace, selection,
                         kUsualSearchValues * trace.ranks() / (trace.ranks() + kValuesLikeList),
                         Leads::kIgnored);
  series = read_series(trace, selection.steps,
                       [&](size_t block, const Summary& summary) { search.add(block, summary); });
  // Listing stalls leaves most workers idle, so it goes on beside the rest. Searching values for
  // them does not, and takes too much memory for that.
  const bool searches_values = search.searches_all_values();
  std::future<Stragglers> found =
      std::async(searches_values ? std::launch::deferred : std::launch::async,
                 [&] { return std::move(search).finish(); });
  if (searches_values) found.wait();
  decode_and_explain(*this, effort);
  stragglers = found.get();

  columns = costliest_columns(trace, loads);
  std::erase_if(columns, [&](size_t column) { return !selection.has_column(column); });
  timeline = draw_up_timeline(trace, series);
  change = find_change(series);
  ranks = find_culprits(trace, series, Unit::kRank);
  std::erase_if(ranks, [&](const Culprit& rank) { return !selection.has_rank(rank.id); });
  hosts = find_culprits(trace, series, Unit::kHost);
  const Range<size_t> blocks = trace.blocks(series.steps);
  for (size_t i = blocks.first; i < blocks.end(); ++i)
    unbalanced_calls += trace.block(i).unbalanced_calls;
}

}  // namespace laggard::analysis
