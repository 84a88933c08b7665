// The wall time of a step, which is a measurement wherever the trace has one. Pure functions.
#pragma once

#include <algorithm>
#include <cstdint>

#include "query/trace.h"

namespace laggard::analysis {

enum class WallSource : uint8_t {
  kClock,
  kSums,      // What the average rank spent in all its regions.
  kSupposed,  // There is no clock and waits are missing, so a step is taken to end with its slowest
              // rank.
};

inline WallSource wall_source(const query::Trace& trace, bool any_wait_recorded) {
  // Format 1 does not say whether its times are a program's, or those of a replay.
  if (trace.has_clock() && trace.format_version() > 1) return WallSource::kClock;
  return any_wait_recorded ? WallSource::kSums : WallSource::kSupposed;
}

// Where ranks wait only for their neighbours, one of them may well work for longer than this.
inline double wall_ns(WallSource source, double clock_ns, double mean_sum_ns,
                      double slowest_work_ns) {
  if (source == WallSource::kClock) return clock_ns;
  return source == WallSource::kSums ? mean_sum_ns : std::max(mean_sum_ns, slowest_work_ns);
}

}  // namespace laggard::analysis
