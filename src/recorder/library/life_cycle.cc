#include "recorder/library/life_cycle.h"

#include <link.h>
#include <pthread.h>
#include <sys/auxv.h>

#include <algorithm>
#include <cstdint>

#include "recorder/library/c_library.h"

// glibc calls the handler with the status of exit, or with zero when its object is unloaded.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int __cxa_atexit(void (*)(void*), void*, void*) noexcept;

namespace laggard {
namespace {

void (*leave_recording)() = nullptr;
void (*finish_recording)() = nullptr;
pid_t process = 0;
pthread_key_t threads_end;
bool has_key = false;
// A thread that is ending waits here, since the other may still be using its variables.
pthread_mutex_t ending = PTHREAD_MUTEX_INITIALIZER;

void call_alone(void (*function)()) {
  if (getpid() != process) return;
  pthread_mutex_lock(&ending);
  function();
  pthread_mutex_unlock(&ending);
}

void at_exit(int status, void* /*unused*/) {
  if (status == 0) call_alone(finish_recording);
}

#ifdef LAGGARD_STATIC
bool is_unloading = false;

// It comes before the handler, if that is not called by exit itself and so gets no true status.
[[gnu::destructor]] void note_unloading() { is_unloading = true; }

// What comes before the loader in its own list was there at the start, and stays.
bool may_be_unloaded() {
  enum Found { kNeither, kLoader, kThisCode };
  const auto look = [](dl_phdr_info* object, size_t /*size*/, void* /*unused*/) -> int {
    if (object->dlpi_addr != 0 && object->dlpi_addr == getauxval(AT_BASE)) return kLoader;
    const uintptr_t place = reinterpret_cast<uintptr_t>(&is_unloading) - object->dlpi_addr;
    const auto holds_it = [&](const ElfW(Phdr) & segment) {
      return segment.p_type == PT_LOAD && place - segment.p_vaddr < segment.p_memsz;
    };
    return std::any_of(object->dlpi_phdr, object->dlpi_phdr + object->dlpi_phnum, holds_it)
               ? kThisCode
               : kNeither;
  };
  return dl_iterate_phdr(look, nullptr) != kThisCode;
}

// A handler of on_exit would outlive its code.
void watch_exit_from_plug_in() {
  void (*const handler)(void*, int) = [](void* /*unused*/, int status) {
    if (!is_unloading) at_exit(status, nullptr);
    if (has_key) pthread_key_delete(threads_end);
  };
  __cxa_atexit(reinterpret_cast<void (*)(void*)>(reinterpret_cast<void (*)()>(handler)), nullptr,
               &__dso_handle);
}
#endif

}  // namespace

void watch_ends(void (*leave)(), void (*finish)()) {
  leave_recording = leave;
  finish_recording = finish;
  process = getpid();
  has_key =
      pthread_key_create(&threads_end, [](void* /*unused*/) { call_alone(leave_recording); }) == 0;
  if (has_key) pthread_setspecific(threads_end, &threads_end);
#ifdef LAGGARD_STATIC
  if (may_be_unloaded()) return watch_exit_from_plug_in();
#endif
  on_exit(at_exit, nullptr);
}

}  // namespace laggard
