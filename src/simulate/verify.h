// Compares a trace with the source that it was made from. It uses all cores, holds a few tiles at a
// time, and shares no arithmetic with the code that wrote the trace.
#pragma once

#include <cstdint>
#include <functional>

#include "import/source.h"
#include "query/trace.h"

namespace laggard::simulate {

struct Verified {
  uint64_t saved_steps = 0;
  uint64_t widened_steps = 0;
  uint64_t values = 0;
  uint64_t lists = 0;      // Each with its sum.
  double worst_error = 0;  // As a share of the window's maximum.
};

// Checks every value, ten-slowest list, sum and label of every saved window, and throws an Error
// that names the first wrong one. `checked_up_to` gets rising steps, from one thread at a time.
Verified verify(const Source& source, const query::Trace& trace,
                const std::function<void(uint64_t step)>& checked_up_to);

}  // namespace laggard::simulate
