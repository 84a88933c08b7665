// The agent asks the kernel about each process on every beat, and opening a file of /proc
// costs several times more than reading it. But a host may have more threads than an agent may have
// descriptors. Any thread.
#pragma once

#include <sys/resource.h>

#include "recorder/library/descriptor.h"

namespace laggard {

// Whether the process can afford to keep it open: half of its descriptors stay for other uses.
inline bool can_keep_open(const Descriptor& file) {
  rlimit limit{};
  return file.is_open() && getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(file.get()) < limit.rlim_cur / 2;
}

}  // namespace laggard
