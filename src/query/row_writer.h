// Lays one block's decoded values and their errors out in rows: one for each rank, with an entry
// for each selected column. A step of Trace::by_step() gets its share of its window. One thread.
#pragma once

#include <span>
#include <vector>

#include "query/block_reader.h"
#include "query/step_shares.h"

namespace laggard::query {

// `ranks` must rise, and windows must be saved.
class RowWriter {
 public:
  RowWriter(const BlockReader& reader, std::span<const size_t> columns)
      : reader_(reader), columns_(columns) {}

  // The regions of `tile` are the selected columns, and the window is its `plane`.
  void write_values(const Window& window, const Grid& tile, size_t plane,
                    std::span<const uint32_t> ranks, double* ns);
  // The most by which each of `ns` can be off: zero where it is exact. The two may be one.
  void write_errors(const Window& window, std::span<const uint32_t> ranks, const double* ns,
                    double* error_ns);

 private:
  // For each column. Empty if `window` was stored as it is.
  std::span<const StepShares> shares_of(const Window& window);

  const BlockReader& reader_;
  std::span<const size_t> columns_;
  std::vector<StepShares> shares_;
  uint32_t plane_of_shares_ = 0;
  Grid step_;
};

}  // namespace laggard::query
