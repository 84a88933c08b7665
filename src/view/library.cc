#include "view/library.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <optional>
#include <vector>

#include "query/borrowed_grid.h"
#include "query/parallel.h"

namespace laggard::view {
namespace {

// The caches share this with the decoded tiles that the pictures and the report hold on to.
constexpr double kRoomBytes = 640 << 20;
constexpr double kHeldTiles = 4;
constexpr double kLeastBytes = 128 << 20;
// Enough to keep the workers busy, and few enough that another request soon has its turn.
constexpr size_t kBatchBlocksPerWorker = 16;

}  // namespace

std::vector<size_t> blocks_in(const query::Trace& trace, StepRange steps) {
  const Range<size_t> range = trace.blocks(steps);
  std::vector<size_t> blocks(range.count);
  std::iota(blocks.begin(), blocks.end(), range.first);
  return blocks;
}

void Library::fit(const query::Trace& trace) {
  const double all_bytes = kSketchBytes + kValuesBytes + kLevelsBytes;
  const double room =
      std::clamp(kRoomBytes - kHeldTiles * static_cast<double>(query::tile_bytes(trace)),
                 kLeastBytes, all_bytes);
  const double share = room / all_bytes / static_cast<double>(sharers_);
  sketches_.set_limit(static_cast<size_t>(share * kSketchBytes));
  values_.set_limit(static_cast<size_t>(share * kValuesBytes));
  levels_.set_limit(static_cast<size_t>(share * kLevelsBytes));
}

void Library::for_each_sketch(const query::Trace& trace, std::span<const size_t> blocks,
                              Series series, Scope scope, Attempts& attempts,
                              const std::function<void(size_t, const Sketch&)>& visit) {
  fit(trace);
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
    if (!at_hand.emplace_back(block, sketches_.find({block, series, scope})).second) {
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
        batch[i] = {block, sketches_.find({block, series, scope})};
        if (batch[i].second) return;
        attempts.run([&] {
          batch[i].second =
              sketches_.insert({block, series, scope}, make_sketch(trace, block, series, scope));
        });
      });
    }
    visit_all(batch);
  }
}

double Library::sketching_cost(const query::Trace& trace, std::span<const size_t> blocks,
                               Series series) {
  double cost = 0;
  for (const size_t block : blocks) {
    if (!sketches_.find({block, series, kAllRanks})) cost += summary_cost(trace, block);
  }
  return cost;
}

size_t Library::prepare_sketches(const query::Trace& trace, StepRange steps, Series series,
                                 Scope scope, size_t ready) {
  const auto cost = [&](size_t block) {
    return sketches_.find({block, series, scope}) ? 0 : scope_cost(trace, block, scope);
  };
  return prepare_some(trace.blocks(steps), ready, cost, [&](size_t block) {
    Attempts().run([&] {
      sketches_.insert({block, series, scope}, make_sketch(trace, block, series, scope));
    });
  });
}

void Library::for_each_plane(const query::Trace& trace, size_t block,
                             std::span<const uint32_t> tiles, Series series, Depth depth,
                             Attempts& attempts,
                             const std::function<void(uint32_t, const Plane*)>& visit) {
  std::vector<uint32_t> missing;
  for (const uint32_t tile : tiles) {
    if (const auto plane = planes(depth).find({block, tile, series})) {
      visit(tile, plane.get());
    } else {
      missing.push_back(tile);
    }
  }
  if (missing.empty()) return;

  const Depth read_depth = depth_for(trace.block(block), depth);
  std::optional<query::BlockReader> reader;
  attempts.run([&] { reader.emplace(trace, block); });
  query::parallel_for(missing.size(), [&](size_t i) {
    std::shared_ptr<const Plane> plane;
    const auto keep = [&](const Grid& decoded) {
      Plane made = make_plane(trace, *reader, decoded, series, read_depth);
      if (read_depth != depth) made = levels_of(*reader, made, decoded.ranks().count);
      plane = planes(depth).insert({block, missing[i], series}, std::move(made));
    };
    if (reader) attempts.run([&] { decode(trace, *reader, missing[i], read_depth, keep); });
    visit(missing[i], plane.get());
  });
}

size_t Library::undecoded(size_t block, std::span<const uint32_t> tiles, Series series,
                          Depth depth) {
  return std::ranges::count_if(tiles, [&](uint32_t tile) {
    return !planes(depth).find({block, tile, series});
  });
}

}  // namespace laggard::view
