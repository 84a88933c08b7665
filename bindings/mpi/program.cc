#include "program.h"

#include "loaded_object.h"

namespace laggard::mpi {

Program inspect_program() {
  int recorders = 0;
  bool uses_recorder = false;
  bool uses_this_library = false;
  for_each_object([&](const LoadedObject& object) {
    if (object.is_this_library()) return;
    recorders += object.has_note("laggard");  // Each copy of the recorder carries one.
    uses_recorder |= object.needs("liblaggard.so");
    uses_this_library |= object.needs("liblaggard_mpi.so");
  });
  if (recorders > 1) return Program::kHasPrivateRecorder;
  return uses_recorder && !uses_this_library ? Program::kSetsUpRecorder : Program::kLeavesSetUpToUs;
}

}  // namespace laggard::mpi
