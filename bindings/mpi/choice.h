// Which MPI the wrappers stand in front of. Under Python, modules may be linked with different
// ones, which the loader keeps apart. The first that is loaded is chosen, unless the second, its
// rival, is the first to be started. For the thread that loads an object or starts MPI; lookups for
// any.
#pragma once

#include "loaded_object.h"

namespace laggard::mpi {

// Call this whenever an MPI has been loaded.
void review_choice();
// The rival is about to be started. False if the choice is final.
bool choose_rival();
void make_choice_final();
// Null if there is none, or it lacks `name`.
void* rivals_definition(const char* name);

// The first definition of `name`, and the first after this library's. Both look into libraries that
// were loaded privately too, but not into those of another MPI than the chosen one, nor into late
// stand-ins. Null if there is none.
void* find_symbol(const char* name);
void* find_next_symbol(const char* name);

}  // namespace laggard::mpi
