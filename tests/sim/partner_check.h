// Holds whom a trace says that each rank waited for against what the rank stated. Unknown is
// allowed, and counted.
#pragma once

#include "query/trace.h"
#include "sim/trace_check.h"

namespace laggard::sim {

void check_partners(const query::Trace& trace, const Application& application, TraceCounts& counts);

}  // namespace laggard::sim
