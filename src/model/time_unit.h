// The coarser units in which the recorder states the times that it measures. Their last digits are
// noise, and the exact lists would pay for them. Needs no library, so the recorder can include it.
#pragma once

#include <cstdint>

namespace laggard {

// Each divides the next, so values that were rounded differently still share the finer unit.
inline constexpr uint32_t kUnitsNs[] = {1, 10, 50, 100, 500, 1'000, 5'000, 10'000};

// The largest that is at most `most_ns`, or else one.
inline uint32_t unit_within(int64_t most_ns) {
  uint32_t place = 0;
  for (const uint32_t unit_ns : kUnitsNs) place += unit_ns > 1 && unit_ns <= most_ns ? 1 : 0;
  return kUnitsNs[place];
}

// No unit is over a 100,000th of the usual step. Steps under 10 ms have no time to spare for it.
inline uint32_t unit_of_step(int64_t step_ns) {
  return step_ns < 10'000'000 ? 1 : unit_within(step_ns / 100'000);
}

// Nor is it over a 256th of the value. A small region would otherwise flicker between two
// multiples, which hides its detail and takes more bytes than that did.
inline uint32_t unit_of_value(int64_t ns, uint32_t step_unit_ns) {
  return unit_within(ns / 256 < step_unit_ns ? ns / 256 : step_unit_ns);
}

}  // namespace laggard
