// What `laggard find-function` tells the MPI library. Needs no library, so that one can include it.
#pragma once

#include <cstdint>

namespace laggard::paths {

// `laggard run` puts its own path in this variable.
inline constexpr char kFinderVariable[] = "LAGGARD_FINDER";
inline constexpr char kFinderCommand[] = "find-function";

// Some of a function's code, by its addresses in one process. The command writes these one after
// another, and then an empty one.
struct FunctionExtent {
  uint64_t start = 0;
  uint64_t end = 0;
};

}  // namespace laggard::paths
