#include "paths/file_kind.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "paths/elf_file.h"
#include "paths/memory_map.h"
#include "recorder/library/descriptor.h"

namespace laggard::paths {
namespace {

void expect_kind(FunctionKind kind, std::initializer_list<std::string> files) {
  for (const std::string& file : files) EXPECT_EQ(kind_of({"/usr/lib/" + file}), kind) << file;
}

TEST(FileKind, KnowsTheUsualLibraries) {
  expect_kind(FunctionKind::kRuntime,
              {"libc.so.6", "libc-2.28.so", "ld-linux-x86-64.so.2", "libm.so.6",
               "libmpi.so.40.30.4", "libmpi_mpifh.so.40", "libmpi_gnu_91.so.12", "libmpich.so.12",
               "libpmix.so.2", "libevent_core-2.1.so.7", "libuct_ib.so.0", "libucm.so.0",
               "mca_btl_vader.so", "mpi4py/MPI.so"});
  expect_kind(FunctionKind::kThreads, {"libgomp-a34b3233.so.1", "libomp.so.5", "libiomp5.so"});
  expect_kind(FunctionKind::kGpu, {"libcuda.so.580.65", "libamdhip64.so.6", "libze_loader.so.1"});
  expect_kind(FunctionKind::kInterpreter, {"python", "python3.11", "libpython3.12.so.1.0"});
  expect_kind(FunctionKind::kMathematics,
              {"libblas.so.3", "libopenblasp-r0.3.21.so", "libfftw3f.so"});
}

TEST(FileKind, ANameThatOnlyBeginsLikeOneIsThePrograms) {
  expect_kind(FunctionKind::kProgram,
              {"libeventgen.so", "libmpi_utils.so", "libompl.so.17", "libblast.so",
               "libflamelet.so", "mca_sim", "python_bridge"});
}

TEST(FileKind, ALibraryIsKnownByWhatItSaysOfItself) {
  EXPECT_EQ(kind_of({"/x/copy", "libm.so.6"}), FunctionKind::kRuntime);
  EXPECT_EQ(kind_of({"/x/libm.so.6", "libmodel.so"}), FunctionKind::kProgram);
  EXPECT_EQ(kind_of({"/x/a.so", "a.so", {"OMP_1.0"}}), FunctionKind::kThreads);
  EXPECT_EQ(kind_of({"/x/a.so", "a.so", {}, {"hipDeviceSynchronize", "hipMalloc", "other"}}),
            FunctionKind::kGpu);
}

TEST(FileKind, AStubOrAStaticLibraryLeavesALibraryThePrograms) {
  for (const char* stub : {"omp_get_thread_num", "dgemm_", "cudaStreamSynchronize"}) {
    EXPECT_EQ(kind_of({"/x/libmodel.so", "", {}, {stub, "advect", "mix"}}), FunctionKind::kProgram)
        << stub;
  }
}

TEST(FileKind, KnowsAGpusRoutinesUnderAnyName) {
  EXPECT_EQ(kind_of({"/x/a.so", "a.so", {}, {"cublasCreate_v2", "cublasSgemm_v2"}}),
            FunctionKind::kGpuRoutines);
  EXPECT_EQ(kind_of({"/x/a.so", "a.so", {}, {"cufftDestroy", "cufftExecZ2Z"}}),
            FunctionKind::kGpuRoutines);
  EXPECT_EQ(kind_of({"/x/a.so", "a.so", {"libcudnn_heuristic.so.9"}, {"dummy"}}),
            FunctionKind::kGpuRoutines);
}

TEST(FileKind, TellsAGpusStaticLibrariesFromTheProgramAroundThem) {
  const auto has_cublas = [](std::string_view symbol) { return symbol == "cublasCreate_v2"; };
  for (const char* symbol : {"cudaMemcpy", "__cudaLaunchKernel", "__cudaPushCallConfiguration"})
    EXPECT_EQ(kind_of_linked_function(symbol, has_cublas), FunctionKind::kGpu) << symbol;
  EXPECT_EQ(kind_of_linked_function("cublasSgemm_v2", has_cublas), FunctionKind::kGpuRoutines);
  // The first is C++'s cudaAdvect().
  for (const char* symbol : {"_Z10cudaAdvectv", "cufftOfTracers"})
    EXPECT_EQ(kind_of_linked_function(symbol, has_cublas), FunctionKind::kProgram) << symbol;
}

TEST(FileKind, SpindlesCopyHasTheOriginalsName) {
  EXPECT_EQ(file_name_of("/tmp/spindle/lib/1a-spindlens-dso-libm-2.28.so"), "libm-2.28.so");
  EXPECT_EQ(file_name_of("/a-spindlens-b-c/my-model"), "my-model");
}

CodeFile read_file_with(const void* code) {
  MemoryMap map;
  map.read("/proc/self/maps");
  const Descriptor file(open(map.find(reinterpret_cast<uint64_t>(code))->file.c_str(), O_RDONLY));
  return read_code_file("/elsewhere/copy", file.get());
}

TEST(FileKind, ALibraryIsReadButAnExecutablesSymbolsSayNothing) {
  const CodeFile library = read_file_with(reinterpret_cast<const void*>(&elf_version));
  EXPECT_EQ(library.soname, "libelf.so.1");
  EXPECT_THAT(library.versions, testing::Contains(testing::StartsWith("ELFUTILS_1.")));
  EXPECT_THAT(library.functions, testing::Contains("elf_version"));
  EXPECT_THAT(read_file_with(reinterpret_cast<const void*>(&expect_kind)).functions,
              testing::IsEmpty());
}

}  // namespace
}  // namespace laggard::paths
