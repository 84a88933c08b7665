// The collective after which the user wants steps to end, perhaps only where one function calls it.
// Any thread may ask about a call; the rest is for the thread that starts MPI.
#pragma once

#include "named_function.h"
#include "paths/layout.h"

namespace laggard::mpi {

class StepPlace {
 public:
  // `text` is like "MPI_Allreduce", "MPI_Allreduce in F" or "MPI_Allreduce in F in PHASE". Call
  // this before MPI starts.
  void find(std::string_view text);

  // The call after which steps may end. kNoCall if there is a fault.
  uint8_t call() const { return call_; }
  bool has_caller() const { return caller_.is_found(); }
  // Why no step can end there, or null.
  const char* fault() const { return fault_; }
  // Whether such a call, which is about to return there, is at the place.
  bool is_at(uint64_t return_address) const;

 private:
  uint8_t call_ = paths::kNoCall;
  const char* fault_ = nullptr;
  NamedFunction caller_;
  NamedFunction phase_;
};

}  // namespace laggard::mpi
