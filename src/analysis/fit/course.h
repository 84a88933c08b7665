// How some ranks' excess over their peers runs through time. Of the shapes that a series suggests,
// the likeliest is taken, counting what it costs to name. Pure functions.
#pragma once

#include <vector>

#include "analysis/fit/noise.h"
#include "analysis/sample/replay.h"

namespace laggard::analysis {

struct Course {
  When when;                    // Its level is a share of the usual time.
  std::vector<double> heights;  // For each plane, from zero to one.
  double cost = 0;              // Of naming it, in natural logarithms.

  bool lasts() const { return when.shape == When::Shape::kAlways; }
};

// Two guesses that need no series, and have no level.
Course lasting_course(const Replay& replay);
Course rising_course(const Replay& replay);

// `excess` has a share of the usual time for each plane. What it has even at rest is left for a
// cause of its own. With `may_last`, that comes first if it is the larger part.
Course fit_course(const Replay& replay, std::span<const double> excess, const Noise& noise,
                  bool may_last);

}  // namespace laggard::analysis
