#include "recorder/library/life_cycle.h"

#include <pthread.h>

#include "recorder/library/c_library.h"

// glibc calls the handler with the status of exit, or with zero when its object is unloaded.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int __cxa_atexit(void (*)(void*), void*, void*) noexcept;

namespace laggard {
namespace {

void (*finish_recording)() = nullptr;
pid_t process = 0;
pthread_key_t threads_end;
bool has_key = false;
// A thread that is ending waits here, since the other may still be using its variables.
pthread_mutex_t finishing = PTHREAD_MUTEX_INITIALIZER;

void finish_alone(void* /*unused*/) {
  if (getpid() != process) return;
  pthread_mutex_lock(&finishing);
  finish_recording();
  pthread_mutex_unlock(&finishing);
}

void at_exit(int status) {
  if (status == 0) finish_alone(nullptr);
  if (has_key) pthread_key_delete(threads_end);
}

}  // namespace

void finish_at_ends(void (*finish)()) {
  finish_recording = finish;
  process = getpid();
  has_key = pthread_key_create(&threads_end, finish_alone) == 0;
  if (has_key) pthread_setspecific(threads_end, &threads_end);
#ifdef LAGGARD_STATIC
  // It may lie in a plug-in, and a handler of on_exit would outlive its code.
  void (*const handler)(void*, int) = [](void* /*unused*/, int status) { at_exit(status); };
  __cxa_atexit(reinterpret_cast<void (*)(void*)>(reinterpret_cast<void (*)()>(handler)), nullptr,
               &__dso_handle);
#else
  on_exit([](int status, void* /*unused*/) { at_exit(status); }, nullptr);
#endif
}

}  // namespace laggard
