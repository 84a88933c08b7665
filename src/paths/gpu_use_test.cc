#include "paths/gpu_use.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "recorder/library/descriptor.h"

namespace laggard::paths {
namespace {

bool with_file(const std::string& file) {
  return maps_gpu("7f0000000000-7f0000001000 rw-s 00000000 00:05 761    " + file + "\n");
}

TEST(GpuUse, ADeviceOrADriverShowsIt) {
  for (const char* file : {"/dev/nvidia-uvm", "/dev/nvidia0", "/dev/kfd", "/dev/dri/renderD128",
                           "/usr/lib64/libcuda.so.580.65.06"})
    EXPECT_TRUE(with_file(file)) << file;
}

TEST(GpuUse, FindsADriverThatIsLoadedLateInARun) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  constexpr size_t kBytes = 1 << 20;
  GpuUse use;
  for (int64_t second = 1; second <= 19; ++second)
    EXPECT_FALSE(use.is_found(getpid(), second * kSecondNs));
  const Descriptor driver(memfd_create("libcuda.so.1", 0));
  void* const mapped = mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, driver.get(), 0);
  EXPECT_TRUE(use.is_found(getpid(), 22 * kSecondNs));
  munmap(mapped, kBytes);
}

TEST(GpuUse, WhatMpiLoadsOnAnyHostDoesNot) {
  for (const char* file : {"/usr/lib/libamdhip64.so.5", "/usr/lib/libcudart.so.12",
                           "/usr/lib/libOpenCL.so.1", "/home/dev/nvidia/model"})
    EXPECT_FALSE(with_file(file)) << file;
}

}  // namespace
}  // namespace laggard::paths
