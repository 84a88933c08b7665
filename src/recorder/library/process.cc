#include "recorder/library/process.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <optional>

#include "recorder/library/descriptor.h"

namespace laggard {
namespace {

struct ProcStat {
  int64_t pid = 0;
  char state = 0;
  int threads = 0;
  uint64_t start_ticks = 0;
};

// See proc(5). The command's name, in brackets, may itself hold brackets and spaces.
std::optional<ProcStat> read_proc_stat(const char* path) {
  const Descriptor file(open(path, O_RDONLY | O_CLOEXEC));
  char text[1024] = {};
  if (!file.is_open() || read(file.get(), text, sizeof text - 1) <= 0) return std::nullopt;
  const char* name_end = std::strrchr(text, ')');
  ProcStat stat;
  if (name_end == nullptr || std::sscanf(text, "%" SCNd64, &stat.pid) != 1 ||
      std::sscanf(name_end,
                  ") %c %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s "
                  "%d %*s %" SCNu64,
                  &stat.state, &stat.threads, &stat.start_ticks) != 3) {
    return std::nullopt;
  }
  return stat;
}

std::optional<ProcStat> read_proc_stat(int64_t pid) {
  char path[48];
  std::snprintf(path, sizeof path, "/proc/%" PRId64 "/stat", pid);
  return read_proc_stat(path);
}

}  // namespace

ProcessId this_process() {
  struct stat pid_namespace {};
  const std::optional<ProcStat> self = read_proc_stat("/proc/self/stat");
  // A /proc that was mounted in another namespace numbers processes differently.
  if (!self || self->pid != getpid() || stat("/proc/self/ns/pid", &pid_namespace) != 0) return {};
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
  // A main thread that left early looks like a zombie while the other threads run on.
  const bool zombie = (stat->state == 'Z' || stat->state == 'X') && stat->threads <= 1;
  return zombie || stat->start_ticks != process.start_ticks;
}

}  // namespace laggard
