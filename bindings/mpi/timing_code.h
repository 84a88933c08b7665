// The code that every timed call runs lies together, for the reason in warm_up.h. The recording
// thread only.
#pragma once

#include "recorder/library/clock.h"
#include "recorder/library/places.h"

#define LAGGARD_TIMES [[gnu::section("laggard_timing")]]
// That of a call by habit lies apart, since it needs nothing of the rest.
#define LAGGARD_REPEATS [[gnu::section("laggard_habit")]]
// So do the variables that every call reads.
#define LAGGARD_READS [[gnu::section("laggard_read")]]

// The linker defines these.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_timing[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_timing[];
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_habit[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_habit[];
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_read[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_read[];
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace laggard::mpi {

// The clock that the short ways read, without asking which the recorder has.
#ifdef __x86_64__
inline constexpr ClockSource kQuickClock = ClockSource::kCycleCounter;
inline int64_t quick_ticks() { return static_cast<int64_t>(__builtin_ia32_rdtsc()); }
#else
inline constexpr ClockSource kQuickClock = ClockSource::kMonotonic;
inline int64_t quick_ticks() { return clock_ns(CLOCK_MONOTONIC); }
#endif

// Set-up fills it in.
[[gnu::visibility("hidden")]] extern constinit CallsPlaces places;

[[gnu::always_inline]] inline void warm_up_naming() {
  places.naming.fetch_pages();
  places.naming.fetch_lines();
}

}  // namespace laggard::mpi
