// Finds joint lags: in one step a rank is far slower in several regions at once, as when it loses
// its core for a while. In noisy timings no one region's part need stand out, though together they
// cannot be chance. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "summary/excursions.h"

namespace laggard {

// `levels` has each work region's lines, one plane after another. Each lag becomes one excursion,
// in the region in which it stands out most, in place of any that `found` has there. Its other
// parts that stand out alone stay.
void add_joint_lags(const Sheet& sheet, std::span<const std::vector<Level>> levels,
                    std::vector<Excursion>& found);

}  // namespace laggard
