#include "paths/file_kind.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

void expect_kind(FunctionKind kind, std::initializer_list<std::string> files) {
  for (const std::string& file : files) EXPECT_EQ(kind_of("/usr/lib/" + file), kind) << file;
}

TEST(FileKind, KnowsTheUsualLibraries) {
  expect_kind(
      FunctionKind::kRuntime,
      {"libc.so.6", "libc-2.28.so", "ld-linux-x86-64.so.2", "libm.so.6", "libmpi.so.40.30.4",
       "libmpi_mpifh.so.40", "libmpi_gnu_91.so.12", "libmpich.so.12", "libpmix.so.2",
       "libevent_core-2.1.so.7", "libuct_ib.so.0", "mca_btl_vader.so", "mpi4py/MPI.so"});
  expect_kind(FunctionKind::kThreads, {"libgomp-a34b3233.so.1", "libomp.so.5", "libiomp5.so"});
  expect_kind(FunctionKind::kInterpreter, {"python", "python3.11", "libpython3.12.so.1.0"});
  expect_kind(FunctionKind::kMathematics,
              {"libblas.so.3", "libopenblasp-r0.3.21.so", "libfftw3f.so"});
}

TEST(FileKind, ANameThatOnlyBeginsLikeOneIsThePrograms) {
  expect_kind(FunctionKind::kProgram,
              {"libeventgen.so", "libmpi_utils.so", "libompl.so.17", "libblast.so",
               "libflamelet.so", "mca_sim", "python_bridge"});
}

}  // namespace
}  // namespace laggard::paths
