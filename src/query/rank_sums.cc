#include "query/rank_sums.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>

#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::query {
namespace {

// One sum for each of the tile's ranks. A whole block needs only its levels, which is far quicker.
std::vector<double> sum_tile(const Trace& trace, const Selection& selection,
                             const BlockReader& reader, uint32_t tile) {
  const std::vector<StepRange>& windows = reader.block().shape.windows;
  std::vector<double> sums_ns(trace.tiling().ranks_of({0, tile}).count);
  const auto add = [&](std::span<const int64_t> line, double times) {
    for (size_t i = 0; i < line.size(); ++i) sums_ns[i] += times * static_cast<double>(line[i]);
  };
  if (selection.steps.overlaps(windows.front()) && selection.steps.overlaps(windows.back())) {
    Grid levels;
    reader.decode_levels(tile, levels);
    for (const size_t column : selection.columns)
      add(levels.line(0, column), reader.block().shape.saved_steps());
    return sums_ns;
  }
  TileSelection part = {.columns = selection.columns, .planes = {}};
  for (size_t plane = 0; plane < windows.size(); ++plane)
    part.planes[plane] = selection.steps.overlaps(windows[plane]);
  reader.decode_lines(tile, part, [&](size_t, size_t, auto line) { add(line, 1); });
  return sums_ns;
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
  std::vector<double> sums_ns;
  for (const uint32_t rank : selection.rank_list()) sums_ns.push_back(all_ns[rank]);
  return sums_ns;
}

std::vector<int64_t> weights_of(const Trace& trace, Selection selection) {
  std::erase_if(selection.columns,
                [&](size_t of) { return trace.regions()[of].kind == RegionKind::kWait; });
  const std::vector<double> sums_ns = sum_by_rank(trace, selection);
  const double all_ns = std::reduce(sums_ns.begin(), sums_ns.end());
  if (all_ns == 0) throw Error("there are no weights: those steps and regions hold no work");
  std::vector<int64_t> weights(sums_ns.size());
  std::ranges::transform(sums_ns, weights.begin(), [&](double ns) {
    return std::max<int64_t>(std::llround(1000 * ns * sums_ns.size() / all_ns), 1);
  });
  return weights;
}

}  // namespace laggard::query
