// A model of who waits for whom leaves some of the recorded waiting unexplained. That may be
// waiting for a partner that the model lacks, which goes when the partner is mended. Or it may be
// the rank's own transfer, which stays. A saving lies between what the two make of it, and this
// builds the second. Uses all workers.
#pragma once

#include <optional>

#include "analysis/waits/waits.h"

namespace laggard::analysis {

class Replay;

// The `likeliest` model, in which each rank also stays on for as long as is unexplained in each of
// its waits. If it has several waits in one meeting, they are followed in the model `by_wait`.
// Empty if no rank does. Nothing may have been taken out of the replay.
std::optional<WaitModel> with_stays(const Replay& replay, WaitModel likeliest, const Waits& waits);

}  // namespace laggard::analysis
