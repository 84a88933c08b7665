// Keeps the library usable in a forked child. A fork waits for the calls that are under way, so the
// child inherits no lock that one of them held. Callable from any thread.
#pragma once

#include <pthread.h>

#include <memory>
#include <shared_mutex>

#include "query/parallel.h"

namespace laggard::query {

// Held for the length of a call.
inline std::shared_lock<std::shared_mutex> hold_off_forks() {
  static std::shared_mutex calls;
  // Only the thread that locked it may unlock it, and in the child that is another.
  const auto in_child = [] {
    std::construct_at(&calls);
    forgo_inherited_workers();
  };
  [[maybe_unused]] static const int registered =
      pthread_atfork([] { calls.lock(); }, [] { calls.unlock(); }, in_child);
  return std::shared_lock(calls);
}

}  // namespace laggard::query
