// A library that is built here may be preloaded into a container with an older glibc, or with musl.
// A program does not start if one symbol is missing there, so these stand in for those that may be.
// Any thread.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// What glibc's pthread_atfork calls.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int __register_atfork(void (*)(), void (*)(), void (*)(),
                                                                void*);

// Stands for the program or the library that holds this code.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] void* __dso_handle;

// A static program would not get them by a weak reference.
#ifdef LAGGARD_ANY_C_LIBRARY
#pragma weak on_exit
#pragma weak __register_atfork
#endif

namespace laggard {

// Without it nothing is recorded, and in_forked_children and on_exit must not be called.
inline bool has_glibc() {
  auto* const volatile address = &on_exit;
  return address != nullptr;
}

// Until this code is unloaded.
inline void in_forked_children(void (*handler)()) {
  __register_atfork(nullptr, nullptr, handler, &__dso_handle);
}

// `stat` is a symbol only since glibc 2.33. An empty path stands for the descriptor itself.
inline bool read_status(const char* path, struct stat& status, int descriptor = AT_FDCWD) {
  return syscall(SYS_newfstatat, descriptor, path, &status, AT_EMPTY_PATH) == 0;
}

}  // namespace laggard
