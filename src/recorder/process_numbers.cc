#include "recorder/process_numbers.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace laggard {
namespace {

namespace fs = std::filesystem;

// PROC_PID_INIT_INO. Every other namespace lies inside this one.
constexpr uint64_t kFirstNamespace = 0xeffffffc;

int number_of(const fs::path& entry) { return std::atoi(entry.filename().c_str()); }

bool calls_itself(const fs::path& task, int64_t number) {
  return number != 0 && own_number_of(task) == number;
}

// A process may hide its namespace, and /proc other users' processes, but neither a start time.
bool none_began_with(const ProcessId& process) {
  if (child_process(1).pid_namespace != kFirstNamespace) return false;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const int number = number_of(*entry);
    if (number > 0 && child_process(number).start_ticks == process.start_ticks &&
        calls_itself(*entry, process.pid)) {
      return false;
    }
  }
  return !error;
}

}  // namespace

// Its numbers in nested namespaces are on one line, the innermost last.
int own_number_of(const fs::path& task) {
  std::ifstream status(task / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return std::atoi(&line[line.rfind('\t') + 1]);
  }
  return 0;
}

int number_here(const ProcessId& process, int64_t own_number) {
  if (has_ended(process)) return 0;
  if (process.pid_namespace == this_process().pid_namespace) return static_cast<int>(own_number);
  std::error_code gone;
  for (const fs::directory_entry& other : fs::directory_iterator("/proc", gone)) {
    struct stat space {};
    if (stat((other.path() / "ns/pid").c_str(), &space) != 0 ||
        space.st_ino != process.pid_namespace)
      continue;
    for (fs::directory_iterator task(other.path() / "task", gone), end; task != end;
         task.increment(gone)) {
      if (calls_itself(*task, own_number)) return number_of(*task);
    }
  }
  return 0;
}

ProcessId as_seen_here(const ProcessId& process, bool is_on_this_host) {
  if (process.pid <= 0 || process.pid_namespace == this_process().pid_namespace) return process;
  if (const int number = number_here(process, process.pid); number != 0) {
    const ProcessId here = child_process(number);
    return here.pid_namespace != 0 ? here : as_ended(here);
  }
  return is_on_this_host && none_began_with(process) ? as_ended(process) : process;
}

// No process has such a start.
ProcessId as_ended(const ProcessId& process) {
  return {this_process().pid_namespace, process.start_ticks | uint64_t{1} << 63,
          std::max<int64_t>(process.pid, 1)};
}

}  // namespace laggard
