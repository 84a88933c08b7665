#include "view/order.h"

#include <algorithm>
#include <cmath>

#include "model/sequences.h"
#include "query/parallel.h"
#include "query/selection.h"

namespace laggard::view {
namespace {

template <typename Key>
Ordering sorted_by(const query::Trace& trace, Key key) {
  std::vector<uint32_t> ranks = query::rank_list({{0, trace.ranks()}});
  std::ranges::stable_sort(ranks, {}, key);
  Ordering ordering{std::vector<uint32_t>(ranks.size())};
  for (uint32_t lane = 0; lane < ranks.size(); ++lane) ordering.lane_of_rank[ranks[lane]] = lane;
  return ordering;
}

// Each rank's time. Whole nanoseconds, so that the order of adding cannot change the result.
std::vector<int64_t> sum_ranks(const query::Trace& trace, Library& library, Series series,
                               StepRange steps, Attempts& attempts) {
  const Tiling tiling = trace.tiling();
  const Range<size_t> blocks = trace.blocks(steps);
  std::vector<int64_t> sums(tiling.ranks);
  if (blocks.count == 0) return sums;
  const auto tiles = mapped(indexes(tiling.tiles()), [&](uint32_t tile) {
    return tiling.ranks_of({0, tile});
  });
  std::mutex mutex;
  query::parallel_for(blocks.count, [&](size_t i) {
    const size_t block = blocks.first + i;
    const BlockShape& shape = trace.block(block).shape;
    const bool whole = trace.block(block).steps().within(steps) == trace.block(block).steps();
    const auto add = [&](size_t, const Plane* plane) {
      if (!plane) return;
      const RankRange ranks = plane->ranks;
      const std::vector<float> ns = whole ? mapped(plane->levels, &RoughNs::ns) : plane->ns;
      const std::scoped_lock lock(mutex);
      const size_t lines = ns.size() / ranks.count;
      for (size_t line = 0; line < lines; ++line) {
        const StepRange own = lines == shape.windows.size()
                                  ? shape.windows[line]
                                  : StepRange{trace.block(block).times[line].step, 1};
        if (!whole && !own.overlaps(steps)) continue;
        const auto times = static_cast<int64_t>(whole ? shape.saved_steps() : 1);
        for (uint32_t rank = 0; rank < ranks.count; ++rank) {
          sums[ranks.first + rank] += times * std::llround(ns[line * ranks.count + rank]);
        }
      }
    };
    library.for_each_plane(trace, block, tiles, series, whole ? Depth::kLevels : Depth::kValues,
                           attempts, add);
  });
  return sums;
}

}  // namespace

Ordering with_scope_first(const query::Trace& trace, const Ordering& ordering, Scope scope) {
  if (scope == kAllRanks) return ordering;
  const auto keys = mapped(indexes(trace.ranks()), [&](uint32_t rank) {
    return std::pair(trace.group_of(rank) != scope, ordering.lane_of_rank[rank]);
  });
  return sorted_by(trace, [&](uint32_t rank) { return keys[rank]; });
}

std::shared_ptr<const Ordering> Orderings::find(const query::Trace& trace, Order order,
                                                Series series, StepRange steps) {
  if (order != Order::kSlowness) {
    return std::make_shared<Ordering>(sorted_by(trace, [&](uint32_t rank) -> size_t {
      if (order == Order::kHost) return trace.hosts().of_rank[rank];
      return order == Order::kGroup ? trace.group_of(rank) : rank;
    }));
  }
  const std::scoped_lock lock(making_);
  steps = steps.within({0, trace.steps()});
  const Range<size_t> blocks = trace.blocks(steps);
  const auto outdated = filtered(indexes(blocks.first, blocks.end()),
                                 [&](size_t of) { return trace.has_outdated_totals(of); });
  const std::tuple key(series, steps.first, steps.count, outdated.size());
  if (auto found = by_slowness_.find(key)) return found;
  Attempts attempts;  // The picture names what cannot be read.
  const std::vector<int64_t> sums = sum_ranks(trace, library_, series, steps, attempts);
  Ordering ordering = sorted_by(trace, [&](uint32_t rank) { return -sums[rank]; });
  if (attempts.met_outage) return std::make_shared<Ordering>(std::move(ordering));
  return by_slowness_.insert(key, std::move(ordering));
}

}  // namespace laggard::view
