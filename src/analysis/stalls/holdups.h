// Finds stalls where the clock cut the steps. No rank can take longer than a tick, so there a stall
// shows as ticks in which a few ranks keep working while the others have run out of work. Pure
// functions.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

struct Tick {
  // A rank that worked nearly all through it.
  struct Busy {
    uint32_t rank = 0;
    int64_t excess_ns = 0;                     // Over the others.
    std::map<uint32_t, int64_t> columns_ns{};  // As far as the lists show.
  };

  uint64_t step = 0;
  double others_share = 0;  // How much of their time the ranks that are not listed as busy worked.
  std::vector<Busy> busy;
};

// None unless the clock cut the block, and it keeps lists for each tick.
std::vector<Tick> ticks_in(const query::Block& block, const Summary& summary);

// `ticks` are in order.
std::vector<Spell> find_holdups(std::span<const Tick> ticks);

}  // namespace laggard::analysis
