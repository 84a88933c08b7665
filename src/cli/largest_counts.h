// What `slowest --counts` prints: each count's exact sum and ten largest. Callable from any thread.
#pragma once

#include <string>

#include "cli/window_printer.h"

namespace laggard::cli {

std::string heading_of_counts();
// Each window's lists, and then those of its selected steps if it is widened and keeps them.
std::string lists_of_counts(const Batch& batch, bool json);

}  // namespace laggard::cli
