// Finds stalls where the clock cut the steps. No rank can take longer than a tick, so there a stall
// shows as ticks that a few ranks spend in one region while the others have run out of work. Pure
// functions.
#pragma once

#include <span>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

struct Tick {
  uint64_t step = 0;
  // The ranks that spent nearly all of it in one work region. The others' work is their usual.
  std::vector<Spell> busy;
  double others_share = 0;  // How much of their time the others worked.
};

// None unless the clock cut the block, and it keeps lists for each tick.
std::vector<Tick> ticks_in(const query::Block& block, const Summary& summary);

// `ticks` are in order.
std::vector<Spell> find_holdups(std::span<const Tick> ticks);

}  // namespace laggard::analysis
