// Which functions a trace divides among their callers. Agents always send "f in g" apart, and only
// the root decides whether it is a region or is added to f. So a name means the same on every host,
// and all through the run. Pure functions.
#pragma once

#include "format/trace.pb.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Leaves in the census of all ranks only those parts that are regions of this block.
void choose_callers(wire::Census& census, format::Ledger& ledger);

}  // namespace laggard::tree
