#include "view/decoding.h"

#include <algorithm>
#include <condition_variable>
#include <vector>

#include "model/error.h"
#include "query/borrowed_grid.h"
#include "query/parallel.h"

namespace laggard::view {
namespace {

// All the grids in use at once. One tile of 256 regions takes 128 MiB.
constexpr size_t kMostGridBytes = size_t{256} << 20;
constexpr double kQuickValuesPerWorker = 20e6;
// Since codec version 2, levels take this share of their tile's time.
constexpr double kLevelsShare = 0.1;
// An entry in a summary's lists takes as long as this many values.
constexpr double kListEntryCost = 30;

// Holds a share of kMostGridBytes for a scope. One holder is always let in.
class GridRoom {
 public:
  explicit GridRoom(size_t bytes) : bytes_(bytes) {
    std::unique_lock lock(mutex);
    freed.wait(lock, [&] { return held == 0 || held + bytes_ <= kMostGridBytes; });
    held += bytes_;
  }
  ~GridRoom() {
    const std::scoped_lock lock(mutex);
    held -= bytes_;
    freed.notify_all();
  }
  GridRoom(const GridRoom&) = delete;
  GridRoom& operator=(const GridRoom&) = delete;

 private:
  static inline std::mutex mutex;
  static inline std::condition_variable freed;
  static inline size_t held = 0;

  size_t bytes_;
};

size_t tile_ranks(const query::Trace& trace) {
  return std::min(trace.ranks(), trace.tiling().tile_ranks);
}

bool levels_decode_alone(const query::Block& block, Depth depth) {
  return depth == Depth::kLevels && block.shape.codec_version > 1;
}

}  // namespace

void decode(const query::Trace& trace, const query::BlockReader& reader, uint32_t tile, Depth depth,
            const std::function<void(const Grid&)>& use) {
  const query::Block& block = reader.block();
  const size_t lines = levels_decode_alone(block, depth) ? 1 : block.shape.windows.size();
  const GridRoom room(lines * trace.regions().size() * tile_ranks(trace) * sizeof(int64_t));
  if (depth == Depth::kLevels) {
    Grid levels;
    reader.decode_levels(tile, levels);
    return use(levels);
  }
  query::BorrowedGrid windows;
  reader.decode_tile(tile, windows);
  use(windows);
}

double decoding_cost(const query::Trace& trace, size_t block, size_t tiles, Depth depth) {
  if (tiles == 0) return 0;
  const BlockShape& shape = trace.block(block).shape;
  const double share = levels_decode_alone(trace.block(block), depth) ? kLevelsShare : 1;
  const size_t values = shape.windows.size() * shape.regions.size() * tiles * tile_ranks(trace);
  return share * static_cast<double>(values) + summary_cost(trace, block);
}

double summary_cost(const query::Trace& trace, size_t block) {
  const BlockShape& shape = trace.block(block).shape;
  const size_t lists = shape.windows.size() * (shape.regions.size() + 1);
  return kListEntryCost * static_cast<double>(lists * std::min(kSlowest, trace.ranks()));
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

bool Attempts::run(const std::function<void()>& read) {
  try {
    read();
    return true;
  } catch (const Error& error) {
    std::call_once(failed_, [&] { problem_ = error.what(); });
    return false;
  }
}

}  // namespace laggard::view
