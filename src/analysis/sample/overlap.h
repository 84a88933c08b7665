// Regions may hold more time than the clock. A rank that waits for its GPU, and adds the kernel's
// time as work, has recorded that time twice. Callable from any thread.
#pragma once

#include <vector>

#include "analysis/sample/sample.h"

namespace laggard::analysis {

bool holds_more_than_the_clock(const Series& series);

// Totals that are added at the end, such as a GPU's, took no time in that step. Scaling the whole
// run to the clock would give the step a length that it never had.
bool ends_with_added_time(const Series& series);

// The waits that hold just what the regions have over the clock, and that the busiest rank is not
// spared. Empty if there are none, or if the work alone passes the clock.
std::vector<size_t> waits_beside_work(const query::Trace& trace, const Series& series,
                                      const Sample& sample);

// The same run without those waits. They are zeroed in the sample.
Series without_waits(Series series, std::span<const size_t> waits, Sample& sample);

}  // namespace laggard::analysis
