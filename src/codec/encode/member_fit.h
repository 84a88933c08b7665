// Finds the regions of a phase by least squares, for codes that do not list their regions in the
// order in which they run. Callable from any thread.
#pragma once

#include <span>
#include <vector>

#include "codec/decode/frozen/waits.h"

namespace laggard::codec {

// One window's true values, each line less its mean.
struct PhaseSample {
  ConstLine clock;  // With the phase's present members.
  ConstLine wait;
  std::vector<ConstLine> regions;  // Those that may be members.
};

// How much of each region to add to the clock, or take from it, to explain the wait best.
std::vector<float> fit_member_changes(const Phase& phase, std::span<const PhaseSample> samples);

}  // namespace laggard::codec
