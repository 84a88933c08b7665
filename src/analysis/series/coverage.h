// What a reading of a trace lacks: gaps, damaged blocks and a missing end. Pure functions.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "query/trace.h"

namespace laggard::analysis {

struct Unreadable {
  StepRange steps;
  std::string complaint;
};

// A sentence for each thing that `steps` lack.
std::vector<std::string> describe_gaps(const query::Trace& trace, StepRange steps,
                                       std::span<const Unreadable> unreadable);

// A sentence if some regions' times in these steps are only lower bounds, or else nothing.
std::string describe_folding(const query::Trace& trace, StepRange steps);

// Whether some of these steps are known only together with others. A gap does not count.
bool has_widened_windows(const query::Trace& trace, StepRange steps);

// What is wrong with the file or its blocks, as clauses.
std::vector<std::string> list_damage(const query::Trace& trace,
                                     std::span<const Unreadable> unreadable);

// Says on stderr what is damaged, and returns whether anything is.
bool complain_of_damage(const query::Trace& trace, std::span<const Unreadable> unreadable);

}  // namespace laggard::analysis
