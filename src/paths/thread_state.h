// What the scheduler says of a thread of another process. Any thread.
#pragma once

#include <unistd.h>

#include <sstream>

#include "paths/note.h"

namespace laggard::paths {

// The letter of proc_pid_stat(5) for that folder in /proc, or zero if the thread has ended.
inline char state_of(const std::filesystem::path& task) {
  const std::string stat = read_note(task / "stat");
  const size_t state = stat.rfind(')') + 2;  // It follows the name, which may hold anything.
  return state < stat.size() ? stat[state] : '\0';
}

// Its time in the kernel so far, or zero if it has ended.
inline double kernel_ns_of(const std::filesystem::path& task) {
  constexpr int kStateField = 3;
  constexpr int kKernelTimeField = 15;
  const std::string stat = read_note(task / "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = kStateField; field < kKernelTimeField; ++field) fields >> skipped;
  double ticks = 0;
  fields >> ticks;
  return ticks * 1e9 / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace laggard::paths
