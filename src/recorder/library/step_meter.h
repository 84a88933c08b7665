// Measures the steps that a process marks, as the facts from which the root chooses steps or ticks.
// The first step holds the program's set-up, and is left out. One thread at a time.
#pragma once

#include <algorithm>
#include <cstdint>

#include "model/schedule.h"

namespace laggard {

class StepMeter {
 public:
  // So many more steps have ended, which took `ns` together.
  [[gnu::always_inline]] void add(int64_t steps, int64_t ns, StepLengths& lengths) {
    const int64_t step_ns = ns / steps;
    const bool is_pause = step_ns >= std::max(kLeastTailNs, kStepsInATail * lengths.usual_ns);
    lengths.longest_ns = std::max(lengths.longest_ns, step_ns);

    if (latest_.steps >= kStretchSteps && latest_.ns >= kStretchNs) {
      earlier_ = latest_;
      latest_ = {};
    }
    latest_ = {latest_.steps + steps, latest_.ns + ns, std::max(latest_.longest_ns, step_ns)};
    const int64_t others = earlier_.steps + latest_.steps - 1;
    const int64_t others_ns =
        earlier_.ns + latest_.ns - std::max(earlier_.longest_ns, latest_.longest_ns);
    lengths.usual_ns = others > 0 ? others_ns / others : step_ns;

    const bool is_steady = lengths.usual_ns >= kShortestSteadyStepNs && !is_pause;
    lengths.steady_for_ns = is_steady ? lengths.steady_for_ns + ns : 0;
    const bool is_hasty = lengths.usual_ns < kShortestLastingStepNs;
    lengths.hasty_for_ns = is_hasty ? lengths.hasty_for_ns + std::min(ns, kShortestTickNs) : 0;

    group_steps_ += steps;
    group_ns_ += ns;
    if (group_steps_ < kGroupSteps) return;
    const int64_t mean_ns = std::max<int64_t>(group_ns_ / group_steps_, 1);
    if (lengths.quickest_ns == 0 || mean_ns < lengths.quickest_ns) lengths.quickest_ns = mean_ns;
    group_steps_ = group_ns_ = 0;
  }

 private:
  struct Stretch {
    int64_t steps = 0;
    int64_t ns = 0;
    int64_t longest_ns = 0;
  };

  // The usual step is that of the last one or two stretches, each at least this long.
  static constexpr int64_t kStretchSteps = 8;
  static constexpr int64_t kStretchNs = 1'000'000'000;
  // One step alone may be very short, as when it catches up after a late one.
  static constexpr int64_t kGroupSteps = 4;

  Stretch earlier_;
  Stretch latest_;
  int64_t group_steps_ = 0;
  int64_t group_ns_ = 0;
};

}  // namespace laggard
