// Compares a trace with the source that it was made from. It uses all cores, holds a few tiles at a
// time, and shares no arithmetic with the code that wrote the trace.
#pragma once

#include <cstdint>
#include <functional>

#include "import/source.h"
#include "query/trace.h"

namespace laggard::simulate {

struct Verified {
  uint64_t blocks = 0;       // The trace's first.
  uint64_t last_record = 0;  // The checksum of the last one's record, which covers all before it.
  uint64_t saved_steps = 0;
  uint64_t widened_steps = 0;
  uint64_t values = 0;
  uint64_t lists = 0;      // Each with its sum.
  double worst_error = 0;  // As a share of the window's maximum.
};

// Called after each block, from one thread at a time.
using OnVerified = std::function<void(const Verified&)>;

// Checks every value, ten-slowest list, sum and label of every saved window, and throws an Error
// that names the first wrong one. It goes on from `earlier` if that is of the very same bytes.
Verified verify(const Source& source, const query::Trace& trace, const OnVerified& on_block,
                const Verified& earlier = {});
// The same for a trace that has grown since it gave `earlier`.
Verified verify_more(const Source& source, const query::Trace& trace, Verified earlier,
                     const OnVerified& on_block);

}  // namespace laggard::simulate
