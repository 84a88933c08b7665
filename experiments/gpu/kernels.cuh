// What the two CUDA programs share.
#pragma once

#include <cstdio>
#include <cstdlib>

#define CHECK(call)                                              \
  do {                                                           \
    if (const cudaError_t error = (call)) {                      \
      std::printf("%s: %s\n", #call, cudaGetErrorString(error)); \
      std::exit(1);                                              \
    }                                                            \
  } while (false)

// A chain of multiply-adds, of four cycles each, at an H200's 1.98 GHz.
constexpr int kStepsInAMicrosecond = 480;

__device__ inline void burn(float* values, int microseconds) {
  float value = values[threadIdx.x];
  for (int step = 0; step < microseconds * kStepsInAMicrosecond; ++step)
    value = value * .999f + .1f;
  values[threadIdx.x] = value;
}
