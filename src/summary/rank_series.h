// One rank's levels in one region over time, less what all ranks did together, and the stretches
// in which they stand above their surroundings. Plain data and pure functions.
#pragma once

#include <boost/container/small_vector.hpp>

#include <cstdint>
#include <optional>
#include <vector>

#include "model/limits.h"
#include "summary/jumps.h"

namespace laggard {

using LevelSample = boost::container::small_vector<int, kBlockSteps>;
// It must not be empty, and may be left in another order.
int median_of(LevelSample& sample);

// Points from `first` to `last` of a series.
struct Stretch {
  int first = 0;
  int last = 0;
  int level = 0;     // Their median.
  int baseline = 0;  // What is usual around them.

  int length() const { return last - first + 1; }
  int height() const { return level - baseline; }
};

struct RankSeries {
  struct Point {
    int level = 0;
    uint32_t plane = 0;
    int reshuffle = 0;  // As in Jumps::Step, since the point before.
  };

  uint32_t rank = 0;
  std::vector<Point> points;  // The planes in which the rank ran the region.
  bool mixed = false;         // They are steps of very different lengths.
  int median = 0;
  int noise = 0;  // The standard deviation of a level.

  int size() const { return static_cast<int>(points.size()); }
  // Whether loads were reshuffled between a point and the next in `direction`, which is 1 or -1,
  // by enough to explain a jump of `size`.
  bool reshuffled_beside(int point, int direction, int size = 1) const;
  // The median of up to `most` points from `point` on in `direction`, but none past a reshuffle.
  // Empty if `point` lies outside the series.
  std::optional<int> level_from(int point, int direction, int most) const;

  // Sets `median` and `noise`.
  void measure();
  // The stretch that starts with a jump up to `edge` and runs in `direction`, if there is one.
  std::optional<Stretch> stretch_from(int edge, int direction) const;
  // Load that comes and goes, as when a front passes, has gentle slopes. These count the ends
  // that have, and the ends at which the series shows a slope at all.
  struct Ends {
    int gentle = 0;
    int seen = 0;
  };
  // An edge that lies within `cut_points` points is sharp too.
  Ends ends_of(const Stretch& stretch, int cut_points) const;
  // Whether its lowest point lies far above all others near it, whatever their noise.
  bool towers(const Stretch& stretch) const;
  // Whether the rank is mostly lower than that. The return from a dip is no excursion.
  bool is_unusual(const Stretch& stretch, bool severe) const;
};

}  // namespace laggard
