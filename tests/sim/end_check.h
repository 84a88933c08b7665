// Holds what a trace says of its ranks' ends against the truth: who finished, and who died, where
// and when.
#pragma once

#include "sim/life_check.h"

namespace laggard::sim {

void check_ends(const Evidence& evidence);

}  // namespace laggard::sim
