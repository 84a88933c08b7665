// Joins the spells of ranks that stalled together into episodes, and finds those that recur. Uses
// all workers.
#pragma once

#include <vector>

#include "analysis/stalls/spell.h"
#include "analysis/stalls/stragglers.h"

namespace laggard::analysis {

// Fills the two lists of episodes. All spells take part in what recurs, but only selected ones are
// listed.
void list_episodes(const query::Trace& trace, const std::vector<Spell>& spells, StepRange searched,
                   const query::Selection& selection, Stragglers& found);

}  // namespace laggard::analysis
