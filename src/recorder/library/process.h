// Tells whether a process still runs, even when its number has been given to another.
// Needs only the C library. Any thread.
#pragma once

#include <cstdint>
#include <optional>

namespace laggard {

struct ProcessId {
  uint64_t pid_namespace = 0;  // Zero if /proc did not say.
  uint64_t start_ticks = 0;
  int64_t pid = 0;
};

ProcessId this_process();
// Of a child that has not been waited for.
ProcessId child_process(int64_t pid);

struct ProcStat {
  int64_t pid = 0;
  char state = 0;
  int parent = 0;
  int threads = 0;
  uint64_t start_ticks = 0;
  int exit_code = 0;  // Of a zombie, as waitpid gives it. Zero also if it is hidden from us.

  bool is_stopped() const { return state == 'T'; }
};

// Empty if the process is gone, or hidden.
std::optional<ProcStat> read_proc_stat(int64_t pid);

// True only when it is certain. A zombie has ended; a process in another container may not have.
bool has_ended(const ProcessId& process);
// True only while it is a zombie.
bool is_seen_to_have_failed(const ProcessId& process);

}  // namespace laggard
