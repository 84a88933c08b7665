// Where the work goes that a fix takes from some ranks. Uses all workers.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// Adds a cause's work to those that can share it. The work of named ranks goes to the lightest
// of their peers first, as a partitioner would have it. The cause may have been `taken` out of the
// replay already. It must outlive the change.
Replay::Change dealt_to_others(const Replay& replay, const Cause& cause, bool taken);

}  // namespace laggard::analysis
