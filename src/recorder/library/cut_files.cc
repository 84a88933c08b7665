#include "recorder/library/cut_files.h"

#include <pthread.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <new>

#include "recorder/library/c_library.h"
#include "recorder/library/life_cycle.h"

namespace laggard {

// It is never freed, since the handler may be reading it.
struct GuardedFile {
  std::atomic<char*> memory = nullptr;
  std::atomic<size_t> bytes = 0;
  void (*on_first_page)(void*) = nullptr;
  GuardedFile* next = nullptr;
  GuardedFile* next_spare = nullptr;
};

namespace {

std::atomic<GuardedFile*> files = nullptr;
pthread_mutex_t changes = PTHREAD_MUTEX_INITIALIZER;
GuardedFile* spares = nullptr;
struct sigaction programs_action;

bool replace_page(const void* address) {
  for (const GuardedFile* file = files; file != nullptr; file = file->next) {
    char* const memory = file->memory;
    const size_t offset =
        reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(memory);
    if (memory == nullptr || offset >= file->bytes) continue;
    const size_t page_bytes = getpagesize();
    char* const page = memory + offset / page_bytes * page_bytes;
    if (mmap(page, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1,
             0) == MAP_FAILED)
      return false;
    if (page == memory && file->on_first_page != nullptr) file->on_first_page(page);
    return true;
  }
  return false;
}

void pass_on(int number, siginfo_t* info, void* context) {
  const bool is_default = programs_action.sa_handler == SIG_DFL;
  if (is_default || (programs_action.sa_flags & SA_RESETHAND) != 0) std::signal(number, SIG_DFL);
  if (is_default) {
    // A faulty access is repeated, so that a core file shows its address.
    if (info->si_code != BUS_ADRERR) std::raise(number);
  } else if ((programs_action.sa_flags & SA_SIGINFO) != 0) {
    programs_action.sa_sigaction(number, info, context);
  } else {
    programs_action.sa_handler(number);
  }
}

void on_bus_error(int number, siginfo_t* info, void* context) {
  const int programs_errno = errno;
  const bool is_mended = info->si_code == BUS_ADRERR && replace_page(info->si_addr);
  errno = programs_errno;
  if (!is_mended) pass_on(number, info, context);
}

// A plug-in's handler would outlive its code. And children inherit an ignored signal.
void take_bus_errors() {
  in_forked_children([] { changes = PTHREAD_MUTEX_INITIALIZER; });
  if (is_in_plug_in() || sigaction(SIGBUS, nullptr, &programs_action) != 0 ||
      programs_action.sa_handler == SIG_IGN)
    return;
  struct sigaction own = programs_action;
  own.sa_sigaction = on_bus_error;
  own.sa_flags = static_cast<int>(own.sa_flags & ~SA_RESETHAND) | SA_SIGINFO;
  sigaction(SIGBUS, &own, nullptr);
}

}  // namespace

GuardedFile* guard_file(void* memory, size_t bytes, void (*on_first_page)(void*)) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, take_bus_errors);
  pthread_mutex_lock(&changes);
  GuardedFile* file = spares;
  if (file != nullptr) {
    spares = file->next_spare;
  } else if (void* const place = std::malloc(sizeof(GuardedFile))) {
    files = file = new (place) GuardedFile{.next = files};
  }
  pthread_mutex_unlock(&changes);
  if (file == nullptr) return nullptr;
  file->bytes = bytes;
  file->on_first_page = on_first_page;
  file->memory = static_cast<char*>(memory);
  return file;
}

void stop_guarding(GuardedFile* file) {
  if (file == nullptr) return;
  file->memory = nullptr;
  pthread_mutex_lock(&changes);
  file->next_spare = spares;
  spares = file;
  pthread_mutex_unlock(&changes);
}

}  // namespace laggard
