// Gives each value its chances of lying above and below its origin's cell, from two logistic
// regressions for each region. For one thread.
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
  enum Side { kUp, kDown, kSides };
  using Model = Regression<3, 6>;

  // A value that is not in its origin's cell is a miss.
  struct Region {
    float* misses;  // A running mean for each rank,
    float share;    // and for all.
    Model sides[kSides];
  };

  Layout layout_;
  std::vector<Region> regions_;
  float* misses_;  // A running mean over all regions.
  int lines_ = 0;

  Model::Row factors_{};
  Model::Row weights_[kSides] = {};
  // The hints, as logarithms but for the last.
  float *own_misses_, *all_misses_, *room_[kSides], *unrest_, *height_, *alone_;
};

LAGGARD_PACKED_END
