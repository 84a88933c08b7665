// A function of the program that the user has named. Any thread may ask, once it has been found.
#pragma once

#include <cstddef>
#include <string_view>

#include "paths/function_extent.h"

namespace laggard::mpi {

class NamedFunction {
 public:
  // Has `laggard` read the symbols, in a child process: only that names code as the trace does, and
  // its libraries must stay out of the program. Call this before MPI starts, which may forbid
  // forks. Returns why the function cannot be used, or null.
  const char* find(std::string_view name);

  bool is_found() const { return count_ > 0; }
  bool holds(uint64_t return_address) const;

 private:
  paths::FunctionExtent extents_[256] = {};
  size_t count_ = 0;
};

}  // namespace laggard::mpi
