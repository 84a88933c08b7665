#include "recorder/library/supervisor_watch.h"

#include <fcntl.h>
#include <sys/file.h>

#include <atomic>
#include <climits>
#include <cstdio>

#include "recorder/library/descriptor.h"
#include "recorder/library/ring_file.h"

namespace laggard {
namespace {

constexpr int64_t kLookNs = 1'000'000'000;
// Looks in a row, and not time, since the whole job may have been suspended.
constexpr int kLooksForGood = 60;

char watched_folder[PATH_MAX];
constinit std::atomic<bool> is_chosen = false;
constinit std::atomic<int64_t> next_look_ns = INT64_MAX;
constinit std::atomic<int> looks_in_vain = 0;

}  // namespace

bool is_supervisor_gone(const char* folder) {
  const Descriptor file(open(folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return faccessat(file.get(), kSupervisorName, F_OK, 0) == 0 &&
         flock(file.get(), LOCK_SH | LOCK_NB) == 0;
}

void watch_supervisor(const char* folder) {
  if (is_chosen.exchange(true)) return;
  std::snprintf(watched_folder, sizeof watched_folder, "%s", folder);
  next_look_ns = 0;
}

bool is_supervisor_gone_for_good() {
  const int64_t now_ns = clock_ns(CLOCK_MONOTONIC);
  if (int64_t due_ns = next_look_ns;
      now_ns >= due_ns && next_look_ns.compare_exchange_strong(due_ns, now_ns + kLookNs)) {
    const int programs_errno = errno;
    looks_in_vain = is_supervisor_gone(watched_folder) ? looks_in_vain + 1 : 0;
    errno = programs_errno;
  }
  return looks_in_vain >= kLooksForGood;
}

}  // namespace laggard
