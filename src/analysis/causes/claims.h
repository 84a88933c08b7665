// Tests what a finding would say against the values, before it is said. A claim that fails gives
// way to a plainer one. Uses all workers.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// A cause as a reader gets it: its ranks named, its figures measured, and its kind no more than
// those bear out. Empty if its ranks are no slower than their peers. Every cause must have been put
// back.
std::optional<Finding> confirm(const Replay& replay, const Cause& cause);

}  // namespace laggard::analysis
