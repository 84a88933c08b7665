// When the root may let the tree speak less, or move its tiles, without delaying the next block.
// Pure functions.
#pragma once

#include "tree/root/block_clock.h"

namespace laggard::tree {

// Whether all ranks are heard, and nothing will probably be due soon.
bool is_calm(const BlockClock& clock, net::Time now);
// Whether all ranks are heard, and nothing waits for their next rows.
bool may_go_on_resting(const BlockClock& clock);
// Whether the steps come steadily, and the next block is far enough.
bool may_begin_rest(const BlockClock& clock, net::Time now);
// Whether a tile that moved now would have its rows again well before they are needed.
bool has_time_for_moves(const BlockClock& clock, net::Time now);

}  // namespace laggard::tree
