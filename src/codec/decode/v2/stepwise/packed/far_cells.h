// Codes how many cells a value lies from its origin, once its side is known. Few lie more than one
// away, so these go through the channel one by one. For one thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

inline constexpr float kMostCells = 1 << 20;

class FarCells {
 public:
  FarCells(Channel& channel, size_t regions, const Layout& layout)
      : channel_(channel), layout_(layout), list_(layout.pass + kLanes), tallies_(regions) {}

  // A reader's cells go from signs to whole numbers.
  void code(const LineInHand& line, size_t pass);

 private:
  static constexpr int kCounted = 4;  // Up to here, a flag for each cell says whether to go on.
  // The contexts of those flags: how much room is left, how likely a miss was, and the region's
  // habit.
  static constexpr int kRooms = 4;
  static constexpr int kLikelihoods = 10;
  static constexpr int kHabits = 4;
  static constexpr int kSizes = 20;

  uint32_t code_rest(bool rises, uint32_t wanted);

  Channel& channel_;
  Layout layout_;
  std::vector<int32_t> list_;
  struct Tally {
    uint32_t asked = 8;
    uint32_t went_on = 2;
  };
  std::vector<Tally> tallies_;  // By region.
  Flag farther_[kHabits][kCounted - 1][2 * kLikelihoods * kRooms];
  NumberModel rests_[2][kSizes];
  uint32_t recent_ = 0;  // The mean of the last few rests, in eighths.
};

LAGGARD_PACKED_END
