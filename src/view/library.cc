#include "view/library.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "model/sequences.h"
#include "query/parallel.h"

namespace laggard::view {
namespace {

struct Limits {
  size_t sketch_mib;
  size_t plane_mib;
};

// Usual and shrunk. At 32,768 ranks and 12 hours the first hold the sketches of total work and two
// regions, the levels of one series, and 300 ranks' values over the whole run.
constexpr Limits kLimits[] = {{80, 112}, {64, 48}};
// A run of few ranks may be far longer. These hold two series of a million steps, and one.
constexpr uint32_t kFewRanks = 64;
constexpr Limits kLimitsOfFewRanks[] = {{224, 112}, {136, 48}};
// A plane also has this many ranks to each side of those in view, so that a short pan finds it.
constexpr uint32_t kSpareRanks = 128;
// Enough to keep the workers busy, and few enough that another request soon has its turn.
constexpr size_t kBatchBlocksPerWorker = 16;

// Levels are small, and come whole.
RankRange ranks_to_keep(const Tiling& tiling, RankRange span, Depth depth) {
  const RankRange tile = tiling.ranks_of({0, tiling.tile_of(span.first)});
  if (depth == Depth::kLevels) return tile;
  const uint32_t first = span.first - std::min(span.first, kSpareRanks);
  return tile.within({first, span.end() + kSpareRanks - first});
}

}  // namespace

std::vector<size_t> blocks_in(const query::Trace& trace, StepRange steps) {
  const Range<size_t> range = trace.blocks(steps);
  return mapped(indexes(range.first, range.end()), std::identity());
}

Library::Library(uint32_t ranks, size_t sharers) : ranks_(ranks), sharers_(sharers) {
  set_limits(false);
}

void Library::set_limits(bool shrunk) {
  const Limits limits = (ranks_ <= kFewRanks ? kLimitsOfFewRanks : kLimits)[shrunk ? 1 : 0];
  sketches_.set_limit((limits.sketch_mib << 20) / sharers_);
  planes_.set_limit((limits.plane_mib << 20) / sharers_);
}

std::shared_ptr<void> Library::shrink() {
  set_limits(true);
  return {nullptr, [this](void*) { set_limits(false); }};
}

void Library::for_each_sketch(const query::Trace& trace, std::span<const size_t> blocks,
                              Series series, Scope scope, Attempts& attempts,
                              const std::function<void(size_t, const Sketch&)>& visit) {
  using Found = std::vector<std::pair<size_t, std::shared_ptr<const Sketch>>>;
  const auto visit_all = [&](const Found& found) {
    query::parallel_for(found.size(), [&](size_t i) {
      if (found[i].second) visit(found[i].first, *found[i].second);
    });
  };
  // Those at hand come first, before making the others can push them out.
  Found at_hand;
  std::vector<size_t> missing;
  for (const size_t block : blocks) {
    if (!at_hand.emplace_back(block, sketches_.find(key_of(trace, block, series, scope))).second) {
      missing.push_back(block);
    }
  }
  visit_all(std::exchange(at_hand, {}));

  const size_t batch_blocks = kBatchBlocksPerWorker * query::worker_count();
  for (size_t first = 0; first < missing.size(); first += batch_blocks) {
    Found batch(std::min(batch_blocks, missing.size() - first));
    {
      // The page asks for several charts of the same blocks at once. They take turns, so that each
      // sketch is made once.
      const std::scoped_lock lock(sketching_);
      query::parallel_for(batch.size(), [&](size_t i) {
        const size_t block = missing[first + i];
        batch[i] = {block, sketches_.find(key_of(trace, block, series, scope))};
        if (batch[i].second) return;
        attempts.run([&] {
          batch[i].second = sketches_.insert(key_of(trace, block, series, scope),
                                             make_sketch(trace, block, series, scope));
        });
      });
    }
    visit_all(batch);
  }
}

double Library::sketching_cost(const query::Trace& trace, std::span<const size_t> blocks,
                               Series series) {
  return sum_of(blocks, [&](size_t block) {
    return sketches_.find(key_of(trace, block, series, kAllRanks)) ? 0 : summary_cost(trace, block);
  });
}

size_t Library::prepare_sketches(const query::Trace& trace, StepRange steps, Series series,
                                 Scope scope, size_t ready) {
  const auto cost = [&](size_t block) {
    return sketches_.find(key_of(trace, block, series, scope)) ? 0
                                                               : scope_cost(trace, block, scope);
  };
  return prepare_some(trace.blocks(steps), ready, cost, [&](size_t block) {
    Attempts().run([&] {
      sketches_.insert(key_of(trace, block, series, scope),
                       make_sketch(trace, block, series, scope));
    });
  });
}

std::shared_ptr<const Plane> Library::find_plane(const query::Trace& trace, size_t block,
                                                 RankRange span, Series series,
                                                 const Content& content) {
  auto plane = planes_.find({block, trace.tiling().tile_of(span.first), series, content,
                             trace.has_outdated_totals(block)});
  return plane && span.within(plane->ranks) == span ? plane : nullptr;
}

void Library::for_each_plane(const query::Trace& trace, size_t block,
                             std::span<const RankRange> spans, Series series,
                             const Content& content, Attempts& attempts,
                             const std::function<void(size_t, const Plane*)>& visit) {
  std::vector<size_t> missing;
  for (size_t span = 0; span < spans.size(); ++span) {
    if (const auto plane = find_plane(trace, block, spans[span], series, content)) {
      visit(span, plane.get());
    } else {
      missing.push_back(span);
    }
  }
  if (missing.empty()) return;

  const Tiling tiling = trace.tiling();
  std::optional<query::BlockReader> reader;
  attempts.run([&] { reader.emplace(trace, block); });
  query::parallel_for(missing.size(), [&](size_t i) {
    const RankRange ranks = ranks_to_keep(tiling, spans[missing[i]], content.depth);
    std::shared_ptr<const Plane> plane;
    const auto make = [&] {
      plane = planes_.insert(
          {block, tiling.tile_of(ranks.first), series, content, trace.has_outdated_totals(block)},
          make_plane(trace, *reader, ranks, series, content));
    };
    if (reader) attempts.run(make);
    visit(missing[i], plane.get());
  });
}

size_t Library::undecoded(const query::Trace& trace, size_t block, std::span<const RankRange> spans,
                          Series series, const Content& content) {
  return std::ranges::count_if(
      spans, [&](RankRange span) { return !find_plane(trace, block, span, series, content); });
}

}  // namespace laggard::view
