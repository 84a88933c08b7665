// A program may hold a static copy of the recorder, beside the shared one that a tool brings. A
// tool that is built with this makes its calls to the program's copy, from before its own
// constructors. Any thread.
#pragma once

#include <cstdint>

#include "loaded_object.h"

namespace laggard::mpi {

// Each is worse than the one before.
enum class ProgramsCopy : uint8_t {
  kNone,
  kReached,
  kOutOfReach,  // It records by itself, as if it were another launch.
};

ProgramsCopy programs_copy();
// Has an object that links the shared recorder call the program's copy too, if there is one.
void turn_to_first_copy(const LoadedObject& caller);

// Whether the program may end steps by calls of its own.
bool ends_own_steps();

// `what` is the tool's part of the trace.
void say_that_copy_is_out_of_reach(const char* what);

}  // namespace laggard::mpi
