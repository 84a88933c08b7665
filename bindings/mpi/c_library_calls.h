// Two things that decide whether a thread waits happen in the C library: a nap between polls, and a
// jump out of an MPI call. In a process that has MPI, those calls are led through this library. It
// exports none of their names. The thread that loads objects.
#pragma once

#include "loaded_object.h"

namespace laggard::mpi {

// Call this once MPI is loaded. False if it has been called before.
bool find_c_library();
// Does nothing until then.
void watch_c_library(const LoadedObject& object);

}  // namespace laggard::mpi
