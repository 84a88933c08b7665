// Schedules on the wire, and the joining of paces on their way up the tree. Pure functions.
#pragma once

#include "model/schedule.h"
#include "tree/wire/schedule.pb.h"

namespace laggard::tree {

// The schedule that every run starts with takes no bytes.
wire::Schedule to_wire(const Schedule& schedule);
Schedule schedule_of(const wire::Schedule& message);

// Whether some ring's ticks double until the root turns to the clock, or saves those so far.
inline bool is_pressed(const wire::Pace& pace, const Schedule& schedule) {
  return pace.crowded() && (schedule.by_clock() || pace.stepless());
}

void join_pace(wire::Pace& into, const wire::Pace& other);
inline bool has_tail(const wire::Pace& pace) { return pace.long_tail() || pace.slow_tail(); }

}  // namespace laggard::tree
