// Searches a trace's decoded values for spells, across blocks and tiles and within each group of
// ranks, and holds the writer's spells against them. Uses all workers.
#pragma once

#include <span>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/attempts.h"
#include "query/selection.h"

namespace laggard::analysis {

// Steps to search, and those to decode in order to see where their spells begin and end.
struct Chapter {
  StepRange steps;
  StepRange seen;
};

// They are counted from the trace's start, so that a selection changes no verdict.
std::vector<Chapter> chapters_of(const query::Trace& trace, StepRange steps);

struct Searched {
  std::vector<Spell> spells;
  // The steps in which a rise was taken for load that moves, and those that had more rises than
  // could be examined. Each may be there several times.
  std::vector<StepRange> with_load;
  std::vector<StepRange> overfull;
};

// The stalls that start in the chapters, of at least the selected ranks: those of `stored` that the
// values bear out, and others that the error bounds cannot explain. The two kinds may overlap.
Searched search_values(const query::Trace& trace, std::span<const Chapter> chapters,
                       const query::Selection& selection, std::span<const Spell> stored,
                       query::Attempts& attempts);

}  // namespace laggard::analysis
