// Where some of a region's time was spent, as far as the trace can tell. Pure functions.
#pragma once

#include <string>

#include "query/trace.h"

namespace laggard::analysis {

// A sampled function also gets the time inside it that no sample explained. So `ns` of its time may
// all be that of the functions which it calls, unless it passes the error of the samples.
bool may_lie_inside(const query::Trace& trace, size_t column, double ns);

// The region's name, or else "somewhere inside main". It is printable.
std::string place_of(const query::Trace& trace, size_t column, double ns);

}  // namespace laggard::analysis
