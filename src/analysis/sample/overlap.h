// Regions may hold more time than the clock. A rank that waits for its GPU, and adds the kernel's
// time as work, has recorded that time twice. Callable from any thread.
#pragma once

#include <vector>

#include "analysis/sample/sample.h"

namespace laggard::analysis {

// The waits that hold just what the regions have over the clock, and that the busiest rank is not
// spared. Empty if there are none, or if the work alone passes the clock.
std::vector<size_t> waits_beside_work(const query::Trace& trace, const Series& series,
                                      const Sample& sample);

// The same run without those waits. They are zeroed in the sample.
Series without_waits(Series series, std::span<const size_t> waits, Sample& sample);

}  // namespace laggard::analysis
