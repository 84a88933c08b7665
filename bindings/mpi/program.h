// Looks at the program that this library was loaded into, through the loader's tables. Any thread.
#pragma once

#include <cstdint>

namespace laggard::mpi {

enum class Program : uint8_t {
  kLeavesSetUpToUs,     // It knows nothing of Laggard, or was linked with this library.
  kSetsUpRecorder,      // It was linked with liblaggard alone.
  kHasPrivateRecorder,  // It holds a static copy, which this library cannot reach.
};

Program inspect_program();

// A program that serves several MPIs, as mpi4py does, asks whether a call exists by a weak
// reference. This library defines them all. So clear those references that no MPI behind it could
// answer.
void hide_calls_that_mpi_lacks();

}  // namespace laggard::mpi
