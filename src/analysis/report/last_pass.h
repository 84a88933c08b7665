// The last pass over a report's findings, after which nothing changes them. The searches only
// propose, and they may have seen few steps. Here each fact is measured on the steps that it names,
// and the estimates are made to agree with the exact sums and with each other. Uses all workers.
#pragma once

#include "analysis/report/report.h"

namespace laggard::analysis {

// Steps that `decoded` has, if it is given, are not decoded again.
void check_findings(const Effort& effort, const Sample* decoded, Report& report);

}  // namespace laggard::analysis
