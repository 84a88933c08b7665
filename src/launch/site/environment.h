// This process's variables, as the parts of site.h read and extend them. Main thread only.
#pragma once

#include <cstddef>

#include "launch/process/process.h"

namespace laggard::launch {

bool is_set(const char* name);
Variables environment();
Arguments names_of(const Variables& variables);

// Tells `laggard host` how many hosts there are, under a launcher that does not.
inline constexpr const char* kHostCountVariable = "LAGGARD_HOST_COUNT";
// The words that set it for the command that follows them.
Arguments with_host_count(size_t hosts);

}  // namespace laggard::launch
