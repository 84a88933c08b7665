// What each rank and host of the traced program is going to do. Plain data, which a scenario draws
// and a named test may change.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "model/schedule.h"
#include "sim/scenario.h"

namespace laggard::sim {

inline constexpr std::array<const char*, 4> kRegionNames = {"flux", "halo", "ice", "output"};
inline constexpr size_t kWaitRegion = 1;
// A timed process never enters this one. It only adds times to it, as for a GPU.
inline constexpr size_t kAddedRegion = 3;
inline constexpr char kCountName[] = "cells";
using Values = std::array<int64_t, kRegionNames.size()>;

enum class Fate { kFinishes, kDies, kHangs };

// One rank's part in the program. It meets its fate after `steps` or at `ends_at`.
struct Part {
  uint32_t host = 0;
  Time starts_at{};
  Time step_time{};
  uint64_t steps = UINT64_MAX;
  Time ends_at = Time::max();
  Fate fate = Fate::kFinishes;
  uint32_t ring_rows = 0;

  // If it hands in rows: the step in which it first has each region, and values that are not drawn.
  std::array<uint64_t, kRegionNames.size()> first_entered{};
  std::function<Values(uint64_t step)> values;

  // If it is timed.
  Windows windows = Windows::kAuto;
  bool marks_steps = true;
  bool adds = false;
  // Or else it makes no call between its last step and its finish, so that time is in no step.
  bool ends_with_a_call = true;
  uint32_t first_step_seconds = 3;
};

// Whether a host leaves the job, with its rings.
struct Stay {
  enum class End { kNone, kGivenBack, kLost };

  End end = End::kNone;
  // A host is lost at this time. One is given back so long after its last rank has ended.
  Time time{};
  // A lost one may boot again so much later, and start an agent. Or the operator says then that it
  // is gone.
  std::optional<Time> boots_after{};
  std::optional<Time> is_declared_after{};

  // The time from which the run has proof of its end, if ever.
  std::optional<Time> proven_at() const {
    if (!boots_after && !is_declared_after) return std::nullopt;
    return time + std::max(boots_after.value_or(0s), is_declared_after.value_or(0s));
  }
};

struct Program {
  std::vector<Part> parts;  // By rank.
  std::vector<Stay> stays;  // By host.
  // A drawn value is `scale_ns` times one of `levels` numbers. Few levels make for ties.
  int64_t scale_ns = 1;
  int64_t levels = 1;

  static Program draw(const Scenario& scenario, Random& random);
};

}  // namespace laggard::sim
