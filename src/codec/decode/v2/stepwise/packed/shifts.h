// A line's low band across ranks: how far each group of 64 ranks lies from what was expected of it.
// The first pass has no neighbours to tell it that. For one thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

class Shifts {
 public:
  // `line` is memory for the shifted expectations.
  Shifts(Channel& channel, size_t regions, const Layout& layout, int16_t* line)
      : channel_(channel),
        layout_(layout),
        changes_((layout.ranks + kGroupRanks - 1) / kGroupRanks),
        groups_(layout.pass / kGroupPlaces),
        regions_(regions),
        shifted_(line) {}

  // Returns the line's expectations with their shifts. Only a writer has `truth`.
  const int16_t* code(const LineInHand& line, const int16_t* truth);

 private:
  static constexpr size_t kGroupPlaces = 16;  // In each pass.
  static constexpr size_t kGroupRanks = kGroupPlaces * kPasses;

  // Sums of the truth less what was expected.
  struct Group {
    float ranks;
    float sum;
    float squares;
  };
  struct Region {
    Flag shifted[2];
    bool was_shifted = false;
  };

  void measure_groups(const LineInHand& line, const int16_t* truth);
  bool choose_changes();

  Channel& channel_;
  Layout layout_;
  std::vector<int> changes_;  // In steps, from the group before.
  std::vector<Group> groups_;
  std::vector<Region> regions_;
  int16_t* shifted_;
  NumberModel first_, later_[3];
};

LAGGARD_PACKED_END
