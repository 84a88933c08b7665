// A pattern's times as the recorder would have measured them.
#pragma once

#include <memory>

#include "simulate/pattern.h"

namespace laggard::simulate {

// The recorder adds what it rounded off a region's last time. A value must not depend on earlier
// ones here, so a random share of the unit stands in for that.
std::unique_ptr<Pattern> in_recorders_units(std::unique_ptr<Pattern> pattern);

}  // namespace laggard::simulate
