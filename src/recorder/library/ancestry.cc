#include "recorder/library/ancestry.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ratio>

#include "recorder/library/clock.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"

namespace laggard {
namespace {

// That file has the variables of the process's start, each ended by a zero.
bool was_started_with(int pid, const char* variable) {
  char text[4096];
  std::snprintf(text, sizeof text, "/proc/%d/environ", pid);
  const Descriptor file(open(text, O_RDONLY | O_CLOEXEC));
  const char* expected = variable;  // Null in the rest of another variable.
  for (ssize_t bytes = 0; (bytes = read(file.get(), text, sizeof text)) > 0;) {
    for (const char letter : std::span(text, bytes)) {
      if (expected != nullptr && *expected == '\0' && letter == '=') return true;
      const bool matches = expected != nullptr && letter == *expected;
      expected = letter == '\0' ? variable : matches ? expected + 1 : nullptr;
    }
  }
  return false;
}

}  // namespace

int64_t started_ns(int pid) {
  const std::optional<ProcStat> process = read_proc_stat(pid);
  if (!process) return 0;
  const int64_t suspended_ns = clock_ns(CLOCK_BOOTTIME) - clock_ns(CLOCK_MONOTONIC);
  const int64_t tick_ns = std::nano::den / sysconf(_SC_CLK_TCK);
  return static_cast<int64_t>(process->start_ticks) * tick_ns - suspended_ns;
}

int64_t worker_started_ns() {
  if (std::getenv(kElasticVariable) == nullptr || this_process().pid == 0) return 0;
  std::optional<ProcStat> worker = read_proc_stat(getpid());
  while (worker && was_started_with(worker->parent, kElasticVariable))
    worker = read_proc_stat(worker->parent);
  return worker ? started_ns(worker->pid) : 0;
}

// The mark is "DIGEST:PROCESS:DEPTH". The digest has the rank, since a rank may also start the
// others of its launch. The variable exists, so setenv replaces one pointer, and cannot disturb a
// thread that reads the environment.
uint32_t inherit_depth(const char* launch, int32_t rank) {
  const char* const inherited = std::getenv(kLaunchesVariable);
  if (inherited == nullptr) return 0;
  char mark[40];
  const int digest_bytes =
      std::snprintf(mark, sizeof mark, "%08x:", checksum_of(launch, std::strlen(launch), rank));
  const int own_bytes = digest_bytes + std::snprintf(mark + digest_bytes,
                                                     sizeof mark - digest_bytes, "%d:", getpid());
  uint32_t depth = 0;
  if (std::strncmp(inherited, mark, digest_bytes) == 0) {
    std::from_chars(std::strrchr(inherited, ':') + 1, std::strchr(inherited, '\0'), depth);
    if (std::strncmp(inherited, mark, own_bytes) != 0) ++depth;
  }
  std::snprintf(mark + own_bytes, sizeof mark - own_bytes, "%u", depth);
  setenv(kLaunchesVariable, mark, 1);
  return depth;
}

}  // namespace laggard
