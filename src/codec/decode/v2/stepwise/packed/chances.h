// Gives each value its odds of lying on each Side of its origin's cell. In each region one logistic
// regression says how likely any such miss is, and a second how the sides share it. For one thread.
#pragma once

#include <vector>

#include "codec/decode/v2/stepwise/packed/line.h"
#include "codec/decode/v2/stepwise/packed/regression.h"

LAGGARD_PACKED_BEGIN

class Chances {
 public:
  Chances(size_t regions, const Layout& layout);

  // The steps for a line, in order. The second is for each pass, and the third only at a lesson.
  void begin(const LineInHand& line);
  void weigh(const LineInHand& line, size_t pass);
  void learn(const LineInHand& line);
  void remember(const LineInHand& line);

 private:
  // The lines are the rank's misses in this region and in all, its neighbours' jitter, and the
  // height of its origin above zero.
  using MissModel = Regression<2, 4>;
  using SideModel = Regression<2, 0>;

  struct Region {
    int16_t* misses;  // A running mean for each rank, as a fraction.
    MissModel miss;
    SideModel sides[kSides];
  };

  // For the line in hand.
  Shorts bases_[kSides] = {};
  Shorts of_own_{}, of_all_{}, of_jitter_{}, of_height_{}, of_room_{};
  Shorts most_height_{}, height_step_{};
  MissModel::Numbers numbers_{};

  Layout layout_;
  std::vector<Region> regions_;
  int lines_ = 0;
  int16_t* misses_;            // A running mean over all regions.
  int16_t *jitter_, *height_;  // Of the line in hand.
};

LAGGARD_PACKED_END
