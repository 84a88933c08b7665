#include "query/borrowed_grid.h"

#include <condition_variable>
#include <map>
#include <mutex>
#include <utility>

namespace laggard::query {
namespace {

struct Pool {
  std::mutex mutex;
  std::condition_variable returned;
  std::multimap<size_t, Grid> spares;  // By the bytes that they have room for.
  size_t bytes = 0;                    // Spare and borrowed.
};

Pool& the_pool() {
  static Pool pool;
  return pool;
}

}  // namespace

BorrowedGrid::BorrowedGrid(size_t windows, size_t regions, RankRange ranks)
    : bytes_(windows * regions * ranks.count * sizeof(int64_t)) {
  Pool& pool = the_pool();
  for (std::unique_lock lock(pool.mutex);;) {
    // One that is far too large would keep others waiting.
    const auto spare = pool.spares.lower_bound(bytes_);
    if (spare != pool.spares.end() && spare->first <= 2 * bytes_) {
      bytes_ = spare->first;
      Grid::operator=(std::move(pool.spares.extract(spare).mapped()));
      break;
    }
    if (pool.bytes == 0 || pool.bytes + bytes_ <= kMostBytes) {
      pool.bytes += bytes_;
      break;
    }
    if (pool.spares.empty()) {
      pool.returned.wait(lock);
    } else {
      pool.bytes -= pool.spares.extract(pool.spares.begin()).key();
    }
  }
  try {
    reshape(windows, regions, ranks);
  } catch (const std::bad_alloc&) {
    const std::scoped_lock lock(pool.mutex);
    pool.bytes -= bytes_;
    pool.returned.notify_all();
    throw;
  }
}

BorrowedGrid::~BorrowedGrid() {
  Pool& pool = the_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.spares.emplace(bytes_, std::move(*this));
  pool.returned.notify_all();
}

}  // namespace laggard::query
