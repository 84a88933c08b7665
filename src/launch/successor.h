// A coordinator that a host starts once every process of `laggard run` has died. It needs nothing
// but the job's notes, which the supervisor on that host has kept open. On any other host it is a
// stand-in, whose notes come from the heir and hold no launch. Main thread only.
#pragma once

#include <filesystem>

#include "launch/alert_command.h"
#include "launch/launch_notes.h"
#include "launch/protocol/coordinator.h"

namespace laggard::launch {

// For any coordinator. `notes` must outlive it.
CoordinatorOptions coordinator_options(const wire::Job& job, LaunchNotes& notes,
                                       AlertCommand& on_alert);

// Waits until no other coordinator is alive, and ends the process when the job is over. It starts
// no hosts, and tells only the log what came of the job.
[[noreturn]] void succeed_coordinator(const std::filesystem::path& notes);

}  // namespace laggard::launch
