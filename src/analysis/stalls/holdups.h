// Finds stalls where the clock cut the steps. No rank can take longer than a tick, so there a stall
// shows as ticks in which a few ranks keep working while the others have run out of work. Pure
// functions.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

struct Tick {
  struct Part {
    uint32_t column = 0;
    int64_t ns = 0;
  };
  // A rank that worked nearly all through it.
  struct Busy {
    uint32_t rank = 0;
    int64_t work_ns = 0;
    std::array<Part, 4> parts{};  // Where it spent most, as far as the lists show.
  };

  uint64_t step = 0;
  double others_ns = 0;  // The mean work of the ranks that are not listed as busy.
  std::vector<Busy> busy;
};

// None unless the clock cut the block, and it keeps lists for each tick.
std::vector<Tick> ticks_in(const query::Block& block, const Summary& summary);

// Whether a region's mean, or sum, changes much from one tick to the next. Then the program's
// phases are about as long as a tick or longer, and a rank's time in one tick says little.
bool swings_between_ticks(std::span<const double> ns);

// `ticks` are in order.
std::vector<Spell> find_holdups(std::span<const Tick> ticks);

}  // namespace laggard::analysis
