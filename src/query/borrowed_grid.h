// Room for one decoded tile, borrowed for a scope. Fresh pages cost as much as decoding into them,
// and a grid for each thread and caller would hold 21 MB apiece, so the process keeps only as many
// as were ever in use at once. Any thread may borrow.
#pragma once

#include <functional>

#include "model/grid.h"
#include "query/block_reader.h"

namespace laggard::query {

class BorrowedGrid : public Grid {
 public:
  BorrowedGrid();
  ~BorrowedGrid() override;
  BorrowedGrid(const BorrowedGrid&) = delete;
  BorrowedGrid& operator=(const BorrowedGrid&) = delete;
};

// The size of one of the trace's tiles, decoded. With 256 regions that is up to 256 MiB.
size_t tile_bytes(const Trace& trace);
// How many workers can be in with_tile() at once.
size_t tiles_that_fit(const Trace& trace);

// Decodes a tile into a grid that lasts until `use` returns. It first waits while such grids take
// too much memory, so `use` must not spread work over the workers.
void with_tile(const Trace& trace, const BlockReader& reader, uint32_t tile,
               const std::function<void(const Grid&)>& use);

}  // namespace laggard::query
