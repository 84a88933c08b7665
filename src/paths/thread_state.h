// What the scheduler says of a thread of another process. Any thread.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "paths/note.h"

namespace laggard::paths {

// The letter of proc_pid_stat(5) for that folder in /proc, or zero if the thread has ended.
inline char state_of(const std::filesystem::path& task) {
  const std::string stat = read_note(task / "stat");
  const size_t state = stat.rfind(')') + 2;  // It follows the name, which may hold anything.
  return state < stat.size() ? stat[state] : '\0';
}

// Whether the thread is blocked until something happens, and not by a file or in a plain sleep.
// `call` is the text of proc_pid_syscall(5).
inline bool awaits_event(const std::filesystem::path& task, const std::string& call) {
  constexpr int kWaits[] = {
#ifdef SYS_poll
      SYS_poll,          SYS_select,          SYS_epoll_wait, SYS_pause,
#endif
      SYS_futex,         SYS_ppoll,           SYS_pselect6,   SYS_epoll_pwait,
      SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_recvfrom,   SYS_recvmsg,
      SYS_msgrcv,        SYS_mq_timedreceive, SYS_semop,      SYS_semtimedop};
  char* argument = nullptr;
  const auto number = static_cast<int>(std::strtol(call.c_str(), &argument, 10));
  if (number != SYS_read && number != SYS_readv) return std::ranges::count(kWaits, number) > 0;
  // The link of a pipe, a socket or a timer is no path. See proc_pid_fd(5).
  std::error_code closed;
  const std::filesystem::path link =
      task / "fd" / std::to_string(std::strtol(argument, nullptr, 16));
  return read_symlink(link, closed).is_relative() && !closed;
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
