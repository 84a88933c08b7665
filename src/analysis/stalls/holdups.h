// Finds stalls where the clock cut the steps. No rank can take longer than a tick, so there a stall
// shows as ticks that a rank spends in one region, which it seldom does or while the others have
// run out of work. Pure functions.
#pragma once

#include <map>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

struct Tick {
  uint64_t step = 0;
  // The ranks that worked nearly all through it. The others' time is their usual.
  std::vector<Spell> busy;
  double others_share = 0;  // How much of their time the others worked.
};

// The time that all ranks spent in one region, and the part of it in which they were busy.
struct RegionTime {
  double all_ns = 0;
  double busy_ns = 0;
};

struct Ticks {
  std::vector<Tick> ticks;                 // In order.
  std::map<uint32_t, RegionTime> regions;  // By column.
};

// None unless the clock cut the block, and it keeps lists for each tick.
Ticks ticks_in(const query::Block& block, const Summary& summary);

std::vector<Spell> find_holdups(const Ticks& all, uint32_t ranks);

}  // namespace laggard::analysis
