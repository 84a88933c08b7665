// `_exit` runs no handler, and only recent kernels tell a status to another than the parent. So the
// shared library comes between, to note the status in the ring. It is called in signal handlers and
// after vfork, so it does no more than that.
#ifndef LAGGARD_STATIC

#include <dlfcn.h>

#include "recorder/library/c_library.h"
#include "recorder/library/life_cycle.h"

// Before glibc 2.34 it is in a library that the program may lack.
#pragma weak dlsym

namespace {

void (*next_exit)(int) = nullptr;  // The C library's, or another tool's.

[[gnu::constructor]] void find_next_exit() {
  if (auto* const volatile find = &dlsym)
    next_exit = reinterpret_cast<void (*)(int)>(find(RTLD_NEXT, "_exit"));
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void _exit(int status) {
  laggard::tell_status(status);
  if (next_exit != nullptr) next_exit(status);
  while (true) syscall(SYS_exit_group, status);
}

extern "C" [[gnu::visibility("default")]] void _Exit(int status) noexcept { _exit(status); }
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

#endif
