#include "paths/idleness.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace laggard::paths {
namespace {

constexpr double kRecentNs = 2e9;
// What going to sleep and waking takes of the processor. It is a tenth of a short nap.
constexpr double kNapCostNs = 10e3;
// The scheduler's counts lag by a tick, so shares this close to none or all are taken as such.
constexpr double kDoubt = 0.1;
constexpr double kTickNs = 4e6;

double rounded_share(double part, double whole) {
  const double share = part / whole;
  return share < kDoubt ? 0 : share > 1 - kDoubt ? 1 : share;
}

}  // namespace

void Idleness::note(const Reading& reading) {
  // A process starts where its launcher ran, and may queue there until it is first read.
  if (!last_) unqueued_ = std::max(kDoubt, 1 - reading.scheduler.runnable_ns / reading.now_ns);
  const Reading last = std::exchange(last_, reading).value_or(reading);
  const double wall_ns = reading.now_ns - last.now_ns;
  const double running_ns = reading.scheduler.running_ns - last.scheduler.running_ns;
  const double runnable_ns = reading.scheduler.runnable_ns - last.scheduler.runnable_ns;
  const double asleep_ns = wall_ns - running_ns - runnable_ns;
  asleep_ns_ = std::max(asleep_ns - kTickNs, 0.0);
  queued_ns_ = runnable_ns;
  const double in_calls_ns = reading.in_calls_ns - last.in_calls_ns;
  const double slept =
      std::clamp((asleep_ns - in_calls_ns) / std::max(wall_ns - in_calls_ns, 1.0), 0.0, 1.0);
  if (running_ns > 0) unqueued_ = slept + (1 - slept) * running_ns / (running_ns + runnable_ns);

  // A nap also takes the wait for a core after it. So does a spin that lost its core.
  const double nap_costs_ns = kNapCostNs * (reading.scheduler.slices - last.scheduler.slices);
  const double napping_ns = asleep_ns + std::clamp(nap_costs_ns, 0.0, std::max(asleep_ns, 0.0));
  const double queueing_ns =
      std::max(runnable_ns * std::clamp(napping_ns / (wall_ns - runnable_ns + 1), 0.0, 1.0),
               std::min(runnable_ns, reading.broken_spin_ns - last.broken_spin_ns));

  const double kept = std::exp(-wall_ns / kRecentNs);
  const auto add = [&](double& sum, double ns) { sum = sum * kept + ns; };
  add(between_polls_ns_, reading.between_polls_ns - last.between_polls_ns);
  add(idle_ns_, napping_ns + queueing_ns);
  add(outside_calls_ns_, wall_ns - in_calls_ns);
  add(behind_others_ns_, reading.other_thread_waits || last.other_thread_waits ? asleep_ns : 0);
}

double Idleness::share_of_naps() const {
  return between_polls_ns_ > 0 ? rounded_share(idle_ns_, between_polls_ns_) : 1;
}

double Idleness::share_behind_other_threads() const {
  return outside_calls_ns_ > 0 ? rounded_share(behind_others_ns_, outside_calls_ns_) : 0;
}

}  // namespace laggard::paths
