#include "recorder/library/process.h"

#include <fcntl.h>

#include <charconv>
#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <iterator>
#include <optional>

#include "recorder/library/c_library.h"
#include "recorder/library/descriptor.h"

namespace laggard {
namespace {

// See proc(5). The command's name, in brackets, may itself hold brackets and spaces.
std::optional<ProcStat> read_proc_stat(const char* path) {
  const Descriptor file(open(path, O_RDONLY | O_CLOEXEC));
  char text[1024] = {};
  if (!file.is_open() || read(file.get(), text, sizeof text - 1) <= 0) return std::nullopt;
  const char* field = std::strrchr(text, ')');
  ProcStat stat;
  std::from_chars(text, std::end(text), stat.pid);
  constexpr int kState = 3;
  constexpr int kParent = 4;
  constexpr int kThreads = 20;
  constexpr int kStart = 22;
  constexpr int kExitCode = 52;
  bool has_start = false;
  for (int number = kState; field != nullptr && (field = std::strchr(field, ' ')) != nullptr;
       ++number) {
    ++field;
    if (number == kState) stat.state = *field;
    if (number == kParent) std::from_chars(field, std::end(text), stat.parent);
    if (number == kThreads) std::from_chars(field, std::end(text), stat.threads);
    if (number == kStart)
      has_start = std::from_chars(field, std::end(text), stat.start_ticks).ec == std::errc{};
    if (number == kExitCode) std::from_chars(field, std::end(text), stat.exit_code);
  }
  return has_start ? std::optional(stat) : std::nullopt;
}

// A main thread that left early looks like a zombie while the other threads run on.
bool is_zombie(const ProcStat& stat) {
  return (stat.state == 'Z' || stat.state == 'X') && stat.threads <= 1;
}

}  // namespace

std::optional<ProcStat> read_proc_stat(int64_t pid) {
  char path[48];
  std::snprintf(path, sizeof path, "/proc/%" PRId64 "/stat", pid);
  return read_proc_stat(path);
}

ProcessId this_process() {
  struct stat pid_namespace {};
  const std::optional<ProcStat> self = read_proc_stat("/proc/self/stat");
  // A /proc that was mounted in another namespace numbers processes differently.
  if (!self || self->pid != getpid() || !read_status("/proc/self/ns/pid", pid_namespace)) return {};
  return {pid_namespace.st_ino, self->start_ticks, self->pid};
}

ProcessId child_process(int64_t pid) {
  const std::optional<ProcStat> stat = read_proc_stat(pid);
  return {stat ? this_process().pid_namespace : 0, stat ? stat->start_ticks : 0, pid};
}

bool has_ended(const ProcessId& process) {
  if (process.pid <= 0 || process.pid_namespace != this_process().pid_namespace) return false;
  const std::optional<ProcStat> stat = read_proc_stat(process.pid);
  // The file may only be hidden from us, or we may be out of descriptors.
  if (!stat) return kill(static_cast<pid_t>(process.pid), 0) != 0 && errno == ESRCH;
  return is_zombie(*stat) || stat->start_ticks != process.start_ticks;
}

bool is_seen_to_have_failed(const ProcessId& process) {
  const std::optional<ProcStat> stat = read_proc_stat(process.pid);
  return stat && stat->start_ticks == process.start_ticks && is_zombie(*stat) &&
         stat->exit_code != 0;
}

}  // namespace laggard
