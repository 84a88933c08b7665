// The code that every timed call runs lies together, for the reason in warm_up.h. The recording
// thread only.
#pragma once

#include <array>

#include "recorder/library/warm_up.h"

#define LAGGARD_TIMES [[gnu::section("laggard_timing")]]

// The linker defines these two.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_timing[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_timing[];
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace laggard::mpi {

// One line of each page that every timed call needs. Set-up fills them in.
extern constinit std::array<const void*, 16> timing_places;

// A call would otherwise come upon these pages one after another. Warm ones take a few nanoseconds.
[[gnu::always_inline]] inline void warm_up_timing_places() {
#pragma GCC unroll 4
  for (const void* place : timing_places) warm_up(place, 1);
}

[[gnu::always_inline]] inline void warm_up_timing_code() {
  warm_up(__start_laggard_timing, __stop_laggard_timing - __start_laggard_timing);
}

}  // namespace laggard::mpi
