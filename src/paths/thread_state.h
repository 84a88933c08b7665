// What the scheduler says of a thread of another process. Any thread.
#pragma once

#include "paths/note.h"

namespace laggard::paths {

// The letter of proc_pid_stat(5) for that folder in /proc, or zero if the thread has ended.
inline char state_of(const std::filesystem::path& task) {
  const std::string stat = read_note(task / "stat");
  const size_t state = stat.rfind(')') + 2;  // It follows the name, which may hold anything.
  return state < stat.size() ? stat[state] : '\0';
}

}  // namespace laggard::paths
