// Finds the sum and the ten slowest of one line of a tile. Every value of a run passes through
// here. One tallier belongs to one thread.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "summary/levels.h"
#include "summary/summary.h"

namespace laggard {

class LineTallier {
 public:
  explicit LineTallier(RankRange ranks)
      : ranks_(ranks), levels_(ranks.count), marks_(ranks.count) {}

  Tally tally(std::span<const int64_t> line);
  Tally tally(std::span<const uint32_t> line);
  // Those of the last line.
  std::span<const Level> levels() const { return levels_; }

 private:
  template <typename Value>
  Tally with_slowest(std::span<const Value> line, __int128 sum_ns);

  RankRange ranks_;
  std::vector<Level> levels_;
  std::vector<uint8_t> marks_;
};

void add_line(std::span<const int64_t> line, std::span<int64_t> sums);
void add_line(std::span<const uint32_t> line, std::span<int64_t> sums);

}  // namespace laggard
