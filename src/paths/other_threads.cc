#include "paths/other_threads.h"

#include <algorithm>
#include <cmath>

namespace laggard::paths {
namespace {

constexpr double kRecentNs = 3e9;
// An overlap that is known to within this share of the time needs no more.
constexpr double kCloseEnough = 0.02;

}  // namespace

// Without a peek, it is the least that the times allow.
double OtherThreads::share_behind(const Interval& interval) {
  const auto [wall_ns, outside_ns, asleep_ns, waited_ns] = interval;
  if (!(outside_ns > 0)) return 0;
  const double most_ns = std::max(std::min({waited_ns, asleep_ns, outside_ns}), 0.0);
  const double least_ns =
      std::clamp(waited_ns + asleep_ns - (wall_ns - outside_ns) - wall_ns, 0.0, most_ns);
  const double seen_ns = peeks_ > 0 ? waited_ns * peeks_asleep_ / peeks_ : 0;
  open_ns_ = most_ns - least_ns;
  needs_peeks_ = open_ns_ > kCloseEnough * wall_ns;
  const double kept = std::exp(-wall_ns / kRecentNs);
  peeks_ *= kept;
  peeks_asleep_ *= kept;
  return std::clamp(seen_ns, least_ns, most_ns) / outside_ns;
}

void OtherThreads::note_peek(bool slept_outside_calls) {
  ++peeks_;
  peeks_asleep_ += slept_outside_calls ? 1 : 0;
}

}  // namespace laggard::paths
