// Runs the user's command under a tracer. Once the command has started, nothing that goes wrong
// with the tracer can stop it, delay it or change its exit status. Main thread only.
#pragma once

#include <functional>

#include "launch/coordinator_process.h"
#include "launch/process/process.h"

namespace laggard::launch {

struct ApplicationOptions {
  Arguments command;
  Variables variables;   // For its ranks, beside LAGGARD_RINGS and the user's own LAGGARD_ ones.
  TracerOptions tracer;  // What the user has not given of `host` and its launcher is chosen here.
};

// Returns the exit status of `command`, as a shell would. `traced` gives what is run in its place.
// Throws Error before starting it if that throws or its options cannot work, except in a batch job,
// which may have waited for days: there `command` itself runs, untraced.
int run_application(const Arguments& command, const std::function<ApplicationOptions()>& traced,
                    const std::filesystem::path& witness_program);

}  // namespace laggard::launch
