#include "analysis/series/series.h"

#include <algorithm>
#include <optional>
#include <unordered_map>

#include "analysis/causes/finding.h"
#include "analysis/patterns/statistics.h"
#include "model/check.h"
#include "model/error.h"
#include "model/sequences.h"
#include "query/block_reader.h"
#include "query/figures.h"
#include "query/means.h"
#include "query/parallel.h"
#include "query/progress.h"

namespace laggard::analysis {
namespace {

void measure(const query::Trace& trace, const Tallies& tallies, Moment& moment,
             std::span<Load> loads) {
  const query::Block& block = trace.block(moment.block);
  const Tally& total = tallies.total_work(moment.tally_row);
  moment.work = Load::of(total, moment.running_ranks);
  moment.listed = total.listed;
  moment.entries = total.entries;
  for (size_t region = 0; region < tallies.regions(); ++region) {
    const Tally& tally = tallies.at(moment.tally_row, region);
    const uint32_t column = block.columns[region];
    loads[column] = Load::of(tally, moment.running_ranks);
    moment.recorded_ns += loads[column].mean_ns;
  }
}

// What one block adds. Workers prepare these, so that joining them in order is quick.
Series piece_of(const query::Trace& trace, size_t index, const Summary& summary, StepRange steps) {
  const query::Block& block = trace.block(index);
  const bool by_step = summary.steps.planes() > 0;
  const size_t columns = trace.regions().size();
  Series piece;
  piece.regions.resize(columns);
  std::vector<Load> loads(columns);
  uint32_t step_row = 0;
  for (uint32_t row = 0; row < block.shape.windows.size(); ++row) {
    const StepRange window = block.shape.windows[row];
    const uint64_t length = by_step ? 1 : window.count;
    for (uint64_t step = window.first; step < window.end(); step += length, step_row += length) {
      if (!steps.contains(step)) continue;
      Moment& moment = piece.moments.emplace_back();
      moment.steps = {step, length};
      moment.block = index;
      moment.window_row = row;
      moment.tally_row = by_step ? step_row : row;
      moment.running_ranks =
          query::ranks_in_mean(trace, moment.steps, {}, summary.finest(), moment.tally_row);
      moment.by_clock = block.cut() == query::Cut::kClock;
      for (const query::StepTime& time : std::span(block.times).subspan(step_row, length))
        moment.wall_ns += time.wall_ns;
      measure(trace, summary.finest(), moment, loads);
      for (size_t column = 0; column < columns; ++column) {
        piece.loads.emplace_back(loads[column]);
        piece.regions[column] += loads[column];
      }
    }
  }
  return piece;
}

// Whether some rank's work alone is longer than all that the average one recorded.
bool lacks_waits(const Series& series) {
  std::unordered_map<uint32_t, double> work_ns;
  double recorded_ns = 0;
  double most_ns = 0;
  for (const Moment& moment : series.moments) {
    recorded_ns += moment.recorded_ns;
    most_ns = std::max(most_ns, work_ns[moment.entries[0].rank] += moment.work.max_ns);
  }
  return most_ns > (1 + kLeastSaving) * recorded_ns;
}

}  // namespace

bool has_decoded_totals(const query::Trace& trace, const Series& series) {
  const Range<size_t> blocks = trace.blocks(series.steps);
  return !query::lists_hold_every_rank(trace) &&
         std::ranges::any_of(indexes(blocks.first, blocks.end()),
                             [&](size_t of) { return trace.has_outdated_totals(of); });
}

uint32_t newcomers(const Moment& earlier, const Moment& later) {
  return std::ranges::count_if(later.slowest(), [&](const RankValue& entry) {
    return std::ranges::count(earlier.slowest(), entry.rank, &RankValue::rank) == 0;
  });
}

bool lies_within(const query::Trace& trace, size_t column, size_t outer) {
  std::optional<size_t> at = column;
  while (at && at != outer) at = trace.parent_of(*at);
  return at.has_value();
}

size_t Series::moment_from(uint64_t step) const {
  // As a rule each step has its own.
  if (const uint64_t own = step - steps.first;
      own < moments.size() && moments[own].steps.contains(step))
    return own;
  return std::ranges::upper_bound(moments, step, {},
                                  [](const Moment& of) { return of.steps.end(); }) -
         moments.begin();
}

void Series::add_up() {
  saved_steps = 0;
  wall_ns = recorded_ns = 0;
  work = {};
  for (Moment& moment : moments) {
    if (!has_waits || source == WallSource::kSupposed)
      moment.recorded_ns = std::max(moment.recorded_ns, moment.work.max_ns);
    moment.wall_ns = longest_over_mean * analysis::wall_ns(source, moment.wall_ns,
                                                           moment.recorded_ns, moment.work.max_ns);
    saved_steps += moment.steps.count;
    wall_ns += moment.wall_ns;
    recorded_ns += moment.recorded_ns;
    work += moment.work;
  }
}

void Series::trust_waits() {
  source = WallSource::kSums;
  for (size_t i = 0; i < moments.size(); ++i)
    moments[i].recorded_ns =
        sum_of(indexes(regions.size()), [&](size_t column) { return load_of(i, column).mean_ns; });
  add_up();
}

Series Series::slice(Range<size_t> part) const {
  LAGGARD_CHECK(part.count > 0 && part.end() <= moments.size());
  const uint64_t first = moments[part.first].steps.first;
  Series own = {
      {first, moments[part.end() - 1].steps.end() - first}, has_waits, source, longest_over_mean};
  append(own.moments, std::span(moments).subspan(part.first, part.count));
  append(own.loads,
         std::span(loads).subspan(part.first * regions.size(), part.count * regions.size()));
  own.is_excerpt = is_excerpt;
  own.regions.resize(regions.size());
  for (size_t i = 0; i < own.loads.size(); ++i)
    own.regions[i % regions.size()] += own.loads[i].load();
  own.add_up();
  return own;
}

Series Series::without_moments() const {
  return {steps,      has_waits,   source,  longest_over_mean, {},   {},
          unreadable, saved_steps, wall_ns, recorded_ns,       work, regions};
}

Series read_series(const query::Trace& trace, StepRange steps, const VisitSummary& visit,
                   std::span<const Unreadable> left_out) {
  Series series = begin_series(trace, steps);
  append(series.unreadable, left_out);
  const Range<size_t> blocks = trace.blocks(series.steps);
  const auto is_wanted = [&](size_t of) {
    return std::ranges::count(left_out, trace.block(of).steps(), &Unreadable::steps) == 0;
  };
  add_blocks(trace, filtered(indexes(blocks.first, blocks.end()), is_wanted), visit, series);
  settle_series(trace, series);
  return series;
}

Series begin_series(const query::Trace& trace, StepRange steps) {
  Series series = {.steps = trace.whole_windows(steps)};
  series.regions.resize(trace.regions().size());
  const Range<size_t> blocks = trace.blocks(series.steps);
  series.moments.reserve(sum_of(indexes(blocks.first, blocks.end()),
                                [&](size_t of) { return moments_in(trace.block(of)); }));
  series.loads.reserve(series.moments.capacity() * series.regions.size());
  return series;
}

void add_blocks(const query::Trace& trace, std::span<const size_t> blocks,
                const VisitSummary& visit, Series& series) {
  query::Progress progress("Reading the lists", blocks.size());
  const auto read = [&](size_t i) -> Series {
    try {
      const Summary summary = query::settled_summary(trace, blocks[i]);
      visit(blocks[i], summary);
      return piece_of(trace, blocks[i], summary, series.steps);
    } catch (const format::Unanswered&) {
      throw;  // That is no damage to work around.
    } catch (const Error& error) {
      return {.unreadable = {{trace.block(blocks[i]).steps(), error.what()}}};
    }
  };
  query::parallel_in_order(blocks.size(), read, [&](size_t, const Series& piece) {
    append(series.moments, piece.moments);
    append(series.loads, piece.loads);
    append(series.unreadable, piece.unreadable);
    for (size_t i = 0; i < piece.regions.size(); ++i) series.regions[i] += piece.regions[i];
    progress.advance();
  });
}

void settle_series(const query::Trace& trace, Series& series) {
  for (const size_t column : trace.columns_of_kind(RegionKind::kWait))
    series.has_waits |= series.regions[column].max_ns > 0;
  series.source = wall_source(trace, series.has_waits && !lacks_waits(series));
  series.add_up();
}

std::vector<size_t> blocks_of(const query::Trace& trace, const Series& series) {
  const Range<size_t> all = trace.blocks(series.steps);
  return filtered(indexes(all.first, all.end()),
                  [&](size_t of) { return series.has_block(trace, of); });
}

}  // namespace laggard::analysis
