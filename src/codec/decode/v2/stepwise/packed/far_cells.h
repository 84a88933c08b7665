// Codes where a value lies that is more than one cell from its origin. Few are, so these go through
// the channel one by one. For one thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

class FarCells {
 public:
  FarCells(Channel& channel, size_t regions, const Layout& layout)
      : channel_(channel), layout_(layout), sizes_(regions) {}

  // A reader's cells go from kFarCell to their true counts.
  void code(const LineInHand& line, size_t pass);

 private:
  // The contexts: how the odds lean to one side, the cells that are left, and the region's sizes.
  static constexpr int kLeans = 8;
  static constexpr int kRooms = 3;
  static constexpr int kSizes = 12;
  static constexpr int kCounted = 4;  // Up to here, a flag for each cell says whether to go on.

  void code_one(const LineInHand& line, size_t i);

  Channel& channel_;
  Layout layout_;
  std::vector<uint32_t> sizes_;  // By region, the mean of the last few counts past 2, in 64ths.
  Flag rises_[kLeans];
  Flag farther_[2][kSizes][kCounted][kRooms];
  NumberModel rests_[kSizes];
};

LAGGARD_PACKED_END
