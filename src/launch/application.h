// Runs the user's command under a tracer. Once the command has started, nothing that goes wrong
// with the tracer can stop it, delay it or change its exit status. Main thread only.
#pragma once

#include <functional>

#include "launch/coordinator_process.h"
#include "launch/process/process.h"

namespace laggard::launch {

struct ApplicationOptions {
  Arguments command;
  // Makes the command record, and gives its ranks' variables, beside LAGGARD_RINGS and the user's
  // own LAGGARD_ ones.
  std::function<Variables(Launcher launcher, Arguments& command)> instrument;
  // On another thread. What the user has not given of `host` and its launcher is chosen later.
  std::function<TracerOptions()> tracer;
  std::filesystem::path witness_program;
  bool has_host_launcher = false;
};

// Returns the exit status of the command, as a shell would. Throws Error before starting it if the
// tracer cannot start, except in a batch job, which may have waited for days: there the command
// runs as it was given.
int run_application(const ApplicationOptions& options);

}  // namespace laggard::launch
