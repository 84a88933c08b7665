#include "analysis/report/report.h"

#include <algorithm>
#include <future>
#include <numeric>

#include "analysis/causes/communication.h"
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
#include "analysis/stalls/stretches.h"
#include "analysis/sums/excerpt.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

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

// With an excerpt, the series is of that alone, and the report's has the totals of the run.
void explain_run(const Series& series, Sample& sample, Report& report,
                 const Excerpt* excerpt = nullptr) {
  const query::Trace& trace = report.trace;
  report.decoded_moments = sample.planes();
  report.searched_whole = sample.whole() && !series.is_excerpt;
  report.loads = excerpt != nullptr ? report.series.regions : series.regions;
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
  const auto add = [&](Explanation found) {
    if (excerpt != nullptr) excerpt->extend(series, found);
    add_part(std::move(found), report);
  };
  if (parts.size() == 1 && !before) {
    add(explain(input));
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
      add(std::move(found));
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
  // A hang is a long stay too, and where regions overlap a wait may cost nothing.
  if (hang == series.moments.size() && !report.group && report.clock_share == 1)
    merge_findings(find_communication(trace, series, sample, report.account), report.findings);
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

void take_tables(Tables tables, Report& report) {
  report.timeline = std::move(tables.timeline);
  report.change = std::move(tables.change);
  report.ranks = std::move(tables.ranks);
  report.hosts = std::move(tables.hosts);
}

// Reads the report's series. Unless that finds its stalls too, it returns the search for them.
std::unique_ptr<StragglerSearch> read_all(const query::Selection& selection, const Effort& effort,
                                          std::optional<SumsAtHand>& at_hand, Report& report) {
  const query::Trace& trace = report.trace;
  const StepRange steps = selection.steps_of_peers(trace);
  if (at_hand) {
    report.series = at_hand->series ? *std::move(at_hand->series)
                                    : read_series(trace, steps, [](size_t, const Summary&) {});
    return nullptr;
  }
  if (is_long(trace, steps, effort)) {
    report.series = begin_series(trace, steps);
    report.stragglers = search_stretches(trace, selection, {}, &report.series);
    settle_series(trace, report.series);
    return nullptr;
  }
  auto search = std::make_unique<StragglerSearch>(
      trace, selection, kUsualSearchValues * trace.ranks() / (trace.ranks() + kValuesLikeList),
      Leads::kIgnored);
  report.series = read_series(trace, steps, std::bind_front(&StragglerSearch::add, search.get()));
  // Searching values for stalls takes too much memory to go on beside the rest.
  if (!search->searches_all_values()) return search;
  report.stragglers = search->finish();
  return nullptr;
}

// The sample serves the last pass unless absent ranks, other groups or doubled waits were taken out
// of it. A whole one is small, and is soon decoded again.
void finish(const Sample& sample, const Effort& effort, Report& report) {
  add_time_after_steps(report);
  const bool is_untouched =
      report.trace.presence().all_stay() && !report.group && report.doubled_waits.empty();
  check_findings(effort, is_untouched && !sample.whole() ? &sample : nullptr, report);
}

void explain_all(std::unique_ptr<StragglerSearch> search, const Effort& effort, Report& report) {
  const query::Trace& trace = report.trace;
  Series& series = report.series;
  Sample sample(trace, series, effort);
  if (report.group) {
    report.other_group = busiest_other_group(trace, *report.group, sample, series);
    narrow_to(trace, *report.group, sample, series);
  }
  if (series.wall_ns == 0) series = by_sums(std::move(series));
  if (series.work.max_ns > 0)
    report.least_wall_ns = measure_longest_rank(trace, report.group, sample, series);
  // Explaining leaves workers idle now and then, so the tables are made beside it.
  std::future<void> tables = std::async(std::launch::async, [&] {
    if (search) report.stragglers = std::exchange(search, nullptr)->finish();
    take_tables(draw_up_tables(trace, series), report);
  });
  ends_with_added_time(series) ? explain_without_last_step(sample, report)
                               : explain_on_clock(series, sample, report);
  tables.get();
  finish(sample, effort, report);
}

// Fails, and leaves the report as it is, if an excerpt would miss a cause or cannot be read.
bool explain_excerpt(SumsAtHand& at_hand, Effort effort, Report& report) {
  const query::Trace& trace = report.trace;
  // With few ranks every step would fit, but searching so many takes seconds.
  effort.held_values = std::min(
      effort.held_values, Effort::for_steps(trace, effort.steps_of_excerpt * 4 / 3).held_values);
  const std::optional<Excerpt> excerpt = Excerpt::choose(trace, at_hand.sums, effort);
  if (!excerpt) return false;
  at_hand.series.reset();
  // Damage makes a sample read all other blocks.
  const auto is_sound = [](const Series& of) { return of.unreadable.empty(); };
  Report odd = report;
  std::optional<Series> odd_series = excerpt->read_odd();
  if (odd_series) {
    if (!is_sound(*odd_series)) return false;
    Sample sample(trace, *odd_series, effort);
    if (!is_sound(*odd_series)) return false;
    odd.series = *odd_series;
    explain_run(*odd_series, sample, odd);
    check_findings(effort, nullptr, odd);
    std::erase_if(odd.findings,
                  [&](const Finding& of) { return !excerpt->is_odd(*odd_series, of); });
    if (odd.findings.empty()) return false;
  }
  Series read = excerpt->read();
  if (!is_sound(read)) return false;
  Sample sample(trace, read, effort);
  if (!is_sound(read)) return false;
  const bool has_longer_rank = measure_longest_rank(trace, std::nullopt, sample, read).has_value();
  report.series = excerpt->with_all_totals(read);
  const double odd_ns = excerpt->odd_totals().wall_ns;
  if (has_longer_rank)
    report.least_wall_ns = odd_ns + (report.series.wall_ns - odd_ns) / read.longest_over_mean;
  take_tables(at_hand.sums.tables, report);
  report.excesses = at_hand.sums.excesses;
  explain_run(read, sample, report, &*excerpt);
  report.account += excerpt->odd_account(odd_series, odd.account);
  std::ranges::max_element(report.parts, {}, &Part::wall_ns)->wall_ns += odd_ns;
  finish(sample, effort, report);
  merge_findings(odd.findings, report.findings);
  if (odd_series) settle_sums(report);
  return true;
}

}  // namespace

Report::Report(const query::Trace& trace, const query::Selection& selection, const Effort& effort,
               const std::function<void(const Series& totals)>& tell_totals)
    : trace(trace), group(selection.group), grid(selection.grid) {
  const std::vector<uint32_t> peers = rank_list(selection.peers(trace));
  rank_count = peers.size();
  for (const uint32_t rank : peers) cores += trace.threads_of(rank);
  std::optional<SumsAtHand> at_hand;
  if (rests_on_sums(trace, selection, effort)) {
    at_hand = sums_of(trace);
    if (tell_totals) tell_totals(at_hand->sums.totals);
    stragglers = at_hand->sums.stalls;
  }
  if (!at_hand || !explain_excerpt(*at_hand, effort, *this)) {
    std::unique_ptr<StragglerSearch> search = read_all(selection, effort, at_hand, *this);
    if (tell_totals && !at_hand && !group) tell_totals(series);
    explain_all(std::move(search), effort, *this);
  }

  columns = filtered(work_columns(trace),
                     [&](size_t of) { return loads[of].max_ns > 0 && selection.has_column(of); });
  std::ranges::stable_sort(columns, std::greater{},
                           [&](size_t of) { return loads[of].imbalance_ns(); });
  std::erase_if(ranks, [&](const Culprit& rank) { return !selection.has_rank(rank.id); });
  const Range<size_t> blocks = trace.blocks(series.steps);
  for (size_t i = blocks.first; i < blocks.end(); ++i)
    unbalanced_calls += trace.block(i).unbalanced_calls;
}

std::optional<Excess> Report::excess_of(const Culprit& rank) const {
  const size_t place = std::ranges::find(ranks, rank.id, &Culprit::id) - ranks.begin();
  if (place < excesses.size()) return excesses[place];
  return find_excess(trace, series, rank, group.has_value());
}

}  // namespace laggard::analysis
