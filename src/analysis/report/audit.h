// The last pass over a report. Findings have been priced, merged and cut since the gate tested
// them, so this holds their words against the recorded values and against the final list. Uses all
// workers.
#pragma once

#include "analysis/report/report.h"

namespace laggard::analysis {

// A clause that fails gives way to a plainer one. No finding comes, goes or moves, since each is
// priced with those above it fixed. Nothing may change the findings afterwards.
void audit(const Sample& sample, Report& report);

}  // namespace laggard::analysis
