#include "query/rank_sums.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>

#include "model/error.h"
#include "model/sequences.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::query {
namespace {

// One sum for each of the tile's ranks. A whole block needs only its levels, which is far quicker.
std::vector<double> sum_tile(const Trace& trace, const Selection& selection,
                             const BlockReader& reader, uint32_t tile) {
  const std::vector<StepRange>& windows = reader.block().shape.windows;
  std::vector<double> sums_ns(trace.tiling().ranks_of({0, tile}).count);
  TileSelection part = {.columns = selection.columns, .planes = {}};
  for (size_t plane = 0; plane < windows.size(); ++plane)
    part.planes[plane] = selection.steps.overlaps(windows[plane]);
  reader.decode_sums(tile, part, part.planes.count() == windows.size(),
                     [&](size_t, auto line, double times) {
                       for (size_t i = 0; i < line.size(); ++i)
                         sums_ns[i] += times * static_cast<double>(line[i]);
                     });
  return sums_ns;
}

// A rank that left early had no less work for that, so it goes by the steps in which it ran.
void make_up_for_absence(const Trace& trace, const Selection& selection,
                         std::span<double> sums_ns) {
  if (trace.departures().empty()) return;
  const std::span<const Window> windows = trace.windows(selection.steps);
  std::vector<double> saved_before = {0};
  for (const Window& window : windows)
    saved_before.push_back(saved_before.back() +
                           (window.saved() ? static_cast<double>(window.steps.count) : 0));
  for (size_t place = 0; const uint32_t rank : selection.rank_list()) {
    const auto end = std::ranges::partition_point(windows, [&](const Window& window) {
      return trace.presence().has(rank, window.steps.first);
    });
    sums_ns[place++] *= saved_before.back() / std::max(saved_before[end - windows.begin()], 1.0);
  }
}

}  // namespace

std::vector<double> sum_by_rank(const Trace& trace, const Selection& selection) {
  const Range<size_t> blocks = trace.blocks(selection.steps);
  const std::vector<uint32_t> tiles = selection.tiles(trace.tiling());
  std::vector<int64_t> all_ns(trace.ranks());  // Integers add up alike in any order.
  std::mutex mutex;
  parallel_for(blocks.count, [&](size_t i) {
    const BlockReader reader(trace, blocks.first + i);
    parallel_for(tiles.size(), [&](size_t j) {
      const std::vector<double> sums_ns = sum_tile(trace, selection, reader, tiles[j]);
      const std::lock_guard lock(mutex);
      uint32_t rank = trace.tiling().ranks_of({0, tiles[j]}).first;
      for (const double ns : sums_ns) all_ns[rank++] += static_cast<int64_t>(ns);
    });
  });
  return mapped(selection.rank_list(), [&](uint32_t rank) -> double { return all_ns[rank]; });
}

std::vector<int64_t> weights_of(const Trace& trace, Selection selection) {
  std::erase_if(selection.columns,
                [&](size_t of) { return trace.regions()[of].kind == RegionKind::kWait; });
  std::vector<double> sums_ns = sum_by_rank(trace, selection);
  make_up_for_absence(trace, selection, sums_ns);
  const double all_ns = std::reduce(sums_ns.begin(), sums_ns.end());
  if (all_ns == 0) throw Error("there are no weights: those steps and regions hold no work");
  return mapped(sums_ns, [&](double ns) {
    return std::max<int64_t>(std::llround(1000 * ns * sums_ns.size() / all_ns), 1);
  });
}

}  // namespace laggard::query
