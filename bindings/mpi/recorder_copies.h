// A program may hold a static copy of the recorder, beside the shared one that a tool brings.
// Any thread.
#pragma once

#include <cstring>

#include "laggard/tool.h"
#include "loaded_object.h"

namespace laggard::mpi {

// Whether the program records with a copy that a tool's calls do not reach. If the tool recorded
// too, each process would be there twice.
inline bool has_recorder_out_of_reach() {
  bool has_one = false;
  for_each_object([&](const LoadedObject& object) {
    const bool is_shared = std::strncmp(object.name(), "liblaggard.so", 13) == 0;
    if (is_shared || !object.has_note("laggard") ||
        object.holds(reinterpret_cast<uintptr_t>(&laggard_expect_no_steps))) {
      return;
    }
    // A library's own calls may go through the loader, and so to the same copy as the tool's.
    bool asks_loader = false;
    object.for_each_reference([&](const char* name, uintptr_t /*place*/, bool /*asks*/) {
      asks_loader |= std::strncmp(name, "laggard_init", 12) == 0;
    });
    has_one |= !asks_loader;
  });
  return has_one;
}

}  // namespace laggard::mpi
