// Whose code a file holds: the program's, or that of a run-time library. A library is known by what
// it says of itself, since sites, wheels and Spindle give its file other names. Pure functions.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace laggard::paths {

enum class FunctionKind : uint8_t {
  kProgram,
  kRuntime,      // The C library and the like. Its time counts for its caller.
  kThreads,      // The same, but a thread that is in it waits for others: OpenMP's library.
  kGpu,          // A GPU's driver or runtime. Its time is a part of its caller's.
  kGpuRoutines,  // The same, and so is all that it calls: cuBLAS and the like.
  kInterpreter,  // Python's. Its time counts for the Python function that it runs.
  kMathematics,  // BLAS and the like. Its time counts for the routine that the program called.
};

// Of an executable, or of a file that cannot be read, only the path is given.
struct CodeFile {
  std::string path;
  std::string soname{};
  std::vector<std::string> versions{};   // Those that it defines for its symbols.
  std::vector<std::string> functions{};  // Those that it defines for others to call.
};

// That of the functions in a program or a library.
FunctionKind kind_of(const CodeFile& file);
// That of one function of the program's file, which may have come from a static library.
// `defines` says whether that file has some other symbol.
FunctionKind kind_of_linked_function(const std::string& symbol,
                                     const std::function<bool(std::string_view)>& defines);
bool is_file_of_wrappers(const CodeFile& file);
bool is_system_header(const std::string& path);

// The path's last part. For a copy that Spindle has made, it is that of the original.
std::string file_name_of(std::string_view path);

}  // namespace laggard::paths
