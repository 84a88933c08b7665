// Turns the stalls that blocks keep into spells. The writer saw one tile of one block at a time, so
// they are checked against the whole run's exact sums and the neighbouring blocks' lists. Pure
// functions.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

// The tallies that have a plane for each step, or null.
const Tallies* step_tallies(const query::Block& block, const Summary& summary);

// The block's own spells, which may go on in its neighbours.
std::vector<Spell> spells_in(const query::Block& block, const Summary& summary);
// Joins those that do. The result is by rank, column and step.
std::vector<Spell> join_spells(std::vector<Spell> spells);

// A block's lists at each of its ends, and kLastingSteps further in.
class BlockEnds {
 public:
  BlockEnds() = default;
  BlockEnds(const query::Block& block, const Summary& summary);

  // Whether the lists leave it plausible that the rank is back to normal in this block, which lies
  // right before or after the spell.
  bool allows_end_of(const Spell& spell, const query::Block& block) const;

 private:
  struct Entry {
    uint32_t rank = 0;
    float ns = 0;
  };

  size_t listed_ = 0;           // Zero if steps have no lists.
  std::vector<Entry> entries_;  // For each region, two lists for the start and two for the end.
};

}  // namespace laggard::analysis
