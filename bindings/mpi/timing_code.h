// The code that every timed call runs lies together, for the reason in warm_up.h. The recording
// thread only.
#pragma once

#include "recorder/library/places.h"

#define LAGGARD_TIMES [[gnu::section("laggard_timing")]]

// The linker defines these two.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_timing[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_timing[];
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace laggard::mpi {

// What a timed call reads first lies together too. Set-up fills it in.
struct Warmth {
  CallsPlaces places;
  int64_t used_at = 0;  // In ticks: the last call's.
  bool counts_cycles = false;
};
[[gnu::visibility("hidden")]] extern constinit Warmth warmth;

// Fetches those places, if the last call was long ago.
void warm_up_for_call();

// A timed call begins with this.
[[gnu::always_inline]] inline void warm_up_timing() {
  warm_up(&warmth, sizeof warmth);
  warm_up_for_call();
}

[[gnu::always_inline]] inline void warm_up_naming() {
  warmth.places.naming.fetch_pages();
  warmth.places.naming.fetch_lines();
}

}  // namespace laggard::mpi
