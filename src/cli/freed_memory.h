// What the allocator does with freed memory. Call these before any thread starts.
#pragma once

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace laggard::cli {

// For the roles that move rows. Otherwise the memory of each large message and each block's rows
// goes back to the kernel, and is faulted in again and cleared. Up to `bytes` stay instead.
inline void keep_freed_memory(int bytes) {
  constexpr int kLargestKeptBytes = 16 << 20;
  mallopt(M_MMAP_THRESHOLD, kLargestKeptBytes);
  mallopt(M_TRIM_THRESHOLD, bytes);
}

// A leaf reads its rows in thousands of short pieces, and looking up each one's page takes longer
// than fetching it. So the heap grows by `bytes` now, which get huge pages as they are first used.
// It must keep more than that.
inline void put_heap_on_huge_pages(int bytes) {
  constexpr int kSmallRunBytes = 8 << 20;  // These come first, and keep ordinary pages.
  constexpr int kUsualPadding = 128 << 10;
  char* begin = static_cast<char*>(sbrk(0)) + kSmallRunBytes;
  begin -= reinterpret_cast<uintptr_t>(begin) % getpagesize();
  mallopt(M_TOP_PAD, bytes);
  void* volatile const more_than_is_left = std::malloc(kSmallRunBytes);
  std::free(more_than_is_left);
  mallopt(M_TOP_PAD, kUsualPadding);
  if (char* const end = static_cast<char*>(sbrk(0)); end > begin) {
    madvise(begin, end - begin, MADV_HUGEPAGE);
  }
}

// For readers whose workers take turns at large buffers. Otherwise each thread's heap keeps the
// most that it ever held.
inline void return_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
}

}  // namespace laggard::cli
