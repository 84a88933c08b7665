// Finds the few ranks or hosts whose figure stays far above the others' for a while, such as their
// cells or their time for each. Pure functions.
#pragma once

#include <cstdint>
#include <vector>

#include "model/range.h"

namespace laggard::analysis {

struct Outlier {
  std::vector<uint32_t> members;  // Places in a line.
  Range<size_t> lines;
  double ratio = 0;  // Over the usual member.
};

// Each line has a figure for every member, at one time after another. Members that stand out alike
// are one outlier. There is none if many differ, as they do beneath load that moves.
// Up to `most` can stand out, which must leave half of them.
std::vector<Outlier> find_outliers(std::vector<std::vector<float>> lines, size_t most);

}  // namespace laggard::analysis
