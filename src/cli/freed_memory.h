// For the roles that move rows. Call it before any thread starts.
#pragma once

#include <malloc.h>

namespace laggard::cli {

// Otherwise the memory of each large message and each block's rows goes back to the kernel, and is
// faulted in again and cleared. Up to `bytes` stay with the process instead.
inline void keep_freed_memory(int bytes) {
  constexpr int kLargestKeptBytes = 16 << 20;
  mallopt(M_MMAP_THRESHOLD, kLargestKeptBytes);
  mallopt(M_TRIM_THRESHOLD, bytes);
}

}  // namespace laggard::cli
