// Makes a process's ring file, with a recorder in it, and announces it to the agent (see
// recorder/library/layout.h). Any thread.
#pragma once

#include "recorder/library/recorder.h"

namespace laggard {

// The file of a host's supervisor in the first ring folder, which it keeps locked while it lives.
inline constexpr const char* kSupervisorName = "supervisor";
// In a launch's folder, a link with the step of Slurm's that has started all its ranks.
inline constexpr const char* kStepName = "step";

// Returns a result from laggard.h, and sets `recorder` if that is LAGGARD_OK. Every page in use is
// then in place. It never opens a ring that exists, and leaves none behind when it fails.
int open_recorder(const laggard_options& given, bool is_handle, uint32_t tools_regions,
                  EarlyNames early, Recorder** recorder);

// Unmaps the ring, and the recorder with it.
void close_recorder(Recorder* recorder);

}  // namespace laggard
