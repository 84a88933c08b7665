// A process locks its ring's file, and its mapping keeps the lock until it ends. That tells of its
// end where /proc cannot, as from one container to another. Needs only the C library.
#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include "recorder/library/descriptor.h"

namespace laggard {

enum class RingLock { kUnknown, kHeld, kFree };

inline void lock_ring(const Descriptor& file) { flock(file.get(), LOCK_EX | LOCK_NB); }

inline RingLock lock_of_ring(int folder, const char* path) {
  const Descriptor file(openat(folder, path, O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (flock(file.get(), LOCK_SH | LOCK_NB) == 0) return RingLock::kFree;
  return errno == EWOULDBLOCK ? RingLock::kHeld : RingLock::kUnknown;
}

}  // namespace laggard
