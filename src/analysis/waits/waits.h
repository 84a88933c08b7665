// Learns who waits for whom. Several models may give the recorded waits equally well. All of those
// are kept, since what a fix saves lies between what they make of it. Uses all workers.
#pragma once

#include <vector>

#include "analysis/waits/following.h"
#include "analysis/waits/phases.h"

namespace laggard::analysis {

// A region that some ranks run in place of a part of other work. It is no excess, and is compared
// as more of that work.
struct Trade {
  size_t column = 0;
  std::vector<size_t> for_columns = {};
  float most_ns = 0;  // More than this in a step is a stall of the region itself.
};

struct Waits {
  Phases phases;                  // No model has a wait inside one of them.
  std::vector<WaitModel> models;  // The likeliest first.
  // Of the waits that are both in a phase and slack.
  std::vector<SlowTransfers> transfers = {};
  // Whether the first model gives each rank's recorded waits.
  bool are_reproduced = false;
  // Whether they were followed, and speak against it. In ticks, that is over long spans.
  bool are_missed = false;
  double misfit_ns = 0;  // By how much more than decoding explains it is off in a step.
  // The same for each wait by itself. Errors that cancel in a step's sum still put the waiting in
  // the wrong place.
  double misplaced_ns = 0;
  std::vector<Trade> trades = {};
  // The best model that has a meeting for each wait, even if a plainer one refutes it.
  std::optional<WaitModel> by_wait = {};
};

Waits learn_waits(const Input& input);

}  // namespace laggard::analysis
