// Learns who waits for whom. Several models may give the recorded waits equally well. All of those
// are kept, since what a fix saves lies between what they make of it. Uses all workers.
#pragma once

#include <vector>

#include "analysis/waits/following.h"
#include "analysis/waits/phases.h"

namespace laggard::analysis {

struct Waits {
  Phases phases;                  // No model has a wait inside one of them.
  std::vector<WaitModel> models;  // The likeliest first.
  // Of the waits that are both in a phase and slack.
  std::vector<SlowTransfers> transfers = {};
  // Whether the first model gives each rank's recorded waits.
  bool are_reproduced = false;
  double misfit_ns = 0;  // By how much more than decoding explains it is off in a step.
};

Waits learn_waits(const Input& input);

}  // namespace laggard::analysis
