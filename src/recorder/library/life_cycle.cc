#include "recorder/library/life_cycle.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>
#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

#include "recorder/library/c_library.h"

// glibc calls the handler with the status of exit, or with zero when its object is unloaded.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int __cxa_atexit(void (*)(void*), void*, void*) noexcept;

// A program that is linked statically has none.
#pragma weak _DYNAMIC
// Before glibc 2.34 it lies with dlopen, in a library that other programs may lack.
#pragma weak dladdr

namespace laggard {
namespace {

void (*leave_recording)() = nullptr;
void (*finish_recording)() = nullptr;
bool (*recording_goes_on)() = nullptr;  // Null once the finish cannot wait.
bool is_put_off = false;
void (*finish_after_exit)() = nullptr;
bool is_exit_good = false;
constinit std::atomic<void (*)(bool)> status_notes[2] = {};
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
  if (status != 0) return tell_status(status);
  is_put_off = recording_goes_on != nullptr && recording_goes_on();
  if (!is_put_off) call_alone(finish_recording);
}

// A handler that is added now runs after the destructors of all objects.
[[gnu::destructor]] void finish_last() {
  recording_goes_on = nullptr;
  if (is_put_off && on_exit(at_exit, nullptr) != 0) at_exit(0, nullptr);
}

// The low number puts it after a plug-in's own destructors and handlers.
[[gnu::destructor(101)]] void finish_after_all() {
  if (!is_exit_good) return;
  if (is_in_plug_in() || on_exit([](int, void*) { finish_after_exit(); }, nullptr) != 0)
    finish_after_exit();
}

void note_exit(int status, void* /*unused*/) {
  is_exit_good = status == 0;
  if (!is_exit_good) tell_status(status);
}

#ifdef LAGGARD_STATIC
const char* file_name(const char* path) {
  const char* const slash = std::strrchr(path, '/');
  return slash != nullptr ? slash + 1 : path;
}

bool is_needed_by_an_earlier(const link_map& library) {
  for (const link_map* object = library.l_prev; object != nullptr; object = object->l_prev) {
    uintptr_t names = 0;
    for (const ElfW(Dyn)* entry = object->l_ld; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_STRTAB) names = entry->d_un.d_ptr;
    }
    if (names < object->l_addr) names += object->l_addr;  // Not every loader relocates it.
    for (const ElfW(Dyn)* entry = object->l_ld; entry->d_tag != DT_NULL; ++entry) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* const name = reinterpret_cast<const char*>(names + entry->d_un.d_val);
      if (entry->d_tag == DT_NEEDED && std::strcmp(file_name(name), file_name(library.l_name)) == 0)
        return true;
    }
  }
  return false;
}

// The loader lists the program, what is preloaded and what these need, with itself somewhere among
// the last. The first object after it that none before needs came by dlopen, and so did the rest.
bool is_after_a_dlopen() {
  bool is_past_loader = false;
  for (const link_map* object = _r_debug.r_map; object != nullptr; object = object->l_next) {
    if (is_past_loader && !is_needed_by_an_earlier(*object)) return true;
    if (object->l_ld == _DYNAMIC) break;
    is_past_loader |= object->l_addr == _r_debug.r_ldbase;
  }
  return false;
}

template <typename Function>
auto as_handler(Function* function) {
  return reinterpret_cast<void (*)(void*)>(reinterpret_cast<void (*)()>(function));
}

// On any thread, and also after main has returned.
bool is_called_by_exit() {
  void* callers[64];
  auto* const volatile describe = &dladdr;
  for (const void* caller : std::span(callers, backtrace(callers, std::size(callers)))) {
    // The call may be the last instruction of its function.
    if (Dl_info place{}; describe != nullptr &&
                         describe(static_cast<const char*>(caller) - 1, &place) != 0 &&
                         place.dli_sname != nullptr && std::strcmp(place.dli_sname, "exit") == 0)
      return true;
  }
  return false;
}

constinit std::atomic<int> handlers_due = 0;
bool is_status_hidden = false;

// A plug-in's handlers run with its destructors if it is unloaded, or if they are older than main.
// They are then told zero, which says nothing if the process is exiting. Its status decides then.
[[gnu::destructor]] void ask_why_destructors_run() {
  is_status_hidden = handlers_due > 0 && is_called_by_exit();
}

// A handler of on_exit would outlive its code.
template <void (*kHandler)(int status, void*)>
void watch_exit_from_plug_in() {
  ++handlers_due;
  void (*const handler)(void*, int) = [](void* unused, int status) {
    --handlers_due;
    if (!is_status_hidden) kHandler(status, unused);
    if (std::exchange(has_key, false)) pthread_key_delete(threads_end);
  };
  __cxa_atexit(as_handler(handler), nullptr, &__dso_handle);
}
#endif

}  // namespace

// The shared library is never unloaded.
bool is_in_plug_in() {
#ifdef LAGGARD_STATIC
  // The list holds still during this call.
  return dl_iterate_phdr([](dl_phdr_info*, size_t, void*) { return is_after_a_dlopen() ? 1 : -1; },
                         nullptr) == 1;
#else
  return false;
#endif
}

void after_good_exit(void (*finish)()) {
  finish_after_exit = finish;
#ifdef LAGGARD_STATIC
  if (is_in_plug_in()) return watch_exit_from_plug_in<note_exit>();
#endif
  on_exit(note_exit, nullptr);
}

void watch_status(Recorders whose, void (*note)(bool has_failed)) {
  status_notes[static_cast<size_t>(whose)] = note;
}

void tell_status(int status) {
  constexpr int kBitsOfStatus = 0xff;
  for (void (*const note)(bool) : status_notes) {
    if (note != nullptr) note((status & kBitsOfStatus) != 0);
  }
}

void review_exit() {
  if (is_put_off) at_exit(0, nullptr);
}

void watch_ends(void (*leave)(), void (*finish)(), bool (*goes_on)()) {
  leave_recording = leave;
  finish_recording = finish;
  process = getpid();
  has_key =
      pthread_key_create(&threads_end, [](void* /*unused*/) { call_alone(leave_recording); }) == 0;
  if (has_key) pthread_setspecific(threads_end, &threads_end);
#ifdef LAGGARD_STATIC
  if (is_in_plug_in()) return watch_exit_from_plug_in<at_exit>();
#endif
  recording_goes_on = goes_on;
  on_exit(at_exit, nullptr);
}

}  // namespace laggard
