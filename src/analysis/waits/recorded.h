// Gives the meetings of a step the partners that the trace has recorded, so that nobody need search
// for them. Pure functions.
#pragma once

#include <vector>

#include "analysis/sample/input.h"
#include "analysis/waits/model.h"

namespace laggard::analysis {

// A model of those meetings, in which each has its `recorded` if the trace knows whom all its
// notable waits are for. What cannot be read counts as unknown.
WaitModel with_recorded_partners(const Input& input, std::vector<Meeting> meetings);

}  // namespace laggard::analysis
