// Whether the processes' steps can be the trace's, judged by what their rings say now. Pure
// functions: any root that hears the same makes the same choice.
#pragma once

#include "tree/wire/rows.pb.h"

namespace laggard::tree {

enum class Verdict {
  kSteps,
  kUndecided,  // Some ranks are ahead, and it is too early to tell why. Nothing is saved meanwhile.
  kTicks,
  kTicksAfterMarkedSteps,  // A rank has stopped marking steps, but those before that stay steps.
};

// While the program's steps cut. So many of them are settled.
Verdict judge_steps(const wire::Progress& progress, uint64_t settled_steps, bool run_is_over);

// While the clock cuts, after so many earlier returns to steps.
bool are_steps_common_again(const wire::Progress& progress, uint32_t returns);

}  // namespace laggard::tree
