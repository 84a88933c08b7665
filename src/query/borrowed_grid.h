// Room for decoded values, borrowed for a scope. All such grids together, with those that are kept
// because fresh pages cost as much as decoding into them, stay within one bound. Any thread may
// borrow.
#pragma once

#include <cstddef>

#include "model/grid.h"

namespace laggard::query {

class BorrowedGrid : public Grid {
 public:
  // The largest tile of a run with default settings.
  static constexpr size_t kMostBytes = size_t{256} << 20;

  // Waits for room, so a thread that has one must not borrow another or spread work over the
  // workers. A grid that is larger than the bound waits until it is the only one.
  BorrowedGrid(size_t windows, size_t regions, RankRange ranks);
  ~BorrowedGrid() override;
  BorrowedGrid(const BorrowedGrid&) = delete;
  BorrowedGrid& operator=(const BorrowedGrid&) = delete;

 private:
  size_t bytes_;  // What it has room for.
};

}  // namespace laggard::query
