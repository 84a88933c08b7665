// What a file's path says of the code in it. Pure functions.
#pragma once

#include <cstdint>
#include <string>

namespace laggard::paths {

enum class FunctionKind : uint8_t {
  kProgram,
  kRuntime,      // The C library and the like. Its time counts for its caller.
  kThreads,      // The same, but a thread that is in it waits for others: OpenMP's library.
  kInterpreter,  // Python's. Its time counts for the Python function that it runs.
  kMathematics,  // BLAS and the like. Its time counts for the routine that the program called.
};

// That of the functions in a program or a library.
FunctionKind kind_of(const std::string& path);
bool is_file_of_wrappers(const std::string& path);
bool is_system_header(const std::string& path);

}  // namespace laggard::paths
