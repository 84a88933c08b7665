#include "analysis/sums/run_sums.h"

#include <algorithm>

#include "analysis/causes/hang.h"
#include "analysis/sample/overlap.h"
#include "analysis/stalls/stretches.h"
#include "model/sequences.h"
#include "query/parallel.h"
#include "query/stored_sums.h"

namespace laggard::analysis {

// The archive finds these by their arguments' namespace.
// NOLINTBEGIN(misc-use-anonymous-namespace)

static void transfer(query::Archive& archive, Series& of) {
  archive(of.steps, of.has_waits, of.source, of.saved_steps, of.wall_ns, of.recorded_ns, of.work,
          of.regions);
}

static void transfer(query::Archive& archive, Bar& of) {
  archive(of.steps, of.from, of.to, of.saved_steps, of.wall_ns, of.work, of.worst_over_mean,
          of.regions);
}

static void transfer(query::Archive& archive, Change& of) {
  archive(of.step, of.until, of.before, of.after, of.spikes, of.hang);
}

static void transfer(query::Archive& archive, Culprit& of) {
  archive(of.id, of.slowest_steps, of.listed_steps, of.lost_ns);
}

static void transfer(query::Archive& archive, Episode& of) {
  archive(static_cast<Spell&>(of), of.ranks, of.all_ranks_excess_ns, of.period);
}

static void transfer(query::Archive& archive, Stragglers& of) {
  archive(of.episodes, of.periodic, of.more_episodes, of.more_periodic, of.unsearched_steps,
          of.overfull_steps, of.load_steps, of.summed_steps, of.blind_steps, of.ticks);
}

static void transfer(query::Archive& archive, RunSums& of) {
  auto& [timeline, change, ranks, hosts] = of.tables;
  archive(of.totals, of.blocks, of.is_plain, timeline.steps, timeline.bars, timeline.ends[0],
          timeline.ends[1], change, ranks, hosts, of.excesses, of.stalls);
}

// NOLINTEND(misc-use-anonymous-namespace)

namespace {

constexpr std::string_view kName = "run";

std::vector<BlockSums> by_block(const query::Trace& trace, const Series& series) {
  std::vector<BlockSums> blocks(trace.block_count());
  for (const Moment& moment : series.moments) {
    BlockSums& own = blocks[moment.block];
    own.totals += Totals::of(moment);
    own.longest_ns = std::max(own.longest_ns, BlockSums::length_ns(moment));
  }
  return blocks;
}

bool is_plain(const query::Trace& trace, const Series& series) {
  const auto left_early = [&](const Departure& of) { return of.step + 1 < trace.steps(); };
  return series.unreadable.empty() && !series.is_unlisted() && series.work.max_ns > 0 &&
         series.wall_ns > 0 && std::ranges::none_of(series.moments, &Moment::by_clock) &&
         !find_hang(trace, series) && std::ranges::none_of(trace.departures(), left_early) &&
         !holds_more_than_the_clock(series);
}

SumsAtHand make_sums(const query::Trace& trace) {
  RunSums sums;
  Series series = begin_series(trace, {0, trace.steps()});
  sums.stalls = search_stretches(trace, query::Selection::all(trace),
                                 {.most_kept = kStoredEpisodes}, &series);
  settle_series(trace, series);
  sums.totals = series.without_moments();
  sums.blocks = by_block(trace, series);
  sums.is_plain = is_plain(trace, series);
  if (sums.is_plain) {
    sums.tables = draw_up_tables(trace, series);
    sums.excesses = query::parallel_map(
        std::min(sums.tables.ranks.size(), kStoredRows),
        [&](size_t i) { return find_excess(trace, series, sums.tables.ranks[i], false); });
  }
  std::string problem = series.unreadable.empty() && sums.stalls.unreadable.empty()
                            ? query::store(trace, kName, sums)
                            : "some of the trace's blocks cannot be read";
  return {std::move(sums), std::move(series), std::move(problem)};
}

}  // namespace

Totals& Totals::operator+=(const Totals& other) {
  steps += other.steps;
  work += other.work;
  recorded_ns += other.recorded_ns;
  wall_ns += other.wall_ns;
  return *this;
}

Tables draw_up_tables(const query::Trace& trace, const Series& series) {
  Tables tables = {draw_up_timeline(trace, series), {}, {}, {}};
  // Whatever the balance is in a hang, it is no change in the program's course.
  const size_t hang = find_hang(trace, series).value_or(0);
  tables.change = hang > 0 ? find_change(series.slice({0, hang})) : find_change(series);
  if (tables.change && hang > 0) tables.change->hang = series.moments[hang].steps.first;
  // Nobody waited for time that was added at the end.
  const std::optional<Series> timed =
      ends_with_added_time(series) ? std::optional(series.slice({0, series.moments.size() - 1}))
                                   : std::nullopt;
  tables.ranks = find_culprits(trace, timed ? *timed : series, Unit::kRank);
  tables.hosts = find_culprits(trace, timed ? *timed : series, Unit::kHost);
  return tables;
}

bool is_long(const query::Trace& trace, StepRange steps, const Effort& effort) {
  const Range<size_t> blocks = trace.blocks(steps);
  return sum_of(indexes(blocks.first, blocks.end()), [&](size_t of) {
           return cost_in_lists(trace.block(of));
         }) > effort.lists_read_whole;
}

bool rests_on_sums(const query::Trace& trace, const query::Selection& selection,
                   const Effort& effort) {
  return !selection.group && selection.steps.within({0, trace.steps()}).count == trace.steps() &&
         count_of(selection.ranks) == trace.ranks() &&
         selection.columns.size() == trace.regions().size() &&
         is_long(trace, selection.steps, effort);
}

SumsAtHand sums_of(const query::Trace& trace) {
  if (std::optional<RunSums> stored = query::load<RunSums>(trace, kName))
    return {*std::move(stored), std::nullopt, ""};
  return make_sums(trace);
}

Stragglers find_worst_stalls(const query::Trace& trace, const query::Selection& selection,
                             size_t count) {
  if (count <= kStoredEpisodes && rests_on_sums(trace, selection, {}))
    return sums_of(trace).sums.stalls;
  return find_stragglers(trace, selection);
}

}  // namespace laggard::analysis
