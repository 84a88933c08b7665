// Tells a leaf whether, when and how a process has ended. Pure functions.
#pragma once

#include "recorder/ring.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

void describe_life(const RingStatus& status, bool in_full, wire::Rows::Batch& batch);

// For a process that has ended: dates that in its `pace`, and takes out what no longer matters once
// the steps below `released` are settled.
void describe_end(const RingStatus& status, const Schedule& schedule, uint64_t released,
                  int64_t now_ns, wire::Pace& pace);

// Whether nothing needs that batch's ring or segment any more: the log has its rows and its end, or
// it is of another launch. The steps below `released` are settled.
bool is_done_with(Ring& ring, const wire::Credit& credit, int batch, const Plan& plan);

// If the ring has freed steps that are not settled, because the stores have lost them: their end.
// Otherwise zero.
uint64_t freed_until(const RingStatus& status, const Schedule& schedule, uint64_t released);

}  // namespace laggard::tree
