// Passes SIGKILL and SIGSTOP from the job's process group on to a command that has left it. Nobody
// in that group can, so a child stays there and this process, from outside, sees what becomes of
// it.
#pragma once

#include <sys/types.h>

namespace laggard::launch {

// For a child of `laggard run` with all signals blocked. It returns once that has ended.
void guard(pid_t command);

}  // namespace laggard::launch
