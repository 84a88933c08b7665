// Reads a new segment back while the rings that it stands for are still there. One thread at a time
// for each ring.
#pragma once

#include "segment/segment_ring.h"

namespace laggard::segment {

// Asserts that `sealed` has every unsaved row of `live`, which has ended and follows `schedule`,
// and that those rows and the tail add up to the rest of its life. Returns whether all that holds.
bool audit(SegmentRing& sealed, Ring& live, const Schedule& schedule);

}  // namespace laggard::segment
