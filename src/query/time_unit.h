// The unit in which a trace's times were counted.
#pragma once

#include <cstdint>

#include "query/trace.h"

namespace laggard::query {

// The coarsest of the recorder's units that divides all of some region's exact lists, in the last
// blocks that can tell. Shorter times may have finer ones. It is one if none can tell.
uint32_t time_unit_ns(const Trace& trace);

}  // namespace laggard::query
