// Traces of odd shapes, drawn from a seed: empty steps, idle and finished ranks, groups, gaps,
// damage, ticks, stops, clocks that disagree with the values, and every rung of the budget.
// Callable from any thread.
#pragma once

#include <cstdint>

#include "query/trace.h"

namespace laggard::testing {

query::Trace odd_trace(uint64_t seed);

}  // namespace laggard::testing
