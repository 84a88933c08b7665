#include "query/borrowed_grid.h"

#include <oneapi/tbb/concurrent_queue.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "query/parallel.h"

namespace laggard::query {
namespace {

constexpr size_t kMostGridBytes = size_t{256} << 20;  // In all calls of with_tile() at once.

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

tbb::concurrent_queue<Grid>& spare_grids() {
  static tbb::concurrent_queue<Grid> grids;
  return grids;
}

}  // namespace

BorrowedGrid::BorrowedGrid() { spare_grids().try_pop(*this); }

BorrowedGrid::~BorrowedGrid() { spare_grids().push(std::move(*this)); }

size_t tile_bytes(const Trace& trace) {
  return sizeof(int64_t) * kBlockSteps * trace.regions().size() *
         std::min(trace.ranks(), trace.tiling().tile_ranks);
}

size_t tiles_that_fit(const Trace& trace) {
  return std::clamp<size_t>(kMostGridBytes / std::max<size_t>(1, tile_bytes(trace)), 1,
                            worker_count());
}

void with_tile(const Trace& trace, const BlockReader& reader, uint32_t tile,
               const std::function<void(const Grid&)>& use) {
  const GridRoom room(tile_bytes(trace));
  BorrowedGrid grid;
  reader.decode_tile(tile, grid);
  use(grid);
}

}  // namespace laggard::query
