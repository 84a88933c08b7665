// Makes a leaf's messages from segments, as an agent does from live rings. It takes two: one that
// only names the ranks and is answered with a credit, and the same again with the rows that the
// leaf lacks. So nothing needs to be remembered of a leaf. One thread at a time for each ring.
#pragma once

#include <span>

#include "segment/segment_ring.h"
#include "tree/wire/plan.h"

namespace laggard::salvage {

// Of one tile, by rising rank.
using TileRings = std::span<segment::SegmentRing* const>;

// The ring follows `plan` from now on.
RingStatus status_under(const tree::Plan& plan, segment::SegmentRing& ring);
// The rings follow `plan` from now on. `now_ns` is on the run's clock.
tree::wire::Rows name_ranks(TileRings rings, const tree::Plan& plan, int64_t now_ns);
// Adds the rows that the next block needs. Returns whether there are any.
bool add_rows(TileRings rings, const tree::Plan& plan, const tree::wire::Credit& credit,
              tree::wire::Rows& rows);

}  // namespace laggard::salvage
