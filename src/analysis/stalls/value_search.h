// Searches a trace's decoded values for spells, across blocks and tiles and within each group of
// ranks. It reports only what the values' error bounds cannot explain. Uses all workers.
#pragma once

#include <span>
#include <vector>

#include "analysis/series/coverage.h"
#include "analysis/stalls/spell.h"
#include "query/selection.h"

namespace laggard::analysis {

// The steps that search_widely() decodes, to see where spells begin and end.
StepRange with_surroundings(const query::Trace& trace, StepRange steps);

struct ValueSearch {
  std::vector<Spell> spells;
  std::vector<Unreadable> unreadable;
};

// Both search at least the selected ranks. `stored` are the writer's spells; those that the values
// refute are removed. The first finds the same in `steps` whichever others are searched with them.
ValueSearch search_widely(const query::Trace& trace, StepRange steps,
                          const query::Selection& selection, std::vector<Spell>& stored);
// This one decodes nothing else, so a long spell at either end is not found.
ValueSearch search_within(const query::Trace& trace, StepRange steps,
                          const query::Selection& selection, std::vector<Spell>& stored);

}  // namespace laggard::analysis
