// The shape in which a program lays its ranks out, so that they can be named by rows and columns.
// Plain data and pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/range.h"

namespace laggard::query {

// The last axis runs fastest, as in MPI_Cart_create.
struct RankGrid {
  std::vector<uint32_t> sides{};  // Rows and columns, with layers before them. None if unknown.

  // Reads "32x48" or "4x32x48". Throws Error unless that has `ranks` places.
  static RankGrid parse(std::string_view text, uint32_t ranks);

  // The ranks at every combination of these places, which are one list for each axis.
  std::vector<RankRange> ranks_at(std::span<const std::vector<RankRange>> places) const;
  // "row 3", "rows 3-5, columns 10-12" or "a patch in rows 3-9, columns 0-2,46-47". Empty if the
  // shape is unknown, or the ranks are scattered over it.
  std::string describe(std::span<const uint32_t> ranks) const;
};

}  // namespace laggard::query
