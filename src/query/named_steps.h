// The steps that a user means by numbers, times or the program's own labels. Pure functions.
#pragma once

#include <span>
#include <string>

#include "query/trace.h"

namespace laggard::query {

// `text` is like "100-199", "90s-2min", "last:10min", "last:500" or "label:43200-43300", or empty
// for every step. Steps and times count on from one trace to the next. With `awaits`, what a live
// run has not reached yet stands for the steps to come. Throws an Error that says what to type.
StepRange steps_named(const std::string& text, std::span<const Trace> traces, bool awaits = false);

}  // namespace laggard::query
