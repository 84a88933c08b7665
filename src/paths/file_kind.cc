#include "paths/file_kind.h"

#include <fnmatch.h>

#include <algorithm>
#include <span>

#include "paths/memory_map.h"

namespace laggard::paths {
namespace {

using enum FunctionKind;
using Patterns = std::vector<const char*>;

// An implementation defines `anchor`, and many other functions of the interface.
struct Interface {
  const char* anchor;
  Patterns functions;
};
// A library of the program's may define the anchor too, from a stub or a static library. But then
// less than this share of its functions are the interface's.
constexpr double kLeastShareOfInterface = 0.5;

// Any one of the three shows that a library is of that kind.
struct Family {
  FunctionKind kind;
  // Static linking drops these, so only the library itself defines them.
  Patterns versions;
  std::vector<Interface> interfaces;
  // For libraries with nothing else to know them by, and files that cannot be read. A user's
  // libeventgen or libblast must match none. A wheel's library has a hyphen and a digest.
  Patterns sonames;
};

// Each anchor is a function that no user of the library can do without, so static linking keeps it.
const std::vector<Interface>& interfaces_of_gpu_routines() {
  static const std::vector<Interface> all = {{"cublasCreate_v2", {"cublas[A-Z]*"}},
                                             {"cublasLtMatmul", {"cublasLt*"}},
                                             {"cudnnCreate", {"cudnn[A-Z]*"}},
                                             {"cufftDestroy", {"cufft[A-Z]*"}},
                                             {"curandCreateGenerator", {"curand[A-Z]*"}},
                                             {"cusolverDnCreate", {"cusolver[A-Z]*"}},
                                             {"cusolverMgCreate", {"cusolver[A-Z]*"}},
                                             {"cusparseCreate", {"cusparse[A-Z]*"}}};
  return all;
}

const std::vector<Family>& families() {
  static const std::vector<Family> all = {
      {kThreads,
       {"OMP_*", "GOMP_*"},
       {{"omp_get_thread_num", {"omp_*", "OMP_*", "GOMP_*", "*kmp*", "_cray$mt_*"}}},
       {"libgomp[.-]*", "libiomp5*", "libnvomp[.-]*", "libomp[.5-]*", "libcraymp[.-]*"}},
      {kGpu,
       {},
       {{"cuStreamSynchronize", {"cu[A-Z]*"}},
        {"cudaStreamSynchronize", {"cuda[A-Z]*", "__cuda*"}},
        {"hipDeviceSynchronize", {"hip[A-Z]*", "__hip*"}},
        {"hsa_signal_wait_scacquire", {"hsa_*"}},
        {"zeEventHostSynchronize", {"ze[A-Z]*", "ze[lrst][A-Z]*"}},
        {"clFinish", {"cl[A-Z]*"}},
        {"ncclAllReduce", {"nccl[A-Z]*", "pnccl[A-Z]*"}}},
       {"libcuda[.-]*", "libcudart[.-]*", "libamdhip64*", "libhsa-runtime64*", "libze_*",
        "libnccl[.-]*", "librccl[.-]*", "libsycl[.-]*", "libur_*", "libomptarget*", "libcrayacc*",
        "libacchost[.-]*", "libaccdevice[.-]*", "libacccuda*"}},
      {kGpuRoutines,
       // The parts of cuDNN export C++ or next to nothing, and name a version after themselves.
       {"libcudnn_*"},
       interfaces_of_gpu_routines(),
       {"libcublas[.-]*", "libcublasLt[.-]*", "libcudnn[._-]*", "libcufft[.-]*", "libcurand[.-]*",
        "libcusolver[.-]*", "libcusparse[.-]*", "libMIOpen[.-]*", "libhipblas[.-]*",
        "libhipblaslt[.-]*", "libhipfft[.-]*", "librocblas[.-]*", "librocfft[.-]*",
        "librocrand[.-]*", "librocsolver[.-]*", "librocsparse[.-]*"}},
      {kRuntime,
       {"GLIBC_*", "GLIBCXX_*", "GCC_*", "GFORTRAN_*", "LIBFFI_*", "FABRIC_*", "IBVERBS_*"},
       {{"PMPI_Comm_rank", {"MPI*", "PMPI*", "mpi_*", "pmpi_*", "ompi_*", "mca_*"}},
        {"pmpi_comm_rank_", {"MPI*", "PMPI*", "mpi_*", "pmpi_*", "ompi_*"}}},
       {"ld-*.so*", "libc[.-]*", "libc++*", "libffi[.-]*", "libgcc_s[.-]*", "libm[.-]*",
        "libmvec[.-]*", "libpthread[.-]*", "libstdc++*", "liblaggard*",
        // Compilers'. Cray's have libf, libfi and libu.
        "libgfortran[.-]*", "libifcore*", "libimf[.-]*", "libintlc[.-]*", "libirc[.-]*",
        "libsvml[.-]*", "libf.so.1*", "libfi.so.1*", "libu.so.1*", "libcraymath.*", "libcsup.*",
        // MPI, and what it uses.
        "libmpi[.-]*", "libmpi_aocc*", "libmpi_amd*", "libmpi_cray*", "libmpi_cxx*", "libmpi_gnu*",
        "libmpi_gtl_*", "libmpi_ibm*", "libmpi_ilp64*", "libmpi_intel*", "libmpi_mpifh*",
        "libmpi_mt.*", "libmpi_nvidia*", "libmpi_usempi*", "libmpi_abi*", "libmpich*",
        "libmpifort*", "libfabric[.-]*", "libcxi.*", "libopen-pal*", "libopen-rte*",
        "libpmi[.2x-]*", "libuc[mpst][._-]*", "libevent[._-]*", "mca_*.so"}},
      {kInterpreter,
       {},
       {{"Py_Initialize", {"Py*", "_Py*"}}},
       {"libpython[0-9]*", "python", "python[0-9]*"}},
      {kMathematics,
       {},
       {{"dgemm_", {"[sdcz]*_", "i[sdczl]*_", "cblas_*", "LAPACKE_*"}},
        {"fftw_execute", {"fftw_*", "dfftw_*"}}},
       {"libarmpl*", "libblas[.6_-]*", "libblastrampoline*", "libblis[.6-]*", "libessl*",
        "libfftw*", "libflame[.-]*", "libflexiblas*", "liblapack*", "libmkl_*", "libnvpl_*",
        "libopenblas*", "libsci_*"}}};
  return all;
}

// Python's own modules, and its way to MPI. They have no soname, and each exports one function.
constexpr const char* kFoldersOfPython[] = {"*/lib-dynload/*", "*/mpi4py/*"};
constexpr const char* kSystemHeaders[] = {"*/usr/include/*", "*/include/c++/*", "*/lib/gcc/*",
                                          "*/lib/clang/*", "*/sysroot/*"};
// The functions of CUDA's runtime, which nvcc links statically by default.
constexpr const char* kStaticGpuRuntime[] = {"cuda[A-Z]*", "__cuda[A-Z]*", "__cudart*",
                                             "_ZN6cudart*", "libcudart_static_*"};

bool matches(const std::string& text, std::span<const char* const> patterns) {
  return std::ranges::any_of(
      patterns, [&](const char* pattern) { return fnmatch(pattern, text.c_str(), 0) == 0; });
}

size_t count_matches(std::span<const std::string> texts, const Patterns& patterns) {
  return std::ranges::count_if(texts, [&](const auto& text) { return matches(text, patterns); });
}

std::string own_name_of(const CodeFile& file) {
  return file.soname.empty() ? file_name_of(file.path) : file.soname;
}

bool implements(const CodeFile& file, const Interface& interface) {
  return std::ranges::count(file.functions, interface.anchor) > 0 &&
         static_cast<double>(count_matches(file.functions, interface.functions)) >=
             kLeastShareOfInterface * static_cast<double>(file.functions.size());
}

bool is_of(const CodeFile& file, const Family& family) {
  return matches(own_name_of(file), family.sonames) ||
         count_matches(file.versions, family.versions) > 0 ||
         std::ranges::any_of(family.interfaces,
                             [&](const Interface& its) { return implements(file, its); });
}

}  // namespace

FunctionKind kind_of(const CodeFile& file) {
  if (file.path == kKernelsCode || matches(file.path, kFoldersOfPython)) return kRuntime;
  const auto family =
      std::ranges::find_if(families(), [&](const Family& some) { return is_of(file, some); });
  return family != families().end() ? family->kind : kProgram;
}

// Another tool's wrappers of MPI may stand between the program and ours.
FunctionKind kind_of_linked_function(const std::string& symbol,
                                     const std::function<bool(std::string_view)>& defines) {
  if (symbol == "_start" || symbol.starts_with("MPI_")) return kRuntime;
  if (matches(symbol, kStaticGpuRuntime)) return kGpu;
  const auto has_it = [&](const Interface& interface) {
    return matches(symbol, interface.functions) && defines(interface.anchor);
  };
  return std::ranges::any_of(interfaces_of_gpu_routines(), has_it) ? kGpuRoutines : kProgram;
}

bool is_file_of_wrappers(const CodeFile& file) {
  return own_name_of(file).starts_with("liblaggard_mpi.");
}

bool is_system_header(const std::string& path) { return matches(path, kSystemHeaders); }

// A copy is called like 1a-spindlens-dso-libm.so.6, and each host counts by itself.
std::string file_name_of(std::string_view path) {
  constexpr std::string_view kMark = "-spindlens-";
  std::string_view name = path.substr(path.rfind('/') + 1);
  if (const size_t mark = name.find(kMark); mark != name.npos)
    name.remove_prefix(name.find('-', mark + kMark.size()) + 1);
  return std::string(name);
}

}  // namespace laggard::paths
