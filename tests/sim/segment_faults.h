// What can go wrong with a run's segments, beyond the faults that strike its machines.
#pragma once

#include "sim/deployment.h"

namespace laggard::sim {

// The host in the segments of another job.
inline constexpr const char* kNamesakesHost = "namesake";

// While the storm lasts, reads of segments are slow, fail or find damage. The stores may also hold
// those of another job of the same name, and the aggregators may die before the first record.
void start_segment_faults(Deployment& deployment);

}  // namespace laggard::sim
