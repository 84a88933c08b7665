#include "own_stack.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace laggard::mpi {
namespace {

// From the top down, so that it stops at the first hole. Memory checkers let this call pass over
// bytes that are not in use, which they do not for msync.
bool is_mapped(uint64_t first_page, uint64_t end) {
  std::array<unsigned char, 256> residence;
  const uint64_t page_bytes = getpagesize();
  for (end = (end + page_bytes - 1) / page_bytes * page_bytes; end > first_page;) {
    const uint64_t bytes = std::min(end - first_page, residence.size() * page_bytes);
    end -= bytes;
    if (syscall(SYS_mincore, end, bytes, residence.data()) != 0) return false;
  }
  return true;
}

}  // namespace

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

// The kernel keeps a hole below a stack. Each failure halves the doubtful range, so a program of
// coroutines asks only a few times.
bool OwnStack::grow_to(uint64_t sp) {
  const int programs_errno = errno;
  const uint64_t page = sp / getpagesize() * getpagesize();
  const bool is_whole = is_mapped(page, start_);
  errno = programs_errno;
  if (is_whole) {
    start_ = page;
  } else {
    limit_ = sp + (start_ - sp + 1) / 2;
  }
  return is_whole;
}

}  // namespace laggard::mpi
