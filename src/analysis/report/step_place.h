// Finds the call site at which a run in ticks could have ended its steps. Pure functions.
#pragma once

#include <optional>

#include "analysis/series/series.h"

namespace laggard::analysis {

struct StepPlace {
  size_t column = 0;
  uint64_t calls = 0;  // Each rank made at least so many.
};

// Empty unless a collective came often enough, and through the whole run.
std::optional<StepPlace> find_step_place(const query::Trace& trace, const Series& series);

}  // namespace laggard::analysis
