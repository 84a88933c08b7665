#include "analysis/report/report.h"

#include <algorithm>
#include <future>

#include "analysis/causes/causes.h"
#include "analysis/causes/regrids.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/ticks.h"

namespace laggard::analysis {
namespace {

constexpr size_t kMostSlowGroups = 2;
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
Load load_among_peers(const Replay& replay, size_t column) {
  std::vector<double> means_ns;
  for (const Peers& peers : replay.groups) {
    means_ns.push_back(
        replay.over_run([&](size_t plane) { return mean(replay.read(plane, column, peers.few)); }));
  }
  size_t working = 0;
  for (size_t i = 0; i < means_ns.size(); ++i) {
    if (means_ns[i] >= kLeastShareOfRegion * std::ranges::max(means_ns))
      working += replay.groups[i].ranks.size();
  }
  const Load& all = replay.series.regions[column];
  return {all.max_ns, std::min(all.mean_ns * replay.rank_count() / working, all.max_ns)};
}

GroupLoad load_of(const Replay& replay, const Peers& peers) {
  const auto totals = [&](size_t plane) { return replay.read(plane, std::nullopt, peers.ranks); };
  return {peers.name,
          peers.ranks,
          {replay.over_run([&](size_t plane) { return largest(totals(plane)); }),
           replay.over_run([&](size_t plane) { return mean(totals(plane)); })}};
}

// Findings that no other can hide go wherever their cost puts them.
void insert_by_cost(std::vector<Finding>& findings, std::span<const Finding> more) {
  for (const Finding& finding : more) {
    const auto larger = [&](const Finding& of) { return of.lost_ns >= finding.lost_ns; };
    findings.insert(std::find_if(findings.rbegin(), findings.rend(), larger).base(), finding);
  }
}

// Ticks show regions poorly, so what is left of an overloaded rank is the same overload.
void fold_into(std::vector<Finding>& findings, std::vector<Finding>& rest) {
  std::erase_if(rest, [&](const Finding& left) {
    const auto same = std::ranges::find_if(findings, [&](const Finding& of) {
      return of.kind == Finding::Kind::kOverloaded && of.ranks == left.ranks;
    });
    if (same == findings.end()) return false;
    same->lost_ns += left.lost_ns;
    if (same->shared_ns) *same->shared_ns += left.lost_ns;
    return true;
  });
}

void explain(Report& report, Replay& replay, std::future<Stragglers>& stragglers) {
  std::vector<Cause> causes = take_interference(replay);
  for (const Cause& cause : causes) book_held(cause, report.account);
  const std::vector<Finding> long_steps = take_long_steps(replay, causes);
  const size_t interferences = causes.size();
  const size_t reach = replay.sample.whole() ? reach_of_steps(report.series, replay.weights()) : 0;
  if (reach > 0) replay.blur_ticks(reach);
  take_slow_ranks(replay, causes);
  for (size_t turn = 0; turn < std::min(replay.groups.size(), kMostSlowGroups); ++turn) {
    if (std::optional<Cause> group = take_slow_group(replay, causes))
      causes.push_back(std::move(*group));
  }
  join_causes(replay, causes);
  const std::vector<Finding> slowdowns =
      find_slowdowns(replay, std::span(causes).first(interferences));

  report.findings = price(replay, std::move(causes));
  insert_by_cost(report.findings, long_steps);
  insert_by_cost(report.findings, slowdowns);
  report.stragglers = stragglers.get();
  // In ticks that short, a stall is the program's own rhythm.
  Remainder remainder = describe_remainder(
      replay, reach > 0 ? std::nullopt
                        : price_stalls(report.series, report.stragglers.episodes, report.findings));
  if (report.series.moments.back().by_clock) fold_into(report.findings, remainder.findings);
  insert_by_cost(report.findings, remainder.findings);
  report.unexplained_ns = remainder.unexplained_ns;
  for (Finding& finding : report.findings) find_regrid(report.series, finding);
}

void decode_and_explain(Report& report, const Effort& effort, std::future<Stragglers>& stragglers) {
  const query::Trace& trace = report.trace;
  Sample sample(trace, report.series, effort);
  if (report.group) narrow_to(trace, trace.groups()[*report.group], sample, report.series);
  report.decoded_moments = sample.planes();
  report.loads = report.series.regions;
  if (report.series.work.max_ns == 0) return;

  const std::vector<Peers> groups = find_peers(trace, report.series, sample, report.group);
  stand_in_for_finished(trace, report.series, groups, sample);
  const Peers& largest_group =
      *std::ranges::max_element(groups, {}, [](const Peers& of) { return of.ranks.size(); });
  Phases phases = find_roles(trace, report.series, sample, largest_group);
  split_phases(report.series, sample, groups, phases);
  for (const size_t column : phases.slack) {
    if (!is_wait(trace, column)) report.hiding_columns.push_back(column);
  }
  Replay replay(trace, report.series, sample, groups, phases);
  report.account = take_account(replay);
  if (groups.size() > 1) {
    for (const Peers& peers : groups) report.groups.push_back(load_of(replay, peers));
    for (size_t column = 0; column < sample.columns(); ++column)
      report.loads[column] = load_among_peers(replay, column);
  }
  explain(report, replay, stragglers);
}

}  // namespace

Report::Report(const query::Trace& trace, const query::Selection& selection, const Effort& effort)
    : trace(trace), group(selection.group) {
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
  decode_and_explain(*this, effort, found);
  if (found.valid()) stragglers = found.get();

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
