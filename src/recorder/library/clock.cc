#include "recorder/library/clock.h"

#include <fcntl.h>

#include <cstring>

#include "recorder/library/c_library.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"
#include "recorder/library/warm_up.h"

namespace laggard {

// The kernel checks that the counter is steady and equal on all cores before it picks it, and goes
// on checking. The processor's own feature flags promise less.
ClockSource clock_source_for(const char* kernel_choice) {
  return std::strcmp(kernel_choice, "tsc\n") == 0 ? ClockSource::kCycleCounter
                                                  : ClockSource::kMonotonic;
}

ClockSource host_clock_source() {
  const Descriptor file(open("/sys/devices/system/clocksource/clocksource0/current_clocksource",
                             O_RDONLY | O_CLOEXEC));
  char choice[32] = {};
  if (read(file.get(), choice, sizeof choice - 1) <= 0) return ClockSource::kMonotonic;
  return clock_source_for(choice);
}

LAGGARD_PUBLISHES int64_t clock_ns(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return int64_t{now.tv_sec} * 1'000'000'000 + now.tv_nsec;
}

uint64_t monotonic_clock_identity() {
  const Descriptor file(open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC));
  char boot[40] = {};
  if (read(file.get(), boot, sizeof boot) <= 0) return 0;
  struct stat time_namespace {};
  read_status("/proc/self/ns/time", time_namespace);  // Old kernels have only the one.
  return checksum_of(boot, sizeof boot, time_namespace.st_ino);
}

// An interruption between the two clocks' readings would skew the rate, so it tries again.
LAGGARD_PUBLISHES Clock::Reading Clock::read_both() const {
  if (source_ == ClockSource::kMonotonic) {
    const int64_t ns = ticks();
    return {ns, ns};
  }
  constexpr int kTries = 3;
  constexpr int64_t kUninterruptedTicks = 2000;
  Reading best{};
  int64_t best_spread = INT64_MAX;
  for (int i = 0; i < kTries && best_spread > kUninterruptedTicks; ++i) {
    const int64_t before = ticks();
    const int64_t ns = read_ns_(CLOCK_MONOTONIC);
    const int64_t spread = ticks() - before;
    if (spread < best_spread) {
      best_spread = spread;
      best = {before + spread / 2, ns};
    }
  }
  return best;
}

LAGGARD_PUBLISHES TickRate Clock::rate(Reading from, Reading to) const {
  if (source_ == ClockSource::kMonotonic) return {};
  return {to.ns - from.ns, to.ticks - from.ticks};
}

}  // namespace laggard
