#include "view/decoding.h"

#include <algorithm>
#include <vector>

#include "query/parallel.h"
#include "query/selection.h"

namespace laggard::view {
namespace {

constexpr double kQuickValuesPerWorker = 20e6;
// Since codec version 2, levels take this share of their tile's time.
constexpr double kLevelsShare = 0.1;
// An entry in a summary's lists takes as long as this many values.
constexpr double kListEntryCost = 30;

}  // namespace

Depth depth_for(const query::Block& block, Depth wanted) {
  return block.shape.codec_version > 1 ? wanted : Depth::kValues;
}

double decoding_cost(const query::Trace& trace, size_t block, size_t tiles, Depth depth) {
  if (tiles == 0) return 0;
  const BlockShape& shape = trace.block(block).shape;
  const double share = depth_for(trace.block(block), depth) == Depth::kLevels ? kLevelsShare : 1;
  const size_t values =
      shape.windows.size() * shape.regions.size() * tiles * trace.tiling().ranks_of({0, 0}).count;
  return share * static_cast<double>(values) + summary_cost(trace, block);
}

double summary_cost(const query::Trace& trace, size_t block) {
  const BlockShape& shape = trace.block(block).shape;
  const size_t lists = shape.windows.size() * (shape.regions.size() + 1);
  return kListEntryCost * static_cast<double>(lists * std::min(kSlowest, trace.ranks()));
}

double scope_cost(const query::Trace& trace, size_t block, Scope scope) {
  if (is_exact(trace, scope)) return 0;
  const query::Selection members{.ranks = trace.groups()[*scope].ranks, .columns = {}};
  return decoding_cost(trace, block, members.tiles(trace.tiling()).size(), Depth::kValues);
}

double quick_cost() { return kQuickValuesPerWorker * static_cast<double>(query::worker_count()); }

size_t prepare_some(Range<size_t> blocks, size_t ready, const std::function<double(size_t)>& cost,
                    const std::function<void(size_t)>& prepare) {
  std::vector<size_t> now;
  for (double spent = 0; ready < blocks.count && spent < quick_cost(); ++ready) {
    const double own = cost(blocks.first + ready);
    if (own > 0) now.push_back(blocks.first + ready);
    spent += own;
  }
  query::parallel_for(now.size(), [&](size_t i) { prepare(now[i]); });
  return std::min(ready, blocks.count);
}

}  // namespace laggard::view
