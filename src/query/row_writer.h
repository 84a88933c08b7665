// Lays one block's decoded values and their errors out in rows: one for each rank, with an entry
// for each selected column. One thread.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "query/block_reader.h"
#include "query/step_shares.h"

namespace laggard::query {

// The regions of `tile` are the selected columns. `ranks` must lie in it.
void write_rows(const Grid& tile, size_t plane, std::span<const uint32_t> ranks, double* ns);

class ErrorWriter {
 public:
  ErrorWriter(const BlockReader& reader, std::span<const size_t> columns)
      : reader_(reader), columns_(columns), shares_(columns.size()) {}

  // The most by which each of `ns` can be off: zero where it is exact. The two may be one. `window`
  // is a saved one, or a step of Trace::by_step(), and `ranks` must rise.
  void write(const Window& window, std::span<const uint32_t> ranks, const double* ns,
             double* error_ns);

 private:
  const StepShares& shares_of(const Window& whole, size_t place);

  const BlockReader& reader_;
  std::span<const size_t> columns_;
  std::vector<std::optional<StepShares>> shares_;  // For each column, in one stored window.
  uint32_t plane_of_shares_ = 0;
};

}  // namespace laggard::query
