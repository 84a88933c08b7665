// Tells load that moves from a stall. On one rank both rise and fall back, and only the other ranks
// show the difference: a stall is over when it ends, whereas load goes on elsewhere. The writer
// asks this of exact values, and the reader again across blocks and tiles. One object belongs to
// one thread.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "model/range.h"
#include "summary/levels.h"

namespace laggard {

class MovingLoad {
 public:
  // One rank's planes, with its mean time in them and what is usual for it.
  struct Rise {
    Rise(size_t rank, Range<size_t> planes, double sum_ns, double usual_sum_ns);

    size_t rank;
    Range<size_t> planes;
    int level;
    int height;
  };

  MovingLoad() = default;
  // `levels` has one region's line of `ranks` for each plane, and must outlive it.
  MovingLoad(std::span<const Level> levels, size_t ranks) : levels_(levels), ranks_(ranks) {}

  bool explains(const Rise& rise);

 private:
  // For each rank its highest level in a block's worth of planes, and how far that lies over its
  // lowest, less what all ranks share.
  struct Tops {
    std::vector<Level> levels;
    std::vector<Level> heights;
  };
  struct Peaks {
    Tops any;  // Away from the ends, where a rise is not seen to be brief.
    Tops lasting;
  };
  class Trail;

  std::span<const Level> line(size_t place) const {
    return levels_.subspan(planes_[place] * ranks_, ranks_);
  }
  Peaks peaks_in(Range<size_t> places) const;
  const Peaks& peaks_at(size_t place);
  size_t bearers(const Rise& rise, size_t place, int most_level = INT16_MAX);
  bool joins_many(const Rise& rise, size_t place);
  bool such_rises_last(const Rise& rise, size_t place);
  Range<size_t> widened(Range<size_t> places, size_t rank, int least_level) const;
  bool is_borne_around(const Rise& rise, Range<size_t> places);
  bool is_hump(const Rise& rise, Range<size_t> places) const;

  std::span<const Level> levels_;
  size_t ranks_ = 0;
  std::vector<size_t> planes_;     // Those in which the region ran. A *place* counts these.
  size_t lasting_places_ = 0;      // So many of them make a rise last.
  std::map<size_t, Peaks> peaks_;  // By their first place.
};

}  // namespace laggard
