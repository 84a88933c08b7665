// A run's settings as a segment has them. Pure functions.
#pragma once

#include <span>
#include <string>

#include "tree/run_settings.h"

namespace laggard::salvage {

// From the aggregators' flags, as `run` writes them: "--name=value". Salvage has no deadline.
tree::RunSettings settings_of(std::span<const std::string> flags);

}  // namespace laggard::salvage
