#include "own_stack.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace laggard::mpi {

// The C library says only how far the stack may grow. Without a limit, that takes in the heap.
OwnStack::OwnStack() {
  void* lowest = nullptr;
  size_t bytes = 0;
  pthread_attr_t attributes;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return;
  pthread_attr_getstack(&attributes, &lowest, &bytes);
  pthread_attr_destroy(&attributes);
  start_ = end_ = reinterpret_cast<uint64_t>(lowest) + bytes;
  while (bytes > 0 && !grow_to(end_ - bytes)) bytes /= 2;
  limit_ = reinterpret_cast<uint64_t>(lowest);
}

// This msync does nothing, and fails if the range has a hole. The kernel keeps one below a stack.
// Each failure halves the doubtful range, so a program of coroutines asks only a few times.
bool OwnStack::grow_to(uint64_t sp) {
  const int programs_errno = errno;
  const uint64_t page = sp / getpagesize() * getpagesize();
  const bool is_whole = syscall(SYS_msync, page, start_ - page, MS_ASYNC) == 0;
  errno = programs_errno;
  if (is_whole) {
    start_ = page;
  } else {
    limit_ = sp + (start_ - sp + 1) / 2;
  }
  return is_whole;
}

}  // namespace laggard::mpi
