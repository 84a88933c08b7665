// Looks at the program that this library was loaded into. Any thread.
#pragma once

#include <cstdint>

namespace laggard::mpi {

enum class Program : uint8_t {
  kLeavesSetUpToUs,     // It knows nothing of Laggard, or was linked with this library.
  kSetsUpRecorder,      // It was linked with liblaggard alone.
  kHasPrivateRecorder,  // It holds a static copy, which this library cannot reach.
};

Program inspect_program();

}  // namespace laggard::mpi
