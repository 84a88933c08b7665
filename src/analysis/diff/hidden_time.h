// A widened window without step lists hides the time that went to imbalance moving between its
// steps, unless waits recorded it. A run with narrower windows shows how much that is. Uses all
// workers.
#pragma once

#include "analysis/diff/run_profile.h"

namespace laggard::analysis {

// What the rows of `wide` hide, if they hide the same share as they would of `narrow`, the profile
// of `trace`. Zero where its rows are no wider.
double hidden_ns(const RunProfile& wide, const RunProfile& narrow, const query::Trace& trace);

}  // namespace laggard::analysis
