// Reads the copy of a ring that release 1.3 or an earlier one kept. Pure functions.
#pragma once

#include <optional>
#include <string_view>

#include "salvage/loose_ring.h"
#include "salvage/old/layout.h"

namespace laggard::salvage::old {

// Empty if the file is cut short, or has lost its shape. Other damage hides only what it hit. A
// process that had not finished counts as dead, as it did for those releases.
std::optional<LooseRing> read_ring(std::string_view file, IndexEntry entry);

}  // namespace laggard::salvage::old
