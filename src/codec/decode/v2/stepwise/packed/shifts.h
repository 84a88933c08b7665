// A line's low band across ranks: how far each group of 64 ranks lies from what was expected of it.
// The first pass has no neighbours to tell it that. For one thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

class Shifts {
 public:
  Shifts(Channel& channel, size_t regions, const Layout& layout)
      : channel_(channel),
        layout_(layout),
        changes_(layout.pass / kLanes),
        groups_(changes_.size()),
        regions_(regions) {}

  // Sets the line's shifts. Only a writer has `truth_ns`.
  void code(const LineInHand& line, const float* truth_ns);

 private:
  struct Group {
    float ranks;
    float mean;  // Of the truth less what was expected.
    float variance;
  };
  struct Region {
    Flag shifted[2];
    bool was_shifted = false;
  };

  bool choose_changes(const LineInHand& line, const float* truth_ns);

  Channel& channel_;
  Layout layout_;
  std::vector<int> changes_;  // In steps, from the group before.
  std::vector<Group> groups_;
  std::vector<Region> regions_;
  NumberModel first_, later_[3];
};

LAGGARD_PACKED_END
