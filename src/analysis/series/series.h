// A run step by step, from one pass over its summaries. Every figure here is exact, but for the
// means of a widened window in which ranks leave. Plain data; reading it uses all workers.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "analysis/series/coverage.h"
#include "analysis/series/load.h"
#include "analysis/series/wall.h"
#include "model/rough_ns.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

// Reading a region's list takes as long as decoding or searching so many values.
inline constexpr double kValuesLikeList = 100;

// The shortest span that has tallies of its own: a step, or a widened window without step lists.
// Its times are those of all its steps together.
struct Moment {
  StepRange steps;
  uint32_t block = 0;
  uint32_t window_row = 0;
  uint32_t tally_row = 0;    // In the block's finest tallies.
  double running_ranks = 0;  // Over which its means are taken.
  bool by_clock = false;
  Load work;
  double recorded_ns = 0;  // The mean of work and waits. In a run without waits, the most work.
  double wall_ns = 0;
  uint32_t listed = 0;
  std::array<RankValue, kSlowest> entries{};

  // The ranks with the most total work.
  std::span<const RankValue> slowest() const { return {entries.data(), listed}; }
};

// A Load to three digits, in a quarter of the room.
struct RoughLoad {
  RoughLoad() = default;
  explicit RoughLoad(const Load& load)
      : mean(static_cast<float>(load.mean_ns)),
        imbalance(static_cast<float>(load.imbalance_ns())) {}

  Load load() const { return {static_cast<double>(mean.ns()) + imbalance.ns(), mean.ns()}; }

  RoughNs mean;
  RoughNs imbalance;
};

struct Series {
  StepRange steps = {};  // Whole windows, gaps included.
  bool has_waits = false;
  WallSource source = WallSource::kSums;
  double longest_over_mean = 1;  // Of the ranks' own sums, if those give the wall time.
  std::vector<Moment> moments = {};
  std::vector<RoughLoad> loads = {};  // By moment, then by column.
  std::vector<Unreadable> unreadable = {};
  // Sums over all moments.
  uint64_t saved_steps = 0;
  double wall_ns = 0;
  double recorded_ns = 0;
  Load work = {};
  std::vector<Load> regions = {};  // By column.
  // Of a long run, only some blocks may have moments. Its sums may then be those of all the same,
  // and so hold so many steps that are in no moment.
  bool is_excerpt = false;
  uint64_t unread_steps = 0;

  // With no column, that of total work.
  Load load_of(size_t moment, std::optional<size_t> column) const {
    return column ? loads[moment * regions.size() + *column].load() : moments[moment].work;
  }
  // The first that ends after `step`, or their number.
  size_t moment_from(uint64_t step) const;
  bool has_block(const query::Trace& trace, size_t block) const {
    const size_t first = moment_from(std::max(trace.block(block).steps().first, steps.first));
    return first < moments.size() && moments[first].block == block;
  }
  double step_ns() const { return recorded_ns / saved_steps; }
  // Whether some steps are known only together.
  bool is_unlisted() const { return moments.size() + unread_steps < saved_steps; }
  bool in_ticks() const { return moments.back().by_clock; }
  // The moments, but not their regions.
  void add_up();
  // Takes the time from the recorded sums after all, where waits had seemed to be missing.
  void trust_waits();
  // Some of its moments as a run of their own. The regions' sums are then rough.
  Series slice(Range<size_t> part) const;
  Series without_moments() const;
};

using VisitSummary = std::function<void(size_t block, const Summary&)>;

// Shows each summary to `visit` as well, from any thread, so that none is decoded twice. Throws
// Error if more than a few blocks cannot be read, besides those that are `left_out`.
Series read_series(const query::Trace& trace, StepRange steps, const VisitSummary& visit,
                   std::span<const Unreadable> left_out = {});

// The same in three stages, for a caller that chooses the blocks. They must rise.
Series begin_series(const query::Trace& trace, StepRange steps);
void add_blocks(const query::Trace& trace, std::span<const size_t> blocks,
                const VisitSummary& visit, Series& series);
void settle_series(const query::Trace& trace, Series& series);

// The blocks that have its moments.
std::vector<size_t> blocks_of(const query::Trace& trace, const Series& series);

// Whether the ranks with most work are known only from decoded values in some of its blocks, since
// a region's kind was settled otherwise after them.
bool has_decoded_totals(const query::Trace& trace, const Series& series);

// How many of the later moment's slowest ranks were not among the earlier one's.
uint32_t newcomers(const Moment& earlier, const Moment& later);

// Whether a region is `outer`, or nested in it at any depth.
bool lies_within(const query::Trace& trace, size_t column, size_t outer);

// Ticks grow in the course of a run, so their times are compared in units of the mean one.
inline double unit_of(const Series& series, const Moment& moment) {
  return moment.by_clock ? std::max(moment.wall_ns, 1.0) / moment.steps.count * series.saved_steps /
                               series.wall_ns
                         : 1;
}

// Whether the tracer's own longest piece of work in a block could account for a rank's loss.
inline bool is_the_tracers(const query::Block& block, double lost_ns) {
  return lost_ns <= 1.25 * block.tracer_burst_ns;
}

inline bool is_wait(const query::Trace& trace, size_t column) {
  return trace.regions()[column].kind == RegionKind::kWait;
}

inline std::vector<size_t> work_columns(const query::Trace& trace) {
  return trace.columns_of_kind(RegionKind::kWork);
}

}  // namespace laggard::analysis
