// Users name regions by their columns too, and regions can have numbers as names. Any thread.
#pragma once

#include <algorithm>

#include "model/block_shape.h"
#include "model/error.h"

namespace laggard {

// Refuses a range of columns that could as well be one of names.
template <typename Regions>
void check_range_of_columns(const Regions& regions, size_t first, size_t last) {
  for (const size_t column : {first, last}) {
    const std::string name = std::to_string(column);
    if (regions[column].name != name && std::ranges::count(regions, name, &Region::name) > 0) {
      throw Error(
          "{}-{} could mean columns or names, since the region called {} is in another column; "
          "list the names one by one",
          first, last, name);
    }
  }
}

}  // namespace laggard
