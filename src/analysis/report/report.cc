#include "analysis/report/report.h"

#include <algorithm>
#include <future>
#include <numeric>

#include "analysis/causes/hang.h"
#include "analysis/causes/outside.h"
#include "analysis/costs/reasons.h"
#include "analysis/patterns/statistics.h"
#include "analysis/report/last_pass.h"
#include "analysis/report/run_length.h"
#include "analysis/report/sums.h"
#include "analysis/sample/overlap.h"
#include "analysis/sample/workers.h"
#include "analysis/series/parts.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// If steps last less than this share of what they hold, their times were not taken on this clock.
constexpr double kLeastShareOfClock = 0.25;

void note_groups(const Sample& sample, const std::vector<Peers>& groups, Report& report) {
  for (const Peers& peers : groups) {
    Load& work = report.groups.emplace_back(GroupLoad{peers.name, peers.ranks, {}}).work;
    for (const size_t plane : indexes(sample.planes())) {
      const auto own = sample.totals(plane, work_columns(report.trace), peers.ranks);
      work += {sample.weight(plane) * largest(own), sample.weight(plane) * mean(own)};
    }
  }
  for (size_t column = 0; column < sample.columns(); ++column) {
    Workers own = workers_in(report.trace, report.series, sample, groups, column);
    report.working_groups[column] = std::move(own.groups);
    report.working_ranks[column] = own.ranks;
    report.working_shares[column] = own.share;
    report.shares_by_stretch[column] = std::move(own.shares);
    report.loads[column] = own.narrowed(report.loads[column]);
  }
}

// The run lasts at least as long as any rank works. If a group's ranks meet in every step, it lasts
// as long as the slowest of each step do.
std::optional<OtherGroup> busiest_other_group(const query::Trace& trace, size_t own,
                                              const Sample& sample, const Series& series) {
  std::optional<OtherGroup> busiest;
  const std::vector<size_t> columns = work_columns(trace);
  for (const Group& group : trace.groups()) {
    if (&group == &trace.groups()[own]) continue;
    const std::vector<uint32_t> ranks = rank_list(group.ranks);
    const double least_ns = std::ranges::max(sample.over_run(columns, ranks));
    const double most_ns = sum_over(sample.planes(), [&](size_t plane) {
      return sample.weight(plane) * largest(sample.totals(plane, columns, ranks));
    });
    const auto left_ns = [&](double ns) { return std::max(series.wall_ns - ns, 0.0); };
    if (!busiest || left_ns(most_ns) < busiest->room.ns)
      busiest = {group.name, {left_ns(most_ns), left_ns(most_ns), left_ns(least_ns)}};
  }
  return busiest;
}

// The same run as if it had no clock.
Series by_sums(Series series) {
  series.source = series.has_waits ? WallSource::kSums : WallSource::kSupposed;
  series.add_up();
  return series;
}

void add_part(Explanation found, Report& report) {
  if (report.clock_share < 1) scale_to_clock(report.clock_share, found);
  // A partitioner serves the main loop. A set-up may have more imbalance or more steps, but seldom
  // both.
  const auto size = [](const std::optional<Remedies>& of) {
    return of ? of->uneven_ns * static_cast<double>(of->steps.count) : -1;
  };
  if (size(found.remedies) > size(report.remedies)) report.remedies = found.remedies;
  report.parts.push_back(found.part);
  report.account += found.account;
  report.leftover += found.leftover;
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
  merge_findings(found.findings, report.findings);
}

// A rank gets stuck before the last of the others has begun to wait. That is no stall besides.
void add_hang(Explanation found, Report& report) {
  std::erase_if(report.findings, [&, &hang = found.findings[0]](const Finding& of) {
    return of.kind == Finding::Kind::kStalls && !of.ranks.empty() &&
           std::ranges::includes(hang.ranks, of.ranks) && of.steps.end() + 1 >= hang.steps.first &&
           2 * of.touched_steps > of.steps.count;
  });
  add_part(std::move(found), report);
}

// Time in which some ranks ran on alone may be another finding's already.
void add_running_on(Finding finding, Report& report) {
  double taken_ns = 0;
  for (const Finding& of : report.findings) {
    // Whenever those that ran on were slow, that is what they made up at the end.
    const bool is_theirs = !of.ranks.empty() && std::ranges::includes(finding.ranks, of.ranks);
    taken_ns += of.lost_ns * (is_theirs && report.series.in_ticks()
                                  ? 1
                                  : 1.0 * of.steps.within(finding.steps).count / of.steps.count);
  }
  const double share = report.clock_share - taken_ns / (finding.excess_ns * finding.touched_steps);
  finding.lost_ns *= share;
  finding.dealt_out = finding.dealt_out.value_or(Saving{}).times(share);
  if (finding.lost_ns >= kLeastSaving * report.series.wall_ns)
    merge_findings({&finding, 1}, report.findings);
}

// Ranks that run ahead begin a part early. It then holds more time than it took on the clock, and
// the part before it seems to have that time in no region.
void book_time_ahead(const Series& series, std::span<const Range<size_t>> parts, Account& account) {
  for (const Range<size_t> part : parts) {
    const auto own = std::span(series.moments).subspan(part.first, part.count);
    const double wall_ns = sum_of(own, &Moment::wall_ns);
    const double ns =
        std::clamp(sum_of(own, &Moment::recorded_ns) - wall_ns, 0.0, account.untimed_ns);
    const double work_ns = std::clamp(sum_of(own, &Moment::work).mean_ns - wall_ns, 0.0, ns);
    account.untimed_ns -= ns;
    account.work_ns += work_ns;
    account.communication_ns += ns - work_ns;
    account.doubtful_ns += ns - work_ns;
  }
}

// No balancing saves the time after a death, so it is kept apart from that after finishing.
void book_deaths(Report& report) {
  const Series& series = report.series;
  const std::vector<RankRange> all = {{0, report.trace.ranks()}};
  double ns = 0;
  for (const Departure& departure : filtered(report.trace.departures(), &Departure::broke_off)) {
    const auto after = std::span(series.moments).subspan(series.moment_from(departure.step));
    ns += sum_of(after, &Moment::wall_ns) *
          count_of(overlap(departure.ranks,
                           report.group ? report.trace.groups()[*report.group].ranks : all));
  }
  report.account.dead_ns = std::min(ns / report.rank_count, report.account.finished_ns);
  report.account.finished_ns -= report.account.dead_ns;
}

void explain_run(const Series& series, Sample& sample, Report& report) {
  const query::Trace& trace = report.trace;
  report.decoded_moments = sample.planes();
  report.searched_whole = sample.whole();
  report.loads = series.regions;
  report.working_ranks.assign(series.regions.size(), report.rank_count);
  report.working_shares.assign(series.regions.size(), 1);
  report.shares_by_stretch.resize(series.regions.size());
  report.working_groups.resize(series.regions.size());
  if (series.work.max_ns == 0) {
    report.account = take_account(trace, report.series, report.rank_count);
    return;
  }
  // A rank that is stuck in one region has no job of its own for that.
  const size_t hang = find_hang(trace, series).value_or(series.moments.size());
  const bool hangs_later = hang > 0 && hang < series.moments.size();
  const std::optional<Series> before =
      hangs_later ? std::optional(series.slice({0, hang})) : std::nullopt;
  const std::vector<Peers> groups =
      before ? find_peers(trace, *before, Sample(sample, series, {0, hang}), report.group)
             : find_peers(trace, series, sample, report.group);
  const std::optional<Finding> running_on =
      hang < series.moments.size() ? std::nullopt : find_running_on(trace, series, sample, groups);
  level_absent(trace, series, groups, sample);
  const Input input = {trace, series, sample, groups};
  std::future<std::unique_ptr<Reasons>> reasons =
      std::async(std::launch::async, [&] { return std::make_unique<Reasons>(input); });
  if (groups.size() > 1) note_groups(sample, groups, report);
  const std::vector<Range<size_t>> parts =
      hang == 0 ? std::vector<Range<size_t>>() : find_parts(trace, before ? *before : series);
  if (parts.size() == 1 && !before) {
    add_part(explain(input), report);
  } else {
    for (const Range<size_t> moments : parts) {
      const Series own = series.slice(moments);
      const Sample values(sample, series, moments);
      const std::vector<Peers> running = find_peers(trace, own, values, report.group);
      Explanation found = explain({trace, own, values, running});
      // The account is of the run's ranks, also of those that had finished before this part.
      const double share = std::min(1.0 * ranks_of(running).size() / ranks_of(groups).size(), 1.0);
      found.account *= share;
      found.account.finished_ns += (1 - share) * own.wall_ns;
      add_part(std::move(found), report);
    }
    book_time_ahead(series, parts, report.account);
  }
  if (hang < series.moments.size())
    add_hang(
        explain_hang(trace, series.slice({hang, series.moments.size() - hang}), report.rank_count),
        report);
  // The advice is for the main loop, and no part is that if another is longer in every way, or has
  // ten times its steps.
  const auto own = std::ranges::find_if(report.parts, [&](const Part& of) {
    return report.remedies && of.steps == report.remedies->steps;
  });
  if (own != report.parts.end() && std::ranges::any_of(report.parts, [&](const Part& of) {
        if (!series.in_ticks() && kLargeLoss * of.steps.count > own->steps.count) return true;
        return (series.in_ticks() || of.steps.count > 2 * own->steps.count) &&
               of.wall_ns > own->wall_ns;
      }))
    report.remedies.reset();
  if (running_on) add_running_on(*running_on, report);
  book_deaths(report);
  reasons.get()->add_to(report.findings);
}

bool holds_more_than_the_clock(const Series& series) {
  return sum_of(series.regions, &Load::mean_ns) > (1 + kLargeLoss) * series.wall_ns;
}

void explain_on_clock(const Series& series, Sample& sample, Report& report) {
  const bool overlaps = holds_more_than_the_clock(series);
  if (overlaps) report.doubled_waits = waits_beside_work(report.trace, series, sample);
  if (!report.doubled_waits.empty()) {
    explain_run(without_waits(series, report.doubled_waits, sample), sample, report);
  } else if (overlaps) {
    const Series recorded = by_sums(series);
    report.clock_share = series.wall_ns / recorded.wall_ns;
    explain_run(recorded, sample, report);
  } else {
    explain_run(series, sample, report);
  }
}

// Totals that are added at the end, such as a GPU's, took no time in that step. Scaling the whole
// run to the clock would give the step a length that it never had.
bool ends_with_added_time(const Series& series) {
  // Ranks that ran ahead also have a long last step, but no more than the clock in all.
  if (series.source != WallSource::kClock || series.moments.size() < 2 ||
      !holds_more_than_the_clock(series))
    return false;
  const auto share = [](const Moment& of) { return of.wall_ns / (of.recorded_ns + 1); };
  const Moment& last = series.moments.back();
  const double usual = median(mapped(series.moments, share));
  return usual > kLeastShareOfClock && share(last) < kLargeLoss * usual &&
         last.work.mean_ns > kLargeLoss * series.wall_ns &&
         last.wall_ns < kLeastSaving * series.wall_ns;
}

// That step is in the tables of regions, but in no finding.
void explain_without_last_step(const Sample& sample, Report& report) {
  const Series& series = report.series;
  const size_t last = series.moments.size() - 1;
  Sample values(sample, series, {0, last});
  explain_on_clock(series.slice({0, last}), values, report);
  for (const size_t column : indexes(report.loads.size()))
    report.loads[column] += series.load_of(last, column);
  if (report.groups.empty()) report.loads = series.regions;  // Those of a slice are rough.
  report.account.untimed_ns += series.moments[last].wall_ns;
  report.added_ns = series.moments[last].recorded_ns;
}

// A hang there counts in the run's length. Any other such time is only said to be left out.
void add_time_after_steps(Report& report) {
  const std::optional<Explanation> hang =
      explain_hang_after_steps(report.trace, report.series, report.group);
  if (!hang || report.series.work.max_ns == 0) {
    report.left_out_ns = time_after_steps_ns(report.trace, report.series, report.group);
    return;
  }
  report.series.wall_ns += hang->part.wall_ns;
  report.parts.push_back(hang->part);
  report.account += hang->account;
  merge_findings(hang->findings, report.findings);
}

}  // namespace

Report::Report(const query::Trace& trace, const query::Selection& selection, const Effort& effort)
    : trace(trace), group(selection.group), grid(selection.grid) {
  const std::vector<uint32_t> peers = rank_list(selection.peers(trace));
  rank_count = peers.size();
  for (const uint32_t rank : peers) cores += trace.threads_of(rank);
  StragglerSearch search(trace, selection,
                         kUsualSearchValues * trace.ranks() / (trace.ranks() + kValuesLikeList),
                         Leads::kIgnored);
  series = read_series(trace, selection.steps_of_peers(trace),
                       [&](size_t block, const Summary& summary) { search.add(block, summary); });
  // Searching values for stalls takes too much memory to go on beside the rest.
  const bool searches_values = search.searches_all_values();
  if (searches_values) stragglers = search.finish();
  Sample sample(trace, series, effort);
  if (group) {
    other_group = busiest_other_group(trace, *group, sample, series);
    narrow_to(trace, *group, sample, series);
  }
  if (series.wall_ns == 0) series = by_sums(std::move(series));
  if (series.work.max_ns > 0) least_wall_ns = measure_longest_rank(trace, group, sample, series);
  // Explaining leaves workers idle now and then, so the tables are made beside it.
  std::future<void> tables = std::async(std::launch::async, [&] {
    if (!searches_values) stragglers = search.finish();
    timeline = draw_up_timeline(trace, series);
    // Whatever the balance is in a hang, it is no change in the program's course.
    const size_t hang = find_hang(trace, series).value_or(0);
    change = hang > 0 ? find_change(series.slice({0, hang})) : find_change(series);
    if (change && hang > 0) change->hang = series.moments[hang].steps.first;
    // Nobody waited for time that was added at the end.
    const std::optional<Series> timed =
        ends_with_added_time(series) ? std::optional(series.slice({0, series.moments.size() - 1}))
                                     : std::nullopt;
    ranks = find_culprits(trace, timed ? *timed : series, Unit::kRank);
    hosts = find_culprits(trace, timed ? *timed : series, Unit::kHost);
  });
  if (ends_with_added_time(series)) {
    explain_without_last_step(sample, *this);
  } else {
    explain_on_clock(series, sample, *this);
  }
  tables.get();
  add_time_after_steps(*this);
  // Its values are the trace's unless absent ranks, other groups or doubled waits were taken out.
  const bool is_untouched = trace.presence().all_stay() && !group && doubled_waits.empty();
  check_findings(effort, is_untouched && !sample.whole() ? &sample : nullptr, *this);

  columns = filtered(work_columns(trace),
                     [&](size_t of) { return loads[of].max_ns > 0 && selection.has_column(of); });
  std::ranges::stable_sort(columns, std::greater{},
                           [&](size_t of) { return loads[of].imbalance_ns(); });
  std::erase_if(ranks, [&](const Culprit& rank) { return !selection.has_rank(rank.id); });
  const Range<size_t> blocks = trace.blocks(series.steps);
  for (size_t i = blocks.first; i < blocks.end(); ++i)
    unbalanced_calls += trace.block(i).unbalanced_calls;
}

}  // namespace laggard::analysis
