// Which work each wait comes after. A trace has only each region's time in a step, and not their
// order. Uses all workers.
#pragma once

#include <span>
#include <vector>

#include "analysis/sample/input.h"
#include "analysis/waits/model.h"
#include "analysis/waits/phases.h"

namespace laggard::analysis {

// A step as its columns lie, which is the program's order as a rule.
std::vector<Meeting> in_column_order(const Input& input, const Phases& roles);

// Timings that others saved often list all work before all waits. This moves regions from meeting
// to meeting until each one's work and waits together are as even among the ranks as they can be.
std::vector<Meeting> evenest_order(const Input& input, std::vector<Meeting> meetings,
                                   std::span<const uint32_t> planes);

// Those with one of the most uneven regions in another meeting.
std::vector<std::vector<Meeting>> nearby_orders(const Series& series,
                                                const std::vector<Meeting>& meetings);

}  // namespace laggard::analysis
