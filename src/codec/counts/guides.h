// A count's guides are the regions whose times tell most about it. Their weighted sum is its hint.
// The order of operations here is part of the format. One thread at a time.
#pragma once

#include <bitset>
#include <map>
#include <span>
#include <vector>

#include "codec/counts.h"

namespace laggard::codec::counts {

// One for each rank of the tile.
using Numbers = std::vector<double>;

double mean_of(std::span<const double> numbers);
// The values over their mean among all ranks, less the tile's mean of that.
Numbers deviations(std::span<const int64_t> values, const Tally& tally, uint32_t all_ranks);

struct Guide {
  static constexpr double kUnit = 1.0 / 32;

  size_t region = 0;
  int64_t weight = 0;  // In those units.
};

// What a section says about one count before any of its lines.
struct Outline {
  static constexpr size_t kMostGuides = 8;

  std::bitset<kMaxBlockWindows>
      fresh;  // The windows that are predicted anew. Others go on as before.
  std::vector<Guide> guides;
};

class GuideLines {
 public:
  GuideLines(const BlockShape& shape, const Tallies& times) : shape_(shape), times_(times) {}

  // Takes the lines that these outlines need, in one pass.
  void fetch(std::span<const Outline> outlines, const DecodeTimes& decode_times);
  const Numbers& line(size_t window, size_t region) const { return lines_.at({window, region}); }
  Numbers hint(size_t window, std::span<const Guide> guides, size_t ranks) const;

 private:
  const BlockShape& shape_;
  const Tallies& times_;
  std::map<std::pair<size_t, size_t>, Numbers> lines_;
};

}  // namespace laggard::codec::counts
