// Schedules on the wire, and the joining of paces on their way up the tree. Pure functions.
#pragma once

#include "model/schedule.h"
#include "tree/wire/schedule.pb.h"

namespace laggard::tree {

// The schedule that every run starts with takes no bytes.
wire::Schedule to_wire(const Schedule& schedule);
Schedule schedule_of(const wire::Schedule& message);

// Whether each tick of `longer` is made of whole ones of `shorter`, so that no row is sent again.
bool adds_up_to(const Schedule& shorter, const Schedule& longer);

// Whether some ring's ticks double until the root turns to the clock or saves those so far, or have
// outgrown the schedule's, so that its rows are of no use until the root follows.
inline bool is_pressed(const wire::Pace& pace, const Schedule& schedule) {
  if (!schedule.by_clock()) return pace.crowded() && pace.stepless();
  return pace.crowded() || pace.tick_level() > schedule.tick_level;
}

void join_pace(wire::Pace& into, const wire::Pace& other);

}  // namespace laggard::tree
