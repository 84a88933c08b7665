// Whether a thread's work is partly in the kernel, by the kernel's own count. A busy host gives too
// few samples to show that by their lack. Plain arithmetic.
#pragma once

#include <algorithm>

#include "paths/evidence.h"

namespace laggard::paths {

class KernelTime {
 public:
  // `before_ns` is the thread's time in the kernel before it was watched, as for loading libraries.
  explicit KernelTime(double before_ns) : before_ns_(before_ns) {}

  // Each reading opens a file, so they come ever more seldom.
  bool wants_reading(double running_ns) const { return !is_in_work_ && running_ns >= next_ns_; }

  // These are totals. MPI may spin in the kernel, so all time in calls is taken to have been there.
  void note(double in_kernel_ns, double running_ns, double in_calls_ns) {
    is_in_work_ |=
        in_kernel_ns - before_ns_ - in_calls_ns > std::max(kLeastNs, kAlike * running_ns);
    next_ns_ = running_ns + std::max(kLeastNs, running_ns * kGrowthBetweenReadings);
  }

  bool is_in_work() const { return is_in_work_; }

 private:
  // The kernel counts in ticks of up to 10 ms, and MPI_Init takes a few dozen of them.
  static constexpr double kLeastNs = 0.3e9;
  static constexpr double kGrowthBetweenReadings = 0.125;

  double before_ns_;
  double next_ns_ = kLeastNs;
  bool is_in_work_ = false;
};

}  // namespace laggard::paths
