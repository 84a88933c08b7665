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

// How many steps or windows of the block have lists of their own.
inline size_t moments_in(const query::Block& block) {
  return block.shape.step_lists ? block.times.size() : block.shape.windows.size();
}

// Analysing a step takes as long as reading so many lists.
inline constexpr size_t kListsLikeStep = 20;

// The time of reading those lists and of analysing their steps, as a number of lists.
inline size_t cost_in_lists(const query::Block& block) {
  return moments_in(block) * (block.columns.size() + kListsLikeStep);
}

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
