// Releases 1.1 and 1.2 divided an unmodified program's work by samples too, but marked nothing.
#pragma once

#include "model/block_shape.h"

namespace laggard::query {

// The largest that a trace can state. Readers cut it down to all the work that it could be in.
inline constexpr int64_t kUnstatedErrorNs = int64_t{UINT32_MAX} * 1'000'000;

// Gives that error to all work, if a block's regions are those of such a run.
SharedRegions with_earlier_samples_marked(SharedRegions regions);

}  // namespace laggard::query
