#include "recorder/library/open_handles.h"

#include <pthread.h>
#include <search.h>

#include <functional>

#include "recorder/library/c_library.h"
#include "recorder/library/life_cycle.h"
#include "recorder/library/ring_file.h"

namespace laggard {
namespace {

// A signal's handler may exit while its own thread holds this.
pthread_mutex_t changes = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
pid_t process = 0;
void* handles = nullptr;  // See tsearch(3).

int compare(const void* one, const void* other) {
  return one == other ? 0 : std::less()(one, other) ? -1 : 1;
}

template <void (*kAct)(Recorder&)>
void for_each_handle() {
  twalk(handles, [](const void* node, VISIT visit, int /*depth*/) {
    if (visit == postorder || visit == leaf) kAct(**static_cast<Recorder* const*>(node));
  });
}

// A forked child has its parent's handles too.
void retire(Recorder& handle) {
  if (handle.is_ours()) handle.retire();
}

void finish(Recorder& handle) {
  if (!handle.is_retired()) return;
  handle.await_publication();
  handle.finish();
}

// The rings stay mapped, because other threads may go on calling.
void finish_all() {
  // A child of _Fork, vfork or clone has run no handler.
  if (getpid() != process || pthread_mutex_lock(&changes) != 0) return;
  if (handles != nullptr) {
    for_each_handle<retire>();
    Recorder::await_short_calls();
    for_each_handle<finish>();
  }
  pthread_mutex_unlock(&changes);
}

template <bool kHasFailed>
void note_status(Recorder& handle) {
  if (handle.is_ours()) handle.ring()->note_status(kHasFailed);
}

// It never waits, since a signal's handler may be calling.
void note_status_of_all(bool has_failed) {
  if (getpid() != process || pthread_mutex_trylock(&changes) != 0) return;
  has_failed ? for_each_handle<note_status<true>>() : for_each_handle<note_status<false>>();
  pthread_mutex_unlock(&changes);
}

}  // namespace

bool note_open_handle(Recorder* handle) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] {
    process = getpid();
    in_forked_children([] {
      process = getpid();
      // Another thread may have been amid a change.
      if (pthread_mutex_trylock(&changes) != 0) handles = nullptr;
      changes = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
    });
    after_good_exit(finish_all);
    watch_status(Recorders::kHandles, note_status_of_all);
  });
  pthread_mutex_lock(&changes);
  const bool is_noted = tsearch(handle, &handles, compare) != nullptr;
  pthread_mutex_unlock(&changes);
  return is_noted;
}

bool forget_handle(Recorder* handle) {
  if (pthread_mutex_lock(&changes) != 0) return false;
  const bool is_open = !handle->is_retired();
  if (is_open) tdelete(handle, &handles, compare);
  pthread_mutex_unlock(&changes);
  return is_open;
}

}  // namespace laggard
