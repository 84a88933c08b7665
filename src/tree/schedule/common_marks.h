// Rows that one schedule has cut serve another wherever the two cut at the same marks. So a copy of
// a row is judged by its marks, and not by the plan under which it was sent. Pure functions.
#pragma once

#include <optional>

#include "model/range.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

// The step of `cut` that begins exactly at `mark`, if there is one.
std::optional<uint64_t> step_beginning_at(const Schedule& cut, Mark mark);

// The step of `cut` that begins where the plan's settled steps end, if there is one.
std::optional<uint64_t> first_unsettled_step(const Schedule& cut, const Plan& plan);

// Whether a block may yet need some of these rows of `cut`, under this plan or a later one. This is
// the only reason for which a holder gives up its copy.
bool may_yet_be_saved(const Schedule& cut, StepRange rows, const Plan& plan);

// A schedule that goes on from the plan's settled steps with the rows of `cut` from `step` on.
Schedule continuing_with(const Schedule& cut, uint64_t step, const Plan& plan);

}  // namespace laggard::tree
