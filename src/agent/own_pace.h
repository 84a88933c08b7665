// What one ring says about its process's steps, in the terms in which the root decides. Pure
// functions.
#pragma once

#include "recorder/ring.h"
#include "tree/wire/schedule.pb.h"

namespace laggard::tree {

wire::Pace pace_of(const RingStatus& status);
// For a process whose life is all settled, and whose steps no longer compare with the others'.
void forget_count(wire::Pace& pace);
// Once its rows are all settled, no ticks can save more of its time.
void forget_tail(wire::Pace& pace);

}  // namespace laggard::tree
