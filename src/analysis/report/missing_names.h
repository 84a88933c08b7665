// Says why a trace of an unmodified program lacks names, and what to do about it. A pure function.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/block_shape.h"

namespace laggard::analysis {

// Most programs use some stripped library, so that is said only of the `blamed` among `regions`.
std::vector<std::string> missing_names(std::span<const Region> regions,
                                       std::span<const size_t> blamed);

}  // namespace laggard::analysis
