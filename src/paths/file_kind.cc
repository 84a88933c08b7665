#include "paths/file_kind.h"

#include <fnmatch.h>

#include <algorithm>
#include <span>

#include "paths/memory_map.h"

namespace laggard::paths {
namespace {

// These are patterns for a file's name, or with a slash for its path. A user's libeventgen or
// libblast must match none. A library that comes in a Python wheel has a hyphen and a digest.
constexpr const char* kRuntimeFiles[] = {
    "ld-*.so*", "libc[.-]*", "libc++*", "libffi[.-]*", "libgcc_s[.-]*", "libm[.-]*", "libmvec[.-]*",
    "libpthread[.-]*", "libstdc++*", "liblaggard*",
    // Compilers'.
    "libgfortran[.-]*", "libifcore*", "libimf[.-]*", "libintlc[.-]*", "libirc[.-]*", "libsvml[.-]*",
    // MPI, and what it uses.
    "libmpi[.-]*", "libmpi_aocc*", "libmpi_amd*", "libmpi_cray*", "libmpi_cxx*", "libmpi_gnu*",
    "libmpi_gtl_*", "libmpi_ibm*", "libmpi_ilp64*", "libmpi_intel*", "libmpi_mpifh*", "libmpi_mt.*",
    "libmpi_nvidia*", "libmpi_usempi*", "libmpi_abi*", "libmpich*", "libmpifort*", "libfabric[.-]*",
    "libopen-pal*", "libopen-rte*", "libpmi[.2x-]*", "libuc[pst][._-]*", "libevent[._-]*",
    "mca_*.so",
    // Python's own modules, and its way to MPI.
    "*/lib-dynload/*", "*/mpi4py/*"};
constexpr const char* kThreadLibraries[] = {"libgomp[.-]*", "libiomp5*", "libnvomp[.-]*",
                                            "libomp[.5-]*", "libomptarget*"};
constexpr const char* kInterpreters[] = {"libpython[0-9]*", "python", "python[0-9]*"};
constexpr const char* kMathematicalLibraries[] = {
    "libarmpl*",  "libblas[.6_-]*", "libblastrampoline*", "libblis[.6-]*",
    "libessl*",   "libfftw*",       "libflame[.-]*",      "libflexiblas*",
    "liblapack*", "libmkl_*",       "libnvpl_*",          "libopenblas*",
    "libsci_*"};
constexpr const char* kWrappers[] = {"liblaggard_mpi.*"};
constexpr const char* kSystemHeaders[] = {"*/usr/include/*", "*/include/c++/*", "*/lib/gcc/*",
                                          "*/lib/clang/*", "*/sysroot/*"};

bool matches(const std::string& path, std::span<const char* const> patterns) {
  const char* name = path.c_str() + (path.rfind('/') + 1);
  return std::ranges::any_of(patterns, [&](const char* pattern) {
    const bool is_for_path = std::string_view(pattern).find('/') != std::string_view::npos;
    return fnmatch(pattern, is_for_path ? path.c_str() : name, 0) == 0;
  });
}

}  // namespace

FunctionKind kind_of(const std::string& path) {
  if (path == kKernelsCode || matches(path, kRuntimeFiles)) return FunctionKind::kRuntime;
  if (matches(path, kThreadLibraries)) return FunctionKind::kThreads;
  if (matches(path, kInterpreters)) return FunctionKind::kInterpreter;
  return matches(path, kMathematicalLibraries) ? FunctionKind::kMathematics
                                               : FunctionKind::kProgram;
}

bool is_file_of_wrappers(const std::string& path) { return matches(path, kWrappers); }

bool is_system_header(const std::string& path) { return matches(path, kSystemHeaders); }

}  // namespace laggard::paths
