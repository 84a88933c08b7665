// Checks every byte of a trace. Callable from any thread.
#pragma once

#include <string>
#include <vector>

#include "query/trace.h"

namespace laggard::query {

enum class Thoroughness { kChecksums, kDecode };

// One sentence for each flaw, with the steps and ranks that it costs. Empty if there is none.
std::vector<std::string> find_damage(const Trace& trace, Thoroughness depth);

}  // namespace laggard::query
