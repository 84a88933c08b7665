// What stragglers.cc needs of the shapes over time. A pure function.
#pragma once

#include "analysis/survey.h"

namespace laggard::analysis {

inline bool has_front(std::span<const Row> rows) {
  constexpr size_t kStride = 8;
  size_t up = 0;
  size_t down = 0;
  for (size_t i = kStride; i < rows.size(); i += kStride) {
    up += rows[i].entries[0].rank > rows[i - kStride].entries[0].rank ? 1 : 0;
    down += rows[i].entries[0].rank < rows[i - kStride].entries[0].rank ? 1 : 0;
  }
  return up + down >= 6 && std::min(up, down) * 8 <= up + down;
}

}  // namespace laggard::analysis
