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

// Each rank's time so far. Whole nanoseconds, so that the order of adding cannot change the result.
struct RankSums {
  std::vector<int64_t> ns;
  std::mutex mutex{};
};

void add_levels(const query::Trace& trace, size_t block, const Plane& plane, RankSums& sums) {
  const query::Block& own = trace.block(block);
  const std::scoped_lock lock(sums.mutex);
  for (uint32_t i = 0; i < plane.ranks.count; ++i) {
    if (trace.presence().has(plane.ranks.first + i, own.steps().first))
      sums.ns[plane.ranks.first + i] +=
          own.shape.saved_steps() * std::llround(plane.levels[i].ns());
  }
}

// A listed rank counts with its exact time, and any other with less than the list's last. Decoded
// total work alone can be off by more than lies between the slowest ranks.
void add_values(const query::Trace& trace, const query::Figures& figures, Series series,
                StepRange steps, const Plane& plane, RankSums& sums) {
  const query::Block& block = figures.reader().block();
  const RankRange ranks = plane.ranks;
  const size_t lines = plane.ns.size() / ranks.count;
  std::vector<int64_t> ns(ranks.count);
  for (size_t line = 0; line < lines; ++line) {
    const StepRange own = lines == block.shape.windows.size()
                              ? block.shape.windows[line]
                              : StepRange{block.times[line].step, 1};
    if (!own.overlaps(steps)) continue;
    const auto listed = figures.tally(figures.finest(), line, series).slowest();
    for (uint32_t i = 0; i < ranks.count; ++i)
      ns[i] =
          std::min<int64_t>(std::llround(plane.ns[line * ranks.count + i]), listed.back().ns - 1);
    for (const RankValue& entry : listed) {
      if (ranks.contains(entry.rank)) ns[entry.rank - ranks.first] = entry.ns;
    }
    const std::scoped_lock lock(sums.mutex);
    for (uint32_t i = 0; i < ranks.count; ++i) {
      if (trace.presence().has(ranks.first + i, own.first))
        sums.ns[ranks.first + i] += std::max<int64_t>(ns[i], 0);
    }
  }
}

std::vector<int64_t> sum_ranks(const query::Trace& trace, Library& library, Series series,
                               StepRange steps, Attempts& attempts) {
  const Tiling tiling = trace.tiling();
  const Range<size_t> blocks = trace.blocks(steps);
  RankSums sums{std::vector<int64_t>(tiling.ranks)};
  const auto tiles = mapped(indexes(tiling.tiles()), [&](uint32_t tile) {
    return tiling.ranks_of({0, tile});
  });
  query::parallel_for(blocks.count, [&](size_t i) {
    const size_t block = blocks.first + i;
    const StepRange own = trace.block(block).steps();
    // Levels are only there to make long spans quick.
    if (blocks.count > 1 && own.within(steps) == own) {
      return library.for_each_plane(trace, block, tiles, series, {Depth::kLevels}, attempts,
                                    [&](size_t, const Plane* plane) {
                                      if (plane) add_levels(trace, block, *plane, sums);
                                    });
    }
    attempts.run([&] {
      const query::Figures figures(trace, block, kAllRanks);
      library.for_each_plane(trace, block, tiles, series, {Depth::kValues}, attempts,
                             [&](size_t, const Plane* plane) {
                               if (plane) add_values(trace, figures, series, steps, *plane, sums);
                             });
    });
  });
  return std::move(sums.ns);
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
  Ordering ordering = sorted_by(trace, [&](uint32_t rank) {
    return std::pair(-sums[rank], !trace.presence().has(rank, steps.first));
  });
  if (attempts.met_outage) return std::make_shared<Ordering>(std::move(ordering));
  return by_slowness_.insert(key, std::move(ordering));
}

}  // namespace laggard::view
