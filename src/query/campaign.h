// Selects from several traces that are read as one, with steps and times that count on from each
// to the next. Pure functions.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "query/analyst.h"

namespace laggard::query {

// Throws Error if `trace` is of the same run as the `earlier` one, as when patterns overlap.
void require_another_run(const Trace& earlier, const Trace& trace, const std::string& name);

// One for each trace, in its own step numbers. A trace that has none of the selected steps, ranks
// or regions, or lacks the group, gets no steps. Throws Error if the text names what no trace has,
// or if a run is given twice.
std::vector<Subject> select_in_campaign(std::span<const Trace> traces,
                                        std::span<const std::string> names,
                                        const SelectionText& text);

// The campaign's number for each one's step 0.
std::vector<uint64_t> first_steps(std::span<const Subject> jobs);

}  // namespace laggard::query
