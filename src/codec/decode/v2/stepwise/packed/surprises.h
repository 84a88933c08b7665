// What each rank's latest surprise in one region says about its value in another. There is a weight
// for every pair of regions, so this works in 16-bit integers, twice as many to a pack. For one
// thread.
#pragma once

#include <vector>

#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

class Surprises {
 public:
  Surprises(size_t regions, const Layout& layout);

  // Sets `cells` to the weighted sum of the other regions' surprises.
  void predict(const LineInHand& line, float* cells);
  // From the line's pull, and the sum of its curvature.
  void learn(const LineInHand& line, float curvature);
  // `surprises` are in units of the region's pattern.
  void note(size_t region, const float* surprises);
  // For a line that is not coded.
  void forget(size_t region) { energies_[region] = 0; }

 private:
  int16_t* line_of(size_t index) { return lines_ + index * layout_.length; }

  Layout layout_;
  size_t regions_;
  size_t row_;                     // The regions, padded to a multiple of kLanes.
  int16_t* lines_;                 // One for each region, and one more for scratch.
  std::vector<float> energies_;    // Each line's sum of squares, or 0 if it was not coded.
  std::vector<float> weights_;     // By region, and then by the region that surprised,
  std::vector<float> curvatures_;  // and how well each is known.
};

LAGGARD_PACKED_END
