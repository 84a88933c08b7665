#include "query/counts.h"

#include <algorithm>
#include <cmath>

#include "query/lists.h"
#include "query/means.h"
#include "query/parallel.h"
#include "query/row_writer.h"

namespace laggard::query {
namespace {

// The last index of `values` is the count.
void mark_unknown(const Trace& trace, const Block& block, std::span<double> values) {
  const size_t counts = trace.counts().size();
  for (size_t count = 0; count < counts; ++count) {
    if (!block.may_lack_count(count)) continue;
    for (size_t at = count; at < values.size(); at += counts) values[at] = NAN;
  }
}

// Zero where a value is exact: among the ten largest, and for a rank that is absent.
std::vector<double> errors_of(const Trace& trace, const BlockReader& reader, const Window& window,
                              std::span<const uint32_t> ranks) {
  const size_t counts = trace.counts().size();
  std::vector<double> errors(ranks.size() * counts);
  for (size_t count = 0; count < counts; ++count) {
    const auto tolerance = static_cast<double>(reader.count_tolerance(window.plane, count));
    const Tally& tally = reader.count_tally(reader.summary().counts.windows, window.plane, count);
    for (size_t i = 0; i < ranks.size(); ++i) {
      const bool is_exact = std::ranges::count(tally.slowest(), ranks[i], &RankValue::rank) > 0 ||
                            !trace.presence().has(ranks[i], window.steps.first);
      errors[i * counts + count] = is_exact ? 0 : tolerance;
    }
  }
  mark_unknown(trace, reader.block(), errors);
  return errors;
}

// By window, rank and count. The windows are saved ones of the reader's block.
std::vector<double> decode(const Trace& trace, const BlockReader& reader,
                           std::span<const Window> windows, std::span<const uint32_t> tiles,
                           std::span<const uint32_t> ranks) {
  const size_t counts = trace.counts().size();
  std::vector<double> values(windows.size() * ranks.size() * counts);
  parallel_for(tiles.size(), [&](size_t tile) {
    const Grid grid = reader.decode_counts(tiles[tile]);
    const auto first = std::ranges::lower_bound(ranks, grid.ranks().first);
    const std::span own(first, std::ranges::lower_bound(ranks, grid.ranks().end()));
    for (size_t i = 0; i < windows.size(); ++i) {
      const size_t row = i * ranks.size() + (first - ranks.begin());
      write_rows(grid, windows[i].plane, own, values.data() + row * counts);
    }
  });
  mark_unknown(trace, reader.block(), values);
  return values;
}

}  // namespace

void for_each_portion_of_counts(const Trace& trace, const Selection& selection,
                                const std::function<void(const Portion&)>& visit,
                                size_t most_bytes) {
  const std::vector<uint32_t> ranks = selection.rank_list();
  const std::vector<uint32_t> tiles = selection.tiles(trace.tiling());
  const size_t plane = ranks.size() * trace.counts().size();
  const size_t at_once = most_bytes / sizeof(double) / (plane + 1) + 1;
  for (std::span<const Window> windows : split_by_block(trace.windows(selection.steps))) {
    if (!windows[0].saved()) {
      const std::vector<double> unknown(plane, NAN);
      visit({windows, ranks, unknown, unknown});
      continue;
    }
    const BlockReader reader(trace, windows[0].block);
    while (!windows.empty()) {
      const std::span<const Window> some = windows.first(std::min(at_once, windows.size()));
      const std::vector<double> values = decode(trace, reader, some, tiles, ranks);
      for (size_t i = 0; i < some.size(); ++i) {
        visit({some.subspan(i, 1), ranks, std::span(values).subspan(i * plane, plane),
               errors_of(trace, reader, some[i], ranks)});
      }
      windows = windows.subspan(some.size());
    }
  }
}

void for_each_list_of_counts(const Trace& trace, std::span<const Window> windows,
                             StepRange selected, std::span<const size_t> counts,
                             const std::function<void(const List&)>& visit) {
  const BlockReader reader(trace, windows[0].block);
  const CountTallies& all = reader.summary().counts;
  const auto visit_plane = [&](StepRange steps, const Tallies& tallies, size_t plane, bool finest) {
    const double running = plane < tallies.planes()
                               ? ranks_by_steps(trace, steps, {}, tallies, plane)
                               : trace.mean_running(steps);
    for (const size_t count : counts) {
      visit({.steps = steps,
             .column = count,
             .tally =
                 without_absent(trace, {}, reader.count_tally(tallies, plane, count), steps.first),
             .running_ranks = running,
             .folded = reader.block().may_lack_count(count),
             .finest = finest});
    }
  };
  for (const Window& window : windows) {
    const bool lists_steps = window.steps.count > 1 && all.steps.planes() > 0;
    visit_plane(window.steps, all.windows, window.plane, !lists_steps);
    const StepRange inside = lists_steps ? window.steps.within(selected) : StepRange{};
    for (uint64_t step = inside.first; step < inside.end(); ++step)
      visit_plane({step, 1}, all.steps, window.step_plane + (step - window.steps.first), true);
  }
}

}  // namespace laggard::query
