// Finds stalls where the clock cut the steps. No rank can take longer than a tick, so there a stall
// shows as ticks that a rank works through without any wait, in a region that seldom takes so long
// or while the others have run out of work. One object belongs to one thread at a time.
#pragma once

#include <map>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

class Holdups {
 public:
  // In any order. The clock must have cut the block, and `tallies` have a plane for each tick.
  void add(const query::Trace& trace, const query::Block& block, const Tallies& tallies);
  std::vector<Spell> find(uint32_t ranks);

 private:
  struct Tick {
    int64_t whole_ns = 0;     // A rank that works so long is busy.
    double others_share = 0;  // How much of their time the others worked.
    Spell lead = {};          // Whoever was furthest over the others in any one region.
  };
  // The time of all ranks in one region, and the part of it in which that alone kept them busy.
  struct RegionTime {
    double all_ns = 0;
    double busy_ns = 0;
    std::vector<StepRange> busy_ticks;
  };

  // With the ticks on either side that it fills only in part.
  Spell with_edges(const Spell& hold) const;

  std::map<uint64_t, Tick> ticks_;
  std::map<uint32_t, RegionTime> regions_;  // By column.
  std::vector<Spell> busy_;                 // The others' time is their usual.
};

}  // namespace laggard::analysis
