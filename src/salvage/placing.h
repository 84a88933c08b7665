// Opens kept rows as rings on one clock. Pure functions.
#pragma once

#include <deque>

#include "salvage/kept_rows.h"
#include "segment/segment_ring.h"

namespace laggard::salvage {

// By rank. A ring that never learnt the run's clock is placed by its host's calendar. If that puts
// its life far from the others', the calendar is wrong, and the host is taken to begin with them.
std::deque<segment::SegmentRing> open_rings(const KeptRows& rows);

}  // namespace laggard::salvage
