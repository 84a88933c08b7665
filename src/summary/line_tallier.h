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
  explicit LineTallier(RankRange ranks) : ranks_(ranks), marks_(ranks.count) {}

  // Also writes each value's level.
  Tally tally(std::span<const int64_t> line, std::span<Level> levels);
  Tally tally(std::span<const uint32_t> line, std::span<Level> levels);

 private:
  template <typename Value>
  void list_slowest(std::span<const Value> line, std::span<const Level> levels, Tally& tally);

  RankRange ranks_;
  std::vector<uint8_t> marks_;
};

void add_line(std::span<const int64_t> line, std::span<int64_t> sums);
void add_line(std::span<const uint32_t> line, std::span<int64_t> sums);

}  // namespace laggard
