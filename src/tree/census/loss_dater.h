// An agent reads the scheduler's counts seldom, so it knows only roughly when a rank lost its
// core. The rank's rows tell more: its steps grew longer, or it worked while its peers waited. Pure
// functions.
#pragma once

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// For each of a tile's ticks, how long its ranks usually worked.
std::vector<double> peers_work_ns(const TileView& tile);

// Those of `steps` in which the rank at `place` was held up by about `lost_ns`, or else all.
// `peers_ns` is empty unless the clock cut them.
StepRange date_loss(const TileView& tile, std::span<const double> peers_ns, uint32_t place,
                    StepRange steps, int64_t lost_ns);

}  // namespace laggard::tree
