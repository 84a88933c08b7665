// Notes what the faults do to the clocks of a run, for the checker of its trace.
#pragma once

#include <string>

#include "sim/trace_check.h"
#include "sim/world.h"

namespace laggard::sim {

class FaultWatch {
 public:
  // It overhears all that is sent from now on, beside whoever did so before.
  FaultWatch(World& world, std::string run);
  FaultWatch(const FaultWatch&) = delete;
  FaultWatch& operator=(const FaultWatch&) = delete;

  Faults faults(Time ended_at, bool held_messages) const;

 private:
  World& world_;
  // How far the run's clock was ahead of the world's, in the agents' messages.
  Time least_ahead_ = Time::max();
  Time most_ahead_ = Time::min();
};

}  // namespace laggard::sim
