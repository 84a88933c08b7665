// What each rank's latest surprise in one region says about its value in another. There is a weight
// for every pair of regions. For one thread.
#pragma once

#include <vector>

#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

inline constexpr int kMostSurprise = 3;  // In units of the pattern.

class Surprises {
 public:
  Surprises(size_t regions, const Layout& layout);

  // Sets the line's expectations to the weighted sum of the other regions' surprises.
  void predict(const LineInHand& line);
  // From the line's pull, and the sum of its curvature.
  void learn(const LineInHand& line, float curvature);
  // The caller fills a region's line, in units of its pattern, and then notes its sum of squares.
  int16_t* line_of(size_t region) { return lines_ + region * layout_.length; }
  void note(size_t region, float energy) { energies_[region] = energy; }
  // For a line that is not coded.
  void forget(size_t region) { energies_[region] = 0; }

 private:
  Layout layout_;
  size_t regions_;
  size_t row_;                     // The regions, padded to whole packs.
  int16_t* lines_;                 // One for each region, and one more for scratch.
  std::vector<float> energies_;    // Each line's sum of squares, or 0 if it was not coded.
  std::vector<float> weights_;     // By region, and then by the region that surprised,
  std::vector<float> curvatures_;  // and how well each is known.
};

LAGGARD_PACKED_END
