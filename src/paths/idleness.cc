#include "paths/idleness.h"

#include <algorithm>
#include <utility>

namespace laggard::paths {
namespace {

// The scheduler's counts lag by a tick.
constexpr double kTickNs = 4e6;

}  // namespace

void Idleness::note(const Reading& reading) {
  const Reading last = std::exchange(last_, reading).value_or(Reading{});
  const double wall_ns = reading.now_ns - last.now_ns;
  const double running_ns = reading.scheduler.running_ns - last.scheduler.running_ns;
  const double runnable_ns = reading.scheduler.runnable_ns - last.scheduler.runnable_ns;
  const double asleep_ns = wall_ns - running_ns - runnable_ns;
  asleep_ns_ = std::max(asleep_ns - kTickNs, 0.0);
  queued_ns_ = runnable_ns;
  const double in_calls_ns = reading.in_calls_ns - last.in_calls_ns;
  const double slept =
      std::clamp((asleep_ns - in_calls_ns) / std::max(wall_ns - in_calls_ns, 1.0), 0.0, 1.0);
  asleep_at_work_ns_ = std::max(asleep_ns_ - in_calls_ns, 0.0);
  if (running_ns == 0 && runnable_ns != 0) return;
  running_of_awake_ = running_ns > 0 ? running_ns / (running_ns + runnable_ns) : 1;
  unqueued_ = slept + (1 - slept) * running_of_awake_;
}

void Idleness::note_behind(double ns) {
  for (double* sum : {&asleep_ns_, &asleep_at_work_ns_}) *sum = std::max(*sum - ns, 0.0);
}

}  // namespace laggard::paths
