// What an error of the run's clock makes of the times of deaths. A pure function.
#pragma once

#include <algorithm>
#include <vector>

#include "model/endings.h"
#include "model/schedule.h"

namespace laggard::format {

// A death and the run's start are dated on two hosts, whose errors may add up.
inline void allow_for_clock_error(uint32_t error_ms, std::vector<Death>& deaths) {
  const int64_t ns = error_ms * int64_t{2'000'000};
  for (Death& death : deaths) {
    death.earliest_ns = std::max<int64_t>(death.earliest_ns - ns, 0);
    if (error_ms == kUnknownClockError) death.latest_ns.reset();
    if (death.latest_ns) death.latest_ns = std::min(*death.latest_ns, INT64_MAX - ns) + ns;
  }
}

}  // namespace laggard::format
