// A process locks its ring's file, and a mapping keeps the lock until it ends. That tells of its
// end where /proc cannot, as from one container to another. Needs only the C library.
#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include "recorder/library/descriptor.h"

namespace laggard {

enum class RingLock { kUnknown, kHeld, kFree };

// Returns the mapping, or MAP_FAILED. It is not the ring's own, which a forked child inherits.
inline void* lock_ring(int folder, const char* path) {
  const Descriptor file(openat(folder, path, O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return MAP_FAILED;
  void* const lock = mmap(nullptr, 1, PROT_NONE, MAP_SHARED, file.get(), 0);
  if (lock != MAP_FAILED) madvise(lock, 1, MADV_DONTFORK);
  return lock;
}

inline void unlock_ring(void* lock) {
  if (lock != MAP_FAILED) munmap(lock, 1);
}

inline RingLock lock_of_ring(int folder, const char* path) {
  const Descriptor file(openat(folder, path, O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (flock(file.get(), LOCK_SH | LOCK_NB) == 0) return RingLock::kFree;
  return errno == EWOULDBLOCK ? RingLock::kHeld : RingLock::kUnknown;
}

}  // namespace laggard
