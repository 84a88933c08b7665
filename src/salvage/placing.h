// Opens kept rows as rings on one clock. Pure functions.
#pragma once

#include <deque>
#include <optional>

#include "salvage/kept_rows.h"
#include "segment/segment_ring.h"

namespace laggard::salvage {

// For a log that has none: the lives of the rings that learnt the run's clock, or else those of the
// lowest rank's host. Empty if no ring must be placed beside others by its calendar.
std::optional<format::Footing> choose_footing(const KeptRows& rows);

// By rank.
std::deque<segment::SegmentRing> open_rings(const KeptRows& rows, const format::Footing& footing);

}  // namespace laggard::salvage
