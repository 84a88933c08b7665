#include "analysis/costs/growth.h"

#include "analysis/causes/causes.h"
#include "analysis/facts/reread.h"
#include "analysis/patterns/statistics.h"
#include "query/attempts.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The time follows a count if they are correlated so much, step by step.
constexpr double kFollows = 0.9;
// Caches make a larger problem a little dearer for each unit.
constexpr double kMostDearer = 1.15;

// The mean rank's figures in one moment.
struct Row {
  double steps = 0;
  double ns = 0;
  std::vector<double> units = {};  // By count. NaN where a block lacks it.
};

// Empty if a block cannot be read.
std::vector<Row> rows_of(const query::Trace& trace, const Series& series,
                         std::span<const size_t> columns, std::span<const StepRange> steps) {
  std::vector<std::vector<uint32_t>> by_block;
  for (const uint32_t index : moments_in(series, steps)) {
    if (by_block.empty() || series.moments[by_block.back()[0]].block != series.moments[index].block)
      by_block.emplace_back();
    by_block.back().push_back(index);
  }
  const auto read = [&](size_t place) {
    const query::BlockReader reader(trace, series.moments[by_block[place][0]].block);
    return mapped(by_block[place], [&](uint32_t index) {
      const Moment& moment = series.moments[index];
      const auto units = [&](size_t count) -> double {
        if (reader.block().may_lack_count(count)) return NAN;
        const Tallies& tallies = reader.summary().counts.finest();
        return Load::of(reader.count_tally(tallies, moment.tally_row, count), moment.running_ranks)
            .mean_ns;
      };
      return Row{static_cast<double>(moment.steps.count),
                 sum_of(columns, [&](size_t of) { return series.load_of(index, of).mean_ns; }),
                 mapped(indexes(trace.counts().size()), units)};
    });
  };
  std::vector<Row> rows;
  query::Attempts().run([&] { rows = flattened(query::parallel_map(by_block.size(), read)); });
  return rows;
}

}  // namespace

std::optional<Reason> reason_of_slowdown(const query::Trace& trace, const Series& series,
                                         const Claim& claim) {
  // A tick holds fewer steps as they get longer.
  if (trace.counts().empty() || series.in_ticks()) return std::nullopt;
  const std::vector<size_t> columns = columns_in(trace, claim.column);
  const std::vector<Row> then = rows_of(trace, series, columns, claim.steps);
  const std::vector<Row> usual = rows_of(trace, series, columns, claim.usual_steps);
  if (then.empty() || usual.empty()) return std::nullopt;
  const std::vector<Row> all = flattened<Row>({usual, then});
  const auto a_step = [](std::span<const Row> rows, const auto& figure) {
    return sum_of(rows, figure) / sum_of(rows, &Row::steps);
  };
  const double times_as_long = a_step(then, &Row::ns) / a_step(usual, &Row::ns);
  const bool in_a_wait = claim.column && is_wait(trace, *claim.column);

  std::optional<Reason> best;
  double best_fit = kFollows;
  for (const size_t count : indexes(trace.counts().size())) {
    if ((trace.counts()[count] == kBytesSent) != in_a_wait) continue;
    const auto units = [&](const Row& of) { return of.units[count]; };
    const double times = a_step(then, units) / a_step(usual, units);
    const double fit = correlation(mapped(all, [&](const Row& of) { return units(of) / of.steps; }),
                                   mapped(all, [](const Row& of) { return of.ns / of.steps; }));
    if (!std::isfinite(times) || kMostDearer * (times - 1) < times_as_long - 1 || fit < best_fit)
      continue;
    best = Reason{.count = count, .times = times};
    best_fit = fit;
  }
  return best;
}

}  // namespace laggard::analysis
