// The part of a census that finds the ends which the log lacks. Pure functions.
#pragma once

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// Less time after a process's last step is only its way out, and not worth ticks.
inline constexpr double kLongTailNs = 100e6;

// A rank departs in the first record after which it has no part in any step. A census of no steps
// also notes the ends that lie ahead, and the run's last one has all of them depart.
wire::Ends list_ends(const wire::Task& task, const TileView& tile);
// `higher` is of later ranks in a run of `ranks`.
void join_ends(wire::Ends& into, const wire::Ends& higher, uint32_t ranks);

// When a process with a known end ended: on the run's clock if its ring learnt that, and else on
// its host's calendar.
int64_t end_ns_of(const HeardProcess& process);

}  // namespace laggard::tree
